#include "sql/session/commands/commands.h"

#include <array>
#include <variant>
#include "sql/ddl/temporary.h"

namespace baton::sql {
namespace {

constexpr Duration kCheckpointLimit = std::chrono::minutes(10);

void start(Environment& env, Portal& portal, const ast::QueryPtr& /*query*/) {
  portal.start_query(env, portal.statement());
}

void start(Environment& env, Portal& portal, const ast::Transaction& statement) {
  portal.start_transaction_command(env.block.run(statement));
}

void start(Environment& env, Portal& portal, const ast::Checkpoint& /*checkpoint*/) {
  if (!env.authority().has_privileges_of(catalog::kCheckpointRole)) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "must be superuser or have privileges of pg_checkpoint to do CHECKPOINT");
  }
  const Deadline deadline = after(kCheckpointLimit);
  if (!env.engine.store.storage().await_checkpoint(deadline)) {
    // Only closing the store, to stop or to step down, ends a checkpoint before its deadline.
    if (Clock::now() < deadline) {
      throw SqlError(sqlstate::kAdminShutdown,
                     "terminating connection because this node has stopped serving")
          .fatal();
    }
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "checkpoint request failed");
  }
  portal.start_command("CHECKPOINT");
}

void start(Environment& env, Portal& portal, const ast::Listen& listen) {
  env.notifications.listen(listen.channel);
  portal.start_command("LISTEN");
}

void start(Environment& env, Portal& portal, const ast::Notify& notify) {
  env.notifications.notify(notify.channel, notify.payload);
  portal.start_command("NOTIFY");
}

void start(Environment& env, Portal& portal, const ast::Unlisten& unlisten) {
  env.notifications.unlisten(unlisten.channel);
  portal.start_command("UNLISTEN");
}

// No plan goes stale, so PLANS has nothing to do.
void start(Environment& env, Portal& portal, const ast::Discard& discard) {
  using Kind = ast::Discard::Kind;
  if (discard.kind == Kind::kAll) {
    env.block.require_alone("DISCARD ALL");
    env.portals.close_opened_after(0);
    env.statements.remove_named();
    env.settings.reset_all();
    env.notifications.unlisten({});
    env.transaction.advisory_locks().unlock_all();
  }
  if (discard.kind == Kind::kAll || discard.kind == Kind::kSequences) {
    env.catalogs.discard_sequences();
  }
  if ((discard.kind == Kind::kAll || discard.kind == Kind::kTemp) &&
      !env.catalogs.temporary().empty()) {
    ddl::drop_temporary_relations(ddl_context(env));
  }
  constexpr std::array kTags{"DISCARD ALL", "DISCARD PLANS", "DISCARD SEQUENCES", "DISCARD TEMP"};
  portal.start_command(kTags.at(raw(discard.kind)));
  if (discard.kind == Kind::kAll) {
    env.block.commit_if_implicit();  // Or a later error would bring the last user's role back.
  }
}

}  // namespace

ColumnsPtr text_columns(std::initializer_list<std::string_view> names) {
  auto columns = std::make_shared<Columns>();
  for (const std::string_view name : names) {
    columns->push_back({.name = std::string(name), .type = types::TypeId::kText});
  }
  return columns;
}

ColumnsPtr result_columns(Environment& env, const Prepared& statement) {
  const ast::Statement* tree = statement.statement();
  if (tree == nullptr || statement.is_query()) {
    return statement.columns();
  }
  if (const auto* show = tree->as<ast::Show>()) {
    return columns_of(*show);
  }
  if (const auto* explain = tree->as<ast::Explain>()) {
    return std::make_shared<Columns>(Columns{
        {.name = "QUERY PLAN",
         .type = asks_for_json(explain->options) ? types::TypeId::kJson : types::TypeId::kText}});
  }
  if (tree->as<ast::Call>() != nullptr) {
    return columns_of_call(statement);
  }
  if (tree->as<ast::WaitForLsn>() != nullptr) {
    return text_columns({"status"});
  }
  if (const auto* execute = tree->as<ast::Execute>()) {
    const auto target = env.statements.find(execute->name);
    return target ? target->columns() : nullptr;
  }
  if (const auto* fetch = tree->as<ast::Fetch>(); fetch != nullptr && !fetch->move) {
    const Portal* cursor = env.portals.find(fetch->cursor);
    return cursor != nullptr ? cursor->columns : nullptr;
  }
  return nullptr;
}

void start_statement(Environment& env, Portal& portal) {
  const Prepared& statement = *portal.statement();
  env.block.count_statement();
  if (!statement.is_query() && statement.statement()->as<ast::Transaction>() == nullptr) {
    env.replies.reveal_contents();  // It may commit before it writes a reply.
  }
  if (const ast::Statement& tree = *statement.statement(); tree.as<ast::Prepare>() != nullptr ||
                                                           tree.as<ast::Deallocate>() != nullptr ||
                                                           tree.as<ast::Discard>() != nullptr) {
    env.replies.note_effect();
  }
  std::visit([&](const auto& node) { start(env, portal, node); }, statement.statement()->node);
}

}  // namespace baton::sql
