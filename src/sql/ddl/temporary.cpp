#include "sql/ddl/temporary.h"

#include <algorithm>

#include "catalog/partitions.h"
#include "sql/bound/walk.h"
#include "sql/ddl/dropper.h"
#include "txn/private_trees.h"

namespace baton::sql::ddl {
namespace {

using catalog::kTemporarySchema;
using catalog::OnCommit;

bool reads_temporary(const ast::Query& query, const Context& context) {
  if (context.session.temporary().empty()) {
    return false;
  }
  const Edit edit(context);
  const CatalogPtr newest = edit.catalog();
  return std::ranges::any_of(define_view(query, edit.binding(*newest)).uses, catalog::is_temporary,
                             &catalog::Dependency::relation);
}

void drop_temporary_where(Context& context, absl::FunctionRef<bool(const Table&)> condition) {
  context.notice = [](const SqlError& /*of_cascade*/) {};
  Edit edit(context, Edit::Of::kTemporary);
  Dropper dropper(edit, true);
  const CatalogPtr before = edit.catalog();
  for (const Oid table : tables_in(*before, kTemporarySchema)) {
    if (condition(before->table(table))) {
      dropper.drop_relation(table);
    }
  }
}

}  // namespace

bool is_made_temporary(const ast::QualifiedName& name, const Context& context) {
  if (!name.schema.empty()) {
    return catalog::names_temporary_schema(name.schema);
  }
  const catalog::SearchPath path = context.facts.search_path();
  const auto first = std::ranges::find_if(path, [&](const std::string& schema) {
    return catalog::names_temporary_schema(schema) ||
           context.session.newest_catalog()->find_schema(schema) != nullptr;
  });
  return first != path.end() && catalog::names_temporary_schema(*first);
}

bool is_temporary(const ast::Ddl& statement, const Context& context) {
  const auto made = [&](const ast::QualifiedName& name) {
    return is_made_temporary(name, context);
  };
  const auto find = [&](const ast::QualifiedName& name) {
    return context.session.newest_catalog()
        ->find_relation(name.schema, name.name, context.facts.search_path())
        .table;
  };
  const auto named = [&](const ast::QualifiedName& name) {
    const Table* table = find(name);
    return table != nullptr && table->is_temporary();
  };
  // Scripts begin with DROP TABLE IF EXISTS, which must work on a replica too.
  const auto dropped = [&](const ast::QualifiedName& name) { return !find(name) || named(name); };
  return std::visit(
      bound::Overloaded{
          [&](const ast::CreateTable& each) { return made(each.name); },
          [&](const ast::CreateTableAs& each) { return made(each.name); },
          [&](const ast::CreateSequence& each) { return made(each.name); },
          [&](const ast::CreateRoutine& each) { return made(each.name); },
          [](const ast::DropRoutine& each) {
            return std::ranges::all_of(each.names, [](const ast::RoutineName& routine) {
              return catalog::names_temporary_schema(routine.name.schema);
            });
          },
          [&](const ast::CreateView& each) {
            return made(each.name) ||
                   (each.name.schema.empty() && reads_temporary(*each.query, context));
          },
          [&](const ast::CreateIndex& each) { return named(each.table); },
          [&](const ast::CreateTrigger& each) { return named(each.table); },
          [&](const ast::AlterTrigger& each) { return named(each.table); },
          [&](const ast::DropTrigger& each) { return named(each.table); },
          [&](const ast::Policy& each) { return named(each.table); },
          [&](const ast::Rule& each) { return named(each.table); },
          [&](const ast::AlterTable& each) { return named(each.name); },
          [&](const ast::AlterSequence& each) { return named(each.name); },
          [&](const ast::Rename& each) {
            return each.kind != ast::ObjectKind::kSchema && named(each.name);
          },
          [&](const ast::Comment& each) {
            return each.kind != ast::ObjectKind::kSchema && named(each.name);
          },
          [&](const ast::Reindex& each) {
            return each.kind != ast::ObjectKind::kSchema && named(each.name);
          },
          [&](const ast::Drop& each) {
            return each.kind != ast::ObjectKind::kSchema &&
                   std::ranges::all_of(each.names, [&](const ast::QualifiedName& name) {
                     return each.if_exists ? dropped(name) : named(name);
                   });
          },
          [&](const ast::Truncate& each) { return std::ranges::all_of(each.tables, named); },
          [](const auto& /*other*/) { return false; },
      },
      statement);
}

bool has_commit_actions(const catalog::Catalog& catalog) {
  return std::ranges::any_of(catalog.relations_in(kTemporarySchema), [](catalog::Relation each) {
    return each.table->on_commit != OnCommit::kPreserveRows;
  });
}

// The trees are emptied in place, so that the shapes and their plans stay.
void run_commit_actions(Context context) {
  drop_temporary_where(context,
                       [](const Table& table) { return table.on_commit == OnCommit::kDrop; });
  const CatalogPtr newest = context.session.newest_catalog();
  txn::PrivateTrees& trees = context.session.transaction().private_trees();
  for (const auto [table, index] : newest->relations_in(kTemporarySchema)) {
    if (table->on_commit != OnCommit::kDeleteRows) {
      continue;
    }
    for (const Table* referred : catalog::lineage_of(*newest, *table)) {
      for (const Oid oid : referred->referenced_by) {
        if (const Table& child = newest->table(oid);
            child.on_commit != OnCommit::kDeleteRows && !child.partitioning) {
          throw SqlError(sqlstate::kFeatureNotSupported,
                         "unsupported ON COMMIT and foreign key combination")
              .with_detail(fmt::format(R"(Table "{}" references "{}", but keeps its rows.)",
                                       child.name, table->name));
        }
      }
    }
    trees.replace(index != nullptr ? index->tree : table->tree, {});
    trees.replace(table->large_value_tree, {});
  }
}

void drop_temporary_relations(Context context) {
  context.notice = [](const SqlError& /*of_cascade*/) {};
  Edit edit(context, Edit::Of::kTemporary);
  for (const CatalogPtr before = edit.catalog();
       const catalog::Routine& routine : before->routines()) {
    if (routine.schema == kTemporarySchema) {
      Dropper(edit, true).drop_routine(routine.oid);
    }
  }
  drop_temporary_where(context, [](const Table& /*table*/) { return true; });
}

}  // namespace baton::sql::ddl
