#include "sql/ddl/validation.h"

#include <algorithm>
#include <vector>

#include "base/schedule_point.h"
#include "catalog/partitions.h"
#include "sql/ddl/inherited_actions.h"
#include "sql/ddl/table_data.h"

namespace baton::sql::ddl {
namespace {

struct Rule {
  const Table* table;
  const catalog::Check* check = nullptr;  // One of these two.
  const catalog::ForeignKey* key = nullptr;
};

template <typename Item, typename Wanted, typename Member>
const Item* find_where(const std::vector<Item>& items, const Wanted& wanted, Member member) {
  const auto found = std::ranges::find(items, wanted, member);
  return found != items.end() ? &*found : nullptr;
}

// With its copies in partitions. Returns false if one is missing.
bool add_rule(const catalog::Catalog& catalog, const Rule& rule, std::vector<Rule>& rules) {
  if (rule.check == nullptr && rule.key == nullptr) {
    return false;
  }
  rules.push_back(rule);
  return std::ranges::all_of(catalog::partitions_of(*rule.table), [&](Oid oid) {
    Rule copy{&catalog.table(oid)};
    if (rule.check != nullptr) {
      copy.check = find_where(copy.table->checks, rule.check->name, &catalog::Check::name);
    } else {
      copy.key =
          find_where(copy.table->foreign_keys, rule.key->oid, &catalog::ForeignKey::inherits);
    }
    return add_rule(catalog, copy, rules);
  });
}

// A change to a partition locks its ancestors first, so this keeps a whole family's shapes still.
void hold_shapes(Edit& edit, const catalog::Catalog& catalog, const Table& table,
                 txn::TableLock lock) {
  if (table.partition_of != catalog::kNoOid) {
    hold_shapes(edit, catalog, catalog.table(table.partition_of), lock);
  }
  edit.transaction().lock_table(table.oid, lock);
}

// Empty if the statement is not for here.
std::vector<Rule> find_rules(Edit& edit, const catalog::Catalog& catalog,
                             const ast::AlterTable& statement) {
  const catalog::Relation relation = catalog.find_relation(
      statement.name.schema, statement.name.name, edit.context().facts.search_path());
  if (statement.kind != ast::ObjectKind::kTable || !relation || relation.index != nullptr ||
      relation.table->is_temporary()) {
    return {};
  }
  const Table& table = *relation.table;
  std::vector<Rule> rules;
  for (const ast::alter::Action& action : statement.actions) {
    const auto* named = std::get_if<ast::alter::ValidateConstraint>(&action);
    if (named == nullptr ||
        !add_rule(catalog,
                  {&table, find_where(table.checks, named->name, &catalog::Check::name),
                   find_where(table.foreign_keys, named->name, &catalog::ForeignKey::name)},
                  rules)) {
      return {};
    }
  }
  edit.require(Demand::kOwnership, relation, catalog);
  require_allowed_in_tree(catalog, table, statement);
  return rules;
}

// Returns the tables, in the order that it locked them.
std::vector<Oid> hold_shapes(Edit& edit, const catalog::Catalog& catalog,
                             const std::vector<Rule>& rules) {
  std::vector<Oid> held;
  for (const Rule& rule : rules) {
    edit.require_no_deferred_checks(*rule.table, "ALTER TABLE");
    hold_shapes(edit, catalog, *rule.table, txn::TableLock::kShareUpdate);
    held.push_back(rule.table->oid);
    if (rule.key != nullptr) {
      hold_shapes(edit, catalog, catalog.table(rule.key->parent), txn::TableLock::kRowShare);
      held.push_back(rule.key->parent);
    }
  }
  return held;
}

}  // namespace

bool try_validate_beside_writers(Edit& edit, const ast::AlterTable& statement) {
  CatalogPtr newest;
  std::vector<Rule> rules;
  // The names may mean something else after a wait.
  for (std::vector<Oid> before, held; !newest || held != before;) {
    newest = edit.catalog();
    rules = find_rules(edit, *newest, statement);
    before = std::exchange(held, hold_shapes(edit, *newest, rules));
  }
  for (const auto& [table, check, key] : rules) {
    check != nullptr ? validate_check(edit, *table, *check)
                     : validate_foreign_key(edit, *table, *key);
    schedule_point("ddl.validation.scanned");
  }
  edit.run_step([&] {  // So that a wait does not cost the scans.
    for (const Rule& rule : rules) {
      edit.lock(rule.table->oid);
    }
  });
  for (const auto& [table, check, key] : rules) {
    Table shape = edit.lock(table->oid).value();
    if (check != nullptr) {
      std::ranges::find(shape.checks, check->oid, &catalog::Check::oid)->validated = true;
    } else {
      std::ranges::find(shape.foreign_keys, key->oid, &catalog::ForeignKey::oid)->validated = true;
    }
    edit.save(shape);
  }
  return !rules.empty();
}

}  // namespace baton::sql::ddl
