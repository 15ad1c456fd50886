#include "sql/session/queries/past_rows.h"

#include <absl/cleanup/cleanup.h>

#include <cmath>

#include "runtime/lock_holders.h"
#include "sql/bind/bind.h"
#include "sql/parse/parse.h"
#include "sql/session/access/past_access.h"
#include "sql/session/access/used_rights.h"
#include "sql/session/environment.h"
#include "sql/session/queries/past_columns.h"
#include "sql/session/queries/query_run.h"

namespace baton::sql {
namespace {

using bound::ColumnId;

// From the ids of the node's columns to those of the query that gives them.
using PastIds = absl::flat_hash_map<ColumnId, ColumnId>;

bound::ExprPtr over_past_columns(const bound::ExprPtr& expr, const PastIds& ids,
                                 const bound::Statement& statement) {
  if (const auto* column = expr->as<bound::ColumnRef>()) {
    return statement.reference(ids.at(column->id));
  }
  std::vector<bound::ExprPtr> args;
  args.reserve(expr->args.size());
  for (const bound::ExprPtr& arg : expr->args) {
    args.push_back(over_past_columns(arg, ids, statement));
  }
  return bound::make_expr(expr->node, expr->type, std::move(args));
}

// Gives the query the node's conditions and order.
void narrow_past_query(bound::Statement& statement, const plan::Node& node) {
  const plan::PastScan& scan = *node.as<plan::PastScan>();
  statement.wanted_rows = scan.goal;
  PastIds ids;
  for (std::size_t i = 0; i < node.columns.size(); ++i) {
    ids[node.columns[i]] = statement.output[i].id;
  }
  for (const bound::ExprPtr& argument : scan.arguments) {
    statement.parameters.push_back(argument->type.base());
  }
  for (const bound::ExprPtr& condition : scan.conditions) {
    statement.root = bound::make_rel(
        bound::Filter{statement.root, over_past_columns(condition, ids, statement)});
  }
  if (std::vector<bound::SortKey> keys = node.order; !keys.empty()) {
    for (bound::SortKey& key : keys) {
      key.column = ids.at(key.column);
    }
    statement.root = bound::make_rel(bound::Sort{statement.root, std::move(keys)});
  }
}

class ImportedPast final : public exec::PastSnapshot {
 public:
  ImportedPast(Environment& env, std::string_view snapshot)
      : access_(env.engine.store, snapshot, env.identity.rights().acting(env.frame().reader)),
        reminder_{env.transaction},
        importer_(env.engine.store, holder_name(env.activity.report().pid)),
        view_(import()),
        catalog_(env.engine.catalogs.committed(view_)) {}

  const PastAccess& access() const { return access_; }
  const txn::View& view() const { return view_; }
  const catalog::CatalogPtr& catalog() const { return catalog_; }

 private:
  txn::View import() {
    importer_.begin(txn::Isolation::kRepeatableRead);
    importer_.import_snapshot(access_.token());
    return importer_.begin_statement(txn::Transaction::Intent::kRead);
  }

  const PastAccess access_;
  // The importer's end tells the scheduler that this task holds no lock.
  struct LockReminder {
    ~LockReminder() { runtime::note_holding_locks(own.id() != TxnId{}); }
    const txn::Transaction& own;
  } reminder_;
  txn::Transaction importer_;
  const txn::View view_;
  const catalog::CatalogPtr catalog_;
};

class PastQuery final : public exec::PastRows {
 public:
  PastQuery(Environment& env, const plan::Plan& outer, const plan::Node& node,
            std::shared_ptr<const ImportedPast> snapshot)
      : env_(env),
        reader_(env.frame().reader),
        snapshot_(std::move(snapshot)),
        view_(snapshot_->view()),
        catalog_(snapshot_->catalog()) {
    in_past([&] {
      const plan::PastScan& scan = *node.as<plan::PastScan>();
      query_ = parse_query(query_of_past(*scan.table, scan.positions, *outer.catalog, *catalog_));
      bound::Statement statement = bind_query(*query_, {*catalog_, {}, env.functions});
      narrow_past_query(statement, node);
      execution_.emplace(
          plan::make_plan(std::move(statement), catalog_, view_, &env.engine.statistics));
      env.refresh_identity();
      env.authorize(execution_->plan(), {.owner = reader_});
      require_privilege();
    });
  }
  ~PastQuery() override { execution_->finish(); }

  void start(std::span<const types::Value> arguments) override {
    execution_->finish();
    exec::Context context = env_.execution_context(view_, arguments);
    context.replicas = nullptr;
    if (std::isfinite(execution_->plan().statement.wanted_rows.value())) {
      context.parallelism = {.helpers = 0};  // Several cores would read it all.
    }
    in_past([&] { execution_->start(context); });
  }

  exec::Batch next(std::size_t limit) override {
    exec::Batch batch;
    in_past([&] { batch = execution_->next(limit); });
    return batch;
  }

 private:
  void require_privilege() {
    const catalog::Rights& rights = env_.identity.rights();
    const std::optional<catalog::Oid> role =
        snapshot_->access().require_privilege(rights.acting(reader_));
    if (role && env_.used_rights != nullptr) {
      env_.used_rights->note_privileges_of(reader_, *role);
    }
  }

  // A policy's functions see the past too, unless they are volatile. A cursor that one of them
  // leaves open would outlive the view.
  void in_past(absl::FunctionRef<void()> work) {
    const catalog::Session::InPast past(env_.catalogs, view_, catalog_);
    const Identity::Elsewhen elsewhen(env_.identity, snapshot_->access().goes_back());
    StatementFrame frame = env_.open_frame();
    frame.reader = reader_;
    const StatementFrame::Running running(frame, catalog_, view_);
    const absl::Cleanup close = [&, mark = env_.portals.mark()] {
      if (env_.portals.mark() != mark) {
        env_.portals.close_opened_after(mark);
      }
    };
    work();
  }

  Environment& env_;
  const catalog::Oid reader_;  // The role that the outer statement was authorized for.
  const std::shared_ptr<const ImportedPast> snapshot_;
  const txn::View& view_;
  const catalog::CatalogPtr& catalog_;
  ast::QueryPtr query_;
  std::optional<exec::Execution> execution_;
};

}  // namespace

std::shared_ptr<exec::PastSnapshot> Environment::import_past(std::string_view snapshot) {
  const auto import = [&] { return std::make_shared<ImportedPast>(*this, snapshot); };
  // A stable function is a part of the statement whose view it reads.
  const auto statement = std::ranges::find_if(
      query_runs, [&](const QueryRun& run) { return &run.view() == frame().view(); });
  return statement != query_runs.end()
             ? exec::hold_past(statement->past_snapshots(), snapshot, import)
             : import();
}

std::unique_ptr<exec::PastRows> Environment::open_past(
    const plan::Plan& plan, const plan::Node& node, std::shared_ptr<exec::PastSnapshot> snapshot) {
  require_stack_for_call();
  return std::make_unique<PastQuery>(*this, plan, node,
                                     std::static_pointer_cast<ImportedPast>(std::move(snapshot)));
}

void add_past_rows_function(types::Registry& registry) {
  using enum types::TypeId;
  registry
      .function("baton_rows_at", {kAnyElement, kText}, kAnyElement,
                [](types::Row /*row*/) -> types::Value {
                  throw unsupported("baton_rows_at() anywhere but by itself in FROM");
                })
      .stable();
}

}  // namespace baton::sql
