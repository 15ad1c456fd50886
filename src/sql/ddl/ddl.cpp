#include "sql/ddl/ddl.h"

#include <absl/hash/hash.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <variant>

#include "runtime/task.h"
#include "sql/bind/enum_names.h"
#include "sql/bound/walk.h"
#include "sql/ddl/catalog_memory.h"
#include "sql/ddl/concurrent_index.h"
#include "sql/ddl/create_table.h"
#include "sql/ddl/domains.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/event_triggers.h"
#include "sql/ddl/extensions.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/materialized_views.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/policies.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/reindex.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/temporary.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/views.h"

namespace baton::sql::ddl {
namespace {

using bound::Overloaded;

void create_schema(Edit& edit, const ast::CreateSchema& statement) {
  const Oid owner = find_role(edit, statement.owner);
  require_create_on_database(edit);
  require_membership(edit, owner);
  const std::string name =
      statement.name.empty() ? edit.catalog()->rights().name_of(owner) : statement.name;
  if (edit.try_claim_schema_name(name)) {
    const catalog::Schema schema{edit.new_oid(), name};
    edit.save(schema);
    create_access(edit, schema, owner);
  } else {
    edit.skip_or_throw(statement.if_not_exists, duplicate_schema(name));
  }
}

std::string tag(std::string_view verb, ast::ObjectKind kind) {
  return fmt::format("{} {}", verb, absl::AsciiStrToUpper(std::string(kind_name(kind))));
}

std::string tag(std::string_view verb, ast::RoutineKind kind) {
  constexpr std::array kNouns{"FUNCTION", "PROCEDURE", "ROUTINE", "AGGREGATE"};
  return fmt::format("{} {}", verb, kNouns.at(raw(kind)));
}

std::string run(Edit& edit, const ast::Ddl& statement) {
  const CatalogMemory room(edit.context(), CatalogMemory::For::kObjects);
  if (runs_own_transactions(statement) && std::holds_alternative<ast::CreateIndex>(statement)) {
    room.require();  // Afterwards it will have committed.
    edit.keep_work();
  }
  std::optional<std::uint64_t> rows;
  std::visit(Overloaded{
                 [&](const ast::CreateTable& each) { create_table(edit, each); },
                 [&](const ast::CreateTableAs& each) { rows = create_table_as(edit, each); },
                 [&](const ast::CreateMaterializedView& each) {
                   rows = create_materialized_view(edit, each.table);
                 },
                 [&](const ast::Refresh& each) { refresh(edit, each); },
                 [&](const ast::CreateIndex& each) {
                   (each.concurrently && !edit.is_temporary() ? create_index_concurrently
                                                              : create_index)(edit, each);
                 },
                 [&](const ast::CreateSequence& each) { create_sequence(edit, each); },
                 [&](const ast::AlterSequence& each) { alter_sequence(edit, each); },
                 [&](const ast::CreateSchema& each) { create_schema(edit, each); },
                 [&](const ast::CreateView& each) { create_view(edit, each); },
                 [&](const ast::AlterTable& each) { alter_table(edit, each); },
                 [&](const ast::Rename& each) { rename(edit, each); },
                 [&](const ast::SetSchema& each) { set_schema(edit, each); },
                 [&](const ast::Comment& each) { comment(edit, each); },
                 [&](const ast::Drop& each) { drop(edit, each); },
                 [&](const ast::Truncate& each) { truncate(edit, each); },
                 [&](const ast::CreatePublication& each) { create_publication(edit, each); },
                 [&](const ast::AlterPublication& each) { alter_publication(edit, each); },
                 [&](const ast::DropPublication& each) { drop_publications(edit, each); },
                 [&](const ast::CreateEnum& each) { create_enum(edit, each); },
                 [&](const ast::AlterEnum& each) { alter_enum(edit, each); },
                 [&](const ast::DropEnum& each) { drop_enums(edit, each); },
                 [&](const ast::CreateComposite& each) { create_composite(edit, each); },
                 [&](const ast::CreateRoutine& each) { create_routine(edit, each); },
                 [&](const ast::AlterRoutine& each) { alter_routine(edit, each); },
                 [&](const ast::DropRoutine& each) { drop_routines(edit, each); },
                 [&](const ast::CreateTrigger& each) { create_trigger(edit, each); },
                 [&](const ast::AlterTrigger& each) { alter_trigger(edit, each); },
                 [&](const ast::DropTrigger& each) { drop_trigger(edit, each); },
                 [&](const ast::Reindex& each) { reindex(edit, each); },
                 [&](const ast::EventTrigger& each) { change_event_trigger(edit, each); },
                 [&](const ast::Policy& each) { change_policy(edit, each); },
                 [&](const ast::Rule& each) { change_rule(edit, each); },
                 [&](const ast::CreateDomain& each) { create_domain(edit, each); },
                 [&](const ast::AlterDomain& each) { alter_domain(edit, each); },
                 [&](const ast::Extension& each) { change_extensions(edit, each); },
             },
             statement);
  if (!runs_own_transactions(statement)) {
    room.require_if_grown();
  }
  return rows ? fmt::format("SELECT {}", *rows) : command_name(statement);
}

// Keeps a statement that runs again from saying the same again.
class Notices {
 public:
  void start_again() { next_ = 0; }
  bool is_new(const SqlError& notice) {
    const std::size_t hash = absl::HashOf(notice.message);
    const bool was_given = next_ < given_.size() && given_[next_] == hash;
    given_.resize(std::max(given_.size(), next_ + 1));
    given_[next_++] = hash;
    return !was_given;
  }

