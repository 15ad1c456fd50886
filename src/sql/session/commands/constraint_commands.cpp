// SET CONSTRAINTS, and the checks that wait for it or for the commit.
#include <absl/container/flat_hash_set.h>

#include "catalog/partitions.h"
#include "sql/exec/row_expression.h"
#include "sql/session/commands/commands.h"
#include "sql/system/constraint_list.h"

namespace baton::sql {
namespace {

struct NamedConstraint {
  catalog::Oid oid;
  bool is_deferrable;
  const catalog::Table* table;
};

// The constraint's OID, and those of the copies that its table's partitions have.
std::vector<catalog::Oid> with_copies(const catalog::Catalog& catalog,
                                      const NamedConstraint& named) {
  std::vector<catalog::Oid> constraints;
  absl::flat_hash_set<catalog::Oid> originals;
  const auto consider = [&](const auto& object, catalog::Oid constraint) {
    if (constraint == named.oid || originals.contains(object.inherits)) {
      originals.insert(object.oid);
      constraints.push_back(constraint);
    }
  };
  for (const catalog::Table* table : catalog::family_of(catalog, *named.table)) {
    for (const catalog::Index& index : table->indexes) {
      consider(index, index.constraint_oid);
    }
    for (const catalog::ForeignKey& key : table->foreign_keys) {
      consider(key, key.oid);
    }
    for (const catalog::Trigger& trigger : table->triggers) {
      consider(trigger, trigger.constraint_oid);
    }
  }
  return constraints;
}

// Every constraint of that name in the first schema that has one.
std::vector<NamedConstraint> find_constraints(Environment& env, const catalog::Catalog& catalog,
                                              const ast::QualifiedName& name) {
  std::vector<const catalog::Schema*> schemas = catalog.searched_schemas(env.search_path(), false);
  if (!name.schema.empty()) {
    schemas = {catalog.find_schema(name.schema)};
    if (schemas.front() == nullptr) {
      throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name.schema);
    }
    env.authority().require(*schemas.front(), catalog::kUsage);
  }
  for (const catalog::Schema* schema : schemas) {
    std::vector<NamedConstraint> found;
    for (const system::Constraint& each : system::all_constraints(catalog)) {
      if (each.name == name.name && each.table->schema == schema->oid) {
        found.push_back({each.oid, each.is_deferrable(), each.table});
      }
    }
    for (const catalog::TablePtr& table : catalog.tables()) {
      for (const catalog::Trigger& each : table->triggers) {
        if (each.name == name.name && table->schema == schema->oid &&
            each.constraint_oid != catalog::kNoOid) {
          found.push_back(
              {each.constraint_oid, each.timing != catalog::Timing::kNotDeferrable, table.get()});
        }
      }
    }
    if (!found.empty()) {
      return found;
    }
  }
  throw SqlError(sqlstate::kUndefinedObject, "constraint \"{}\" does not exist", name.name);
}

// An error's detail shows a key of the table that it names, or of that table's parent.
bool may_see_keys(Environment& env, const catalog::Catalog& catalog, const SqlError& error) {
  const auto may_read = [&](const catalog::Table& table) {
    return (env.authority().held(table) & catalog::kSelect) != 0 &&
           !env.authority().is_bound_by_policies(table);
  };
  const catalog::Table& table = catalog.resolve_table(error.schema, error.table, {});
  return may_read(table) && std::ranges::all_of(table.foreign_keys, [&](const auto& key) {
           return key.name != error.constraint || may_read(catalog.table(key.parent));
         });
}

void check_deferred_keys(Environment& env, catalog::DeferredChecks::Which which,
                         std::uint64_t last_turn) {
  if (!env.catalogs.deferred().has_due(last_turn)) {
    return;
  }
  env.use_newest_catalog();
  const catalog::CatalogPtr catalog = env.catalogs.newest_catalog();
  exec::ShapeCompiler compiler(*catalog, env.functions);
  try {
    env.catalogs.deferred().run(which, last_turn, env.catalogs, compiler, env.functions);
  } catch (SqlError& error) {
    if (!error.constraint.empty() && !may_see_keys(env, *catalog, error)) {
      error.detail.clear();
    }
    throw;
  }
}

}  // namespace

// A trigger may change rows, and so leave more keys to check.
void run_deferred_checks(Environment& env, catalog::DeferredChecks::Which which) {
  env.replies.reveal_contents();
  const auto check_keys = [&](std::uint64_t last_turn) {
    check_deferred_keys(env, which, last_turn);
  };
  env.triggers.run_deferred(which, check_keys);
  check_keys(catalog::KeyQueue::kNever);
}

void start(Environment& env, Portal& portal, const ast::SetConstraints& set) {
  env.block.warn_unless_block("SET CONSTRAINTS");
  env.refresh_identity();
  catalog::DeferredChecks& checks = env.catalogs.deferred();
  if (set.names.empty()) {
    checks.set_all(set.deferred);
  }
  for (const ast::QualifiedName& name : set.names) {
    const catalog::CatalogPtr catalog = env.catalogs.newest_catalog();
    for (const NamedConstraint& constraint : find_constraints(env, *catalog, name)) {
      if (constraint.is_deferrable) {
        for (const catalog::Oid oid : with_copies(*catalog, constraint)) {
          checks.set(oid, set.deferred);
        }
      } else if (set.deferred) {
        throw SqlError(sqlstate::kWrongObjectType, "constraint \"{}\" is not deferrable",
                       name.name);
      }
    }
  }
  if (!checks.empty() || env.triggers.has_deferred()) {
    run_deferred_checks(env, catalog::DeferredChecks::Which::kImmediate);
  }
  portal.start_command("SET CONSTRAINTS");
}

}  // namespace baton::sql
