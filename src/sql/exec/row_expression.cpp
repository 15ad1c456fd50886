#include "sql/exec/row_expression.h"

#include <algorithm>
#include <utility>

#include "catalog/lent_rights.h"
#include "catalog/named_objects.h"
#include "catalog/virtual_table.h"
#include "sql/bind/definition.h"
#include "sql/bind/expr_tools.h"
#include "sql/bound/routine_call.h"
#include "sql/bound/walk.h"
#include "sql/exec/evaluator.h"
#include "sql/plan/implications.h"

namespace baton::sql::exec {
namespace {

class CompiledExpression final : public catalog::RowExpression {
 public:
  CompiledExpression(bound::RowExpr source, const types::Context& context, bool for_index,
                     catalog::Oid maintained)
      : source_(std::move(source)),
        context_(context),
        for_index_(for_index),
        calls_for_key_(for_index && binding::any_node(*source_.expr, bound::called_routine)),
        maintained_(maintained),
        layout_(free_columns(*source_.expr).list()),
        columns_(layout_.size()),
        evaluator_(make_evaluator(source_.expr, {state_, layout_})) {}

  Value evaluate(std::span<const Value> row, Arena& arena) override {
    if (maintained_ == catalog::kNoOid) [[likely]] {
      return compute(row, arena);
    }
    Value value;
    auto& host = context_.host_as<UpkeepHost>();
    if (!writer_) {
      writer_ = for_index_ ? host.writer_to_imitate(maintained_) : catalog::kNoOid;
    }
    host.run_as_owner_like(maintained_, *writer_, [&] { value = compute(row, arena); });
    return value;
  }

 private:
  Value compute(std::span<const Value> row, Arena& arena) {
    state_.functions = context_;
    if (for_index_) {  // No setting may change a key, even if a function that reads it is
                       // immutable.
      state_.functions.extra_float_digits = 1;
      state_.functions.date_style = {};
    }
    for (std::size_t i = 0; i < layout_.size(); ++i) {
      columns_[i] = &row[raw(layout_[i])];
    }
    Value value;
    const auto run = [&] { value = evaluator_->evaluate(Batch{1, columns_.data()}, arena)[0]; };
    calls_for_key_ ? context_.host_as<UpkeepHost>().run_for_key(run) : run();
    return value;
  }

  const bound::RowExpr source_;
  const types::Context& context_;
  const bool for_index_;
  const bool calls_for_key_;
  const catalog::Oid maintained_;
  std::optional<catalog::Oid> writer_;
  State state_;
  const std::vector<ColumnId> layout_;
  std::vector<const Value*> columns_;
  EvaluatorPtr evaluator_;
};

// Whatever makes a composite, as from text or JSON, checks the domains of its fields.
bool may_check_domains(const bound::Expr& expr) {
  return (types::holds_rows(expr.type.id) || expr.type.has_domain()) &&
         binding::volatility_of({expr.node, expr.type}) != types::Volatility::kImmutable;
}

// The table whose owner upkeep runs an expression as, or else the role.
//
// What a partition has inherited runs as the owner of the table that imposes it. That is only to
// keep the partition's rights from that role, so it never adds to what the partition's owner can
// do. Nor does any role get a superuser's rights by setting off upkeep, as with a new function
// body.
catalog::Oid actor_for(std::string_view sql, bool for_index, const catalog::Table& table,
                       const catalog::Catalog& catalog, const types::Context& context) {
  const catalog::Rights& rights = catalog.rights();
  const auto authority = [&](catalog::Oid role) -> const catalog::Authority& {
    const catalog::Authority* found = rights.find(role);
    return found != nullptr ? *found : rights.everyone();
  };
  const auto owner = [&](catalog::Oid object) { return rights.access(object).owner; };
  const auto* session = dynamic_cast<const catalog::SessionFacts*>(context.host);
  const catalog::Oid role = session != nullptr ? session->current_role() : owner(table.oid);
  const catalog::Authority& caller = authority(role);

  catalog::Oid origin = table.oid;
  bool only_superusers = authority(owner(origin)).is_superuser();
  for (const catalog::Table* above = catalog.find_table(table.partition_of); above != nullptr;
       above = catalog.find_table(above->partition_of)) {
    const catalog::Authority& author = authority(owner(above->oid));
    const bool adds_rights = catalog::has_owners_rights(rights, above->oid, origin) ||
                             (caller.owns(origin) && !caller.owns(above->oid));
    if (!adds_rights && imposes(*above, sql, for_index)) {
      origin = above->oid;
    }
    only_superusers = only_superusers && author.is_superuser();
  }
  return only_superusers && !caller.owns(origin) &&
                 catalog::lends_rights_of(owner(origin), catalog, catalog::objects_in(sql))
             ? role
             : origin;
}

}  // namespace

std::unique_ptr<catalog::RowExpression> compile(bound::RowExpr expression,
                                                const types::Context& context) {
  return std::make_unique<CompiledExpression>(std::move(expression), context, false,
                                              catalog::kNoOid);
}

// A table that is not in the catalog yet is the caller's own.
std::unique_ptr<catalog::RowExpression> ShapeCompiler::make(const catalog::Table& table,
                                                            std::string_view sql, types::Type type,
                                                            bool for_index) const {
  const auto uses_rights = [&](const bound::Expr& expr) {
    const auto* call = expr.as<bound::Call>();
    return bound::called_routine(expr) != catalog::kNoOid || may_check_domains(expr) ||
           (run_as_ == RunAs::kOwner && call != nullptr && call->function->needs_session &&
            call->function->volatility != types::Volatility::kImmutable);
  };
  bound::RowExpr bound = bind_stored_expression(sql, table, type, catalog_);
  const bool as_owner = run_as_ != RunAs::kCaller && catalog_.find_table(table.oid) != nullptr &&
                        binding::any_node(*bound.expr, uses_rights);
  return std::make_unique<CompiledExpression>(
      std::move(bound), context_, for_index,
      as_owner ? actor_for(sql, for_index, table, catalog_, context_) : catalog::kNoOid);
}

std::unique_ptr<catalog::RowExpression> ShapeCompiler::compile(const catalog::Table& table,
                                                               std::string_view sql,
                                                               types::Type type) {
  return make(table, sql, type, false);
}

std::unique_ptr<catalog::RowExpression> ShapeCompiler::compile_for_index(
    const catalog::Table& table, std::string_view sql, types::Type type) {
  return make(table, sql, type, true);
}

bool ShapeCompiler::holds_rows_with_values(const catalog::Table& table, const catalog::Index& index,
                                           std::span<const catalog::ColumnPosition> columns) {
  plan::Conditions known;
  for (const catalog::ColumnPosition position : columns) {
    known.push_back(plan::is_not_null(
        make_expr(bound::ColumnRef{ColumnId{position}}, table.columns[position].type)));
  }
  return plan::implies(
      known,
      bind_stored_expression(index.predicate_sql, table, types::TypeId::kBool, catalog_).expr);
}

}  // namespace baton::sql::exec