 private:
  std::vector<std::size_t> given_;
  std::size_t next_ = 0;
};

// No writer can wait for a table that the transaction has made itself.
bool holds_committed_table(catalog::Session& session) {
  txn::Transaction& transaction = session.transaction();
  if (transaction.table_lock_count() == 0) {
    return false;
  }
  const CatalogPtr committed = session.manager().committed(transaction.newest_committed_view());
  return std::ranges::any_of(transaction.table_locks(), [&](const auto& held) {
    return held.table >= catalog::kFirstUserOid && std::in_range<Oid>(held.table) &&
           committed->find_table(static_cast<Oid>(held.table)) != nullptr;
  });
}

}  // namespace

std::string execute(const ast::Ddl& statement, const Context& context) try {
  Notices notices;
  Context terse = context;
  terse.notice = [&](const SqlError& notice) {
    if (notices.is_new(notice)) {
      context.notice(notice);
    }
  };
  txn::Transaction& transaction = context.session.transaction();
  const bool holds_tables = holds_committed_table(context.session);
  const SessionMark session = context.mark_session();
  for (const txn::Savepoint start = transaction.savepoint();;) {
    Edit edit(terse, is_temporary(statement, context) ? Edit::Of::kTemporary : Edit::Of::kAnything);
    try {
      std::string completed;
      edit.run_step([&] {
        notices.start_again();
        // Writers that it let in could come to wait for what earlier statements have locked.
        if (holds_tables) {
          edit.keep_work();
        }
        completed = run(edit, statement);
        edit.finish();
      });
      edit.confirm_names();
      return completed;
    } catch (const Outdated&) {
      if (edit.has_fixed_snapshot() || !session.can_restore()) {
        throw;
      }
    }
    session.restore();
    transaction.rollback_to(runs_own_transactions(statement) ? txn::Savepoint() : start,
                            txn::Rollback::kInternal);
    context.session.rolled_back_to_savepoint();
    runtime::yield_point();
  }
} catch (SqlError& error) {
  if (error.message.find('#') != std::string::npos || error.detail.find('#') != std::string::npos) {
    name_enums(error, *context.session.newest_catalog(), context.facts.search_path());
  }
  throw;
}

std::string command_name(const ast::Ddl& statement) {
  using Kind = ast::ObjectKind;
  return std::visit(
      Overloaded{
          [](const ast::CreateTable&) { return tag("CREATE", Kind::kTable); },
          [](const ast::CreateTableAs& each) {
            return std::string(each.is_select_into ? "SELECT INTO" : "CREATE TABLE AS");
          },
          [](const ast::CreateMaterializedView&) { return tag("CREATE", Kind::kMaterializedView); },
          [](const ast::Refresh&) { return tag("REFRESH", Kind::kMaterializedView); },
          [](const ast::CreateIndex&) { return tag("CREATE", Kind::kIndex); },
          [](const ast::CreateSequence&) { return tag("CREATE", Kind::kSequence); },
          [](const ast::AlterSequence&) { return tag("ALTER", Kind::kSequence); },
          [](const ast::CreateSchema&) { return tag("CREATE", Kind::kSchema); },
          [](const ast::CreateView&) { return tag("CREATE", Kind::kView); },
          [](const ast::AlterTable& each) { return tag("ALTER", each.kind); },
          [](const ast::Rename& each) { return tag("ALTER", each.kind); },
          [](const ast::SetSchema& each) { return tag("ALTER", each.kind); },
          [](const ast::Comment&) { return std::string("COMMENT"); },
          [](const ast::Drop& each) { return tag("DROP", each.kind); },
          [](const ast::Truncate&) { return tag("TRUNCATE", Kind::kTable); },
          [](const ast::CreatePublication&) { return std::string("CREATE PUBLICATION"); },
          [](const ast::AlterPublication&) { return std::string("ALTER PUBLICATION"); },
          [](const ast::DropPublication&) { return std::string("DROP PUBLICATION"); },
          [](const ast::CreateEnum&) { return std::string("CREATE TYPE"); },
          [](const ast::AlterEnum& each) {
            return std::string(each.kind == ast::AlterEnum::Kind::kComment ? "COMMENT"
                               : each.says_domain                          ? "ALTER DOMAIN"
                                                                           : "ALTER TYPE");
          },
          [](const ast::DropEnum& each) {
            return std::string(each.says_domain ? "DROP DOMAIN" : "DROP TYPE");
          },
          [](const ast::CreateDomain&) { return std::string("CREATE DOMAIN"); },
          [](const ast::AlterDomain&) { return std::string("ALTER DOMAIN"); },
          [](const ast::CreateComposite&) { return std::string("CREATE TYPE"); },
          [](const ast::CreateRoutine& each) {
            return tag("CREATE", each.is_procedure  ? ast::RoutineKind::kProcedure
                                 : each.aggregation ? ast::RoutineKind::kAggregate
                                                    : ast::RoutineKind::kFunction);
          },
          [](const ast::AlterRoutine& each) {
            return each.kind == ast::AlterRoutine::Kind::kComment ? "COMMENT"
                                                                  : tag("ALTER", each.name.kind);
          },
          [](const ast::DropRoutine& each) { return tag("DROP", each.names.front().kind); },
          [](const ast::CreateTrigger&) { return std::string("CREATE TRIGGER"); },
          [](const ast::AlterTrigger& each) {
            return std::string(each.renames ? "ALTER TRIGGER" : "COMMENT");
          },
          [](const ast::DropTrigger&) { return std::string("DROP TRIGGER"); },
          [](const ast::Reindex&) { return std::string("REINDEX"); },
          [](const ast::EventTrigger& each) {
            return std::string(std::array{"CREATE", "ALTER", "DROP"}.at(raw(each.verb))) +
                   " EVENT TRIGGER";
          },
          [](const ast::Policy& each) {
            return std::string(std::array{"CREATE", "ALTER", "DROP"}.at(raw(each.verb))) +
                   " POLICY";
          },
          [](const ast::Rule& each) {
            return std::string(each.event ? "CREATE RULE" : "DROP RULE");
          },
          [](const ast::Extension& each) {
            return std::string(
                std::array{"CREATE EXTENSION", "DROP EXTENSION", "COMMENT"}.at(raw(each.verb)));
          },
      },
      statement);
}

bool runs_own_transactions(const ast::Ddl& statement) {
  const auto* create = std::get_if<ast::CreateIndex>(&statement);
  const auto* drop = std::get_if<ast::Drop>(&statement);
  return (create != nullptr && create->concurrently) || (drop != nullptr && drop->concurrently);
}

}  // namespace baton::sql::ddl
