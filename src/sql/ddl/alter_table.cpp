#include <algorithm>
#include <map>
#include <variant>

#include "catalog/partitions.h"
#include "sql/bound/walk.h"
#include "sql/ddl/column_changes.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/dropper.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/generated.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/inherited_actions.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/row_order.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/storage_options.h"
#include "sql/ddl/triggers.h"
#include "sql/ddl/validation.h"
#include "sql/ddl/views.h"

namespace baton::sql::ddl {
namespace {

namespace alter = ast::alter;

// PostgreSQL's order for the actions of one statement, whatever order they are written in.
enum class Pass {
  kDrop,
  kType,
  kColumn,
  kNotNull,
  kAdoptedKey,
  kKey,
  kDefault,
  kConstraint,
  kRest
};

Pass pass_of(const ast::Constraint& constraint) {
  using Kind = ast::Constraint::Kind;
  if (constraint.kind == Kind::kCheck || constraint.kind == Kind::kForeignKey) {
    return Pass::kConstraint;
  }
  return constraint.index.empty() ? Pass::kKey : Pass::kAdoptedKey;
}

Pass pass_of(const alter::Action& action) {
  return std::visit(
      bound::Overloaded{
          [](const alter::DropColumn&) { return Pass::kDrop; },
          [](const alter::DropConstraint&) { return Pass::kDrop; },
          [](const alter::DropIdentity&) { return Pass::kDrop; },
          [](const alter::DropExpression&) { return Pass::kDrop; },
          [](const alter::SetType&) { return Pass::kType; },
          [](const alter::AddColumn&) { return Pass::kColumn; },
          [](const alter::SetNotNull& set) { return set.not_null ? Pass::kNotNull : Pass::kDrop; },
          [](const alter::SetDefault& set) { return set.value ? Pass::kDefault : Pass::kDrop; },
          [](const alter::AddIdentity&) { return Pass::kDefault; },
          [](const alter::AddConstraint& add) { return pass_of(add.constraint); },
          [](const auto&) { return Pass::kRest; }},
      action);
}

// What the actions of one statement share.
struct Agenda {
  void add(const alter::Action& action) { actions.emplace(pass_of(action), action); }

  ColumnChanges& columns;
  std::multimap<Pass, alter::Action> actions;
};

// Runs one action on the table's newest shape, and saves the result.
class Alteration {
 public:
  Alteration(Edit& edit, Agenda& agenda, Locked target)
      : edit_(edit), agenda_(agenda), target_(std::move(target)), table_(target_.table) {}

  void run(const alter::Action& action) {
    std::visit([this](const auto& each) { apply(each); }, action);
  }

 private:
  void save() { edit_.save(table_); }

  void apply(const alter::AddColumn& action) {
    if (table_.find_column(action.column.name)) {
      edit_.skip_or_throw(action.if_not_exists, duplicate_column(table_, action.column.name));
      return;
    }
    const CatalogPtr before = edit_.catalog();
    agenda_.columns.add_column(table_, action.column);
    save_new_column_names(edit_, table_, *before);
    for (const ast::Constraint& constraint : action.column.constraints) {
      agenda_.add(alter::AddConstraint{constraint});
    }
  }

  void apply(const alter::DropColumn& action) {
    if (!table_.find_column(action.column)) {
      edit_.skip_or_throw(action.if_exists, no_such_column(table_, action.column));
      return;
    }
    Dropper(edit_, action.cascade).drop_column(table_.oid, require_column(table_, action.column));
  }

  void apply(const alter::SetType& action) {
    agenda_.columns.set_type(table_, action);
    save();
  }

  void apply(const alter::SetDefault& action) {
    set_default(edit_, table_, require_column(table_, action.column), action.value.get());
    save();
  }

  void apply(const alter::SetNotNull& action) {
    set_not_null(edit_, table_, require_column(table_, action.column), action.not_null);
    save();
  }

  void apply(const alter::SetColumnStorage& action) {
    set_storage(edit_, table_, require_column(table_, action.column), action.storage);
    save();
  }

  void apply(const alter::AddIdentity& action) {
    add_identity(edit_, table_, require_column(table_, action.column), action.identity);
    save();
  }

  SqlError not_an_identity(const Column& column) const {
    return {sqlstate::kObjectNotInPrerequisiteState,
            R"(column "{}" of relation "{}" is not an identity column)", column.name, table_.name};
  }

  void apply(const alter::SetIdentity& action) {
    Column& column = table_.columns[require_column(table_, action.column)];
    if (column.identity == catalog::Identity::kNone) {
      throw not_an_identity(column);
    }
    change_sequence(edit_, column.identity_sequence, action.sequence);
    if (action.always) {
      column.identity = *action.always ? catalog::Identity::kAlways : catalog::Identity::kByDefault;
      save();
    }
  }

  void apply(const alter::DropIdentity& action) {
    Column& column = table_.columns[require_column(table_, action.column)];
    if (column.identity == catalog::Identity::kNone) {
      edit_.skip_or_throw(action.if_exists, not_an_identity(column));
      return;
    }
    column.identity = catalog::Identity::kNone;
    const Oid sequence = std::exchange(column.identity_sequence, catalog::kNoOid);
    save();
    Dropper(edit_, false).drop_relation(sequence);
  }

  void apply(const alter::DropExpression& action) {
    drop_generation(edit_, table_, action);
    save();
  }

  void apply(const alter::AddConstraint& action) {
    add_constraint(edit_, table_, action.constraint);
    save();
  }

  void apply(const alter::DropConstraint& action) {
    const std::string& name = action.name;
    const auto key = std::ranges::find(table_.foreign_keys, name, &catalog::ForeignKey::name);
    Dropper dropper(edit_, action.cascade);
    if (find_constraint_name(table_, name) == nullptr) {
      edit_.skip_or_throw(action.if_exists, no_such_constraint(table_, name));
    } else if (key != table_.foreign_keys.end()) {
      edit_.require_no_deferred_checks(edit_.catalog()->table(key->parent), "ALTER TABLE");
      dropper.drop_foreign_key(table_.oid, key->oid);
    } else if (std::ranges::count(table_.checks, name, &catalog::Check::name) != 0) {
      dropper.drop_check(table_.oid, name);
    } else {
      dropper.drop_index(table_.oid, std::ranges::find(table_.indexes, name, &Index::name)->oid);
    }
  }

  void apply(const alter::SetTiming& action) {
    alter_constraint(table_, action);
    save();
  }

  void apply(const alter::ValidateConstraint& action) {
    validate_constraint(edit_, table_, action.name);
    save();
  }

  void apply(const alter::SetStorage& action) {
    if (postpone_as_restored(edit_, table_, action)) {
      return save();
    }
    if (target_.index != catalog::kNoOid) {
      (action.reset ? reset_options : set_options)(index_of(table_, target_.index).options,
                                                   action.options);
      return save();
    }
    action.reset ? reset_options(table_.options, action.options)
                 : set_table_options(edit_, table_, action.options);
    if (std::ranges::count(action.options, kRowOrderOption, &ast::Option::name) != 0) {
      follow_row_order(edit_, table_);
    }
    save();
  }

  void apply(const alter::SetReplicaIdentity& action) {
    set_replica_identity(table_, action);
    save();
  }

  void apply(const alter::AttachPartition& action) {
    attach_index(edit_, target_, action.partition);
  }

  void apply(const alter::DetachPartition& action) {
    detach_partition(edit_, table_, action.partition);
  }
  void apply(const alter::SetRowSecurity& action) {
    (action.is_force ? table_.row_security.forced : table_.row_security.enabled) = action.on;
    save();
  }

  void apply(const alter::EnableTrigger& action) {
    enable_triggers(table_, action);
    save();
  }

  void apply(const alter::SetOwner& action) {
    const Oid owner = find_role(edit_, action.role);
    if (target_.index == catalog::kNoOid) {
      change_owner(edit_, table_, owner);
    } else if (owner != edit_.catalog()->rights().access(table_.oid).owner) {
      edit_.context().warning(SqlError(sqlstate::kWrongObjectType,
                                       "cannot change owner of index \"{}\"",
                                       index_of(table_, target_.index).name));
    }
  }

  Edit& edit_;
  Agenda& agenda_;
  Locked target_;
  Table& table_;
};

// For the table and each partition. A new type's values come from the row as it was before the
// statement, and a drop in the table reaches its partitions at once.
using FamilyChanges = std::map<Oid, ColumnChanges>;

FamilyChanges prepare_new_types(Edit& edit, const Table& table,
                                std::span<const alter::Action> actions) {
  FamilyChanges prepared;
  for (const alter::Action& action : actions) {
    if (const auto* set_type = std::get_if<alter::SetType>(&action)) {
      edit.lock_family(table.oid);
      for (const CatalogPtr newest = edit.catalog();
           const Table* member : catalog::family_of(*newest, table)) {
        prepared.try_emplace(member->oid, edit, *member).first->second.prepare(*set_type);
      }
    }
  }
  return prepared;
}

void require_kind_for(const Locked& target, const alter::Action& action) {
  const bool is_stored = target.index != catalog::kNoOid || target.table.is_materialized();
  const auto* storage = std::get_if<alter::SetStorage>(&action);
  const bool sets_options = storage != nullptr && !storage->options.empty();
  if (target.table.kind == TableKind::kView &&
      (sets_options || std::holds_alternative<alter::SetDefault>(action))) {
    throw unsupported(sets_options ? "an option of a view" : "a default in a view");
  }
  if (target.table.kind == TableKind::kSequence && storage != nullptr && !sets_options) {
    throw unsupported("SET LOGGED or UNLOGGED for a sequence");
  }
  if (std::holds_alternative<alter::AttachPartition>(action)) {
    require_kind(target, ast::ObjectKind::kIndex);
  } else if (!(is_stored && std::holds_alternative<alter::SetStorage>(action)) &&
             !std::holds_alternative<alter::SetOwner>(action)) {
    require_kind(target, ast::ObjectKind::kTable);
  }
}

// Gives the columns as they were once the new ones had been added.
std::vector<Column> alter_relation(Edit& edit, const Locked& target,
                                   std::span<const alter::Action> actions, FamilyChanges& changes) {
  edit.require_no_deferred_checks(target.table, "ALTER TABLE");
  Agenda agenda{changes.try_emplace(target.table.oid, edit, target.table).first->second};
  std::vector<alter::Action> constraints;
  for (const alter::Action& action : actions) {
    if (std::holds_alternative<alter::AddConstraint>(action)) {
      constraints.push_back(action);  // They come after those that are written on new columns.
    } else {
      agenda.add(action);
    }
  }
  const auto run_through = [&](Pass last) {
    while (!agenda.actions.empty() && agenda.actions.begin()->first <= last) {
      const auto next = agenda.actions.extract(agenda.actions.begin());
      Alteration(edit, agenda, {edit.lock(target.table.oid).value(), target.index})
          .run(next.mapped());
    }
  };
  run_through(Pass::kColumn);
  agenda.columns.finish();
  std::vector<Column> columns = edit.catalog()->table(target.table.oid).columns;
  for (const alter::Action& constraint : constraints) {
    agenda.add(constraint);
  }
  run_through(Pass::kRest);
  changes.erase(target.table.oid);
  return columns;
}

void require_own_partition(const Edit& edit, const Table& partition) {
  if (!edit.authority(*edit.catalog()).owns(partition.oid)) {
    throw catalog::not_the_owner("table", partition.name);
  }
}

void alter_partitions(Edit& edit, const Table& before, std::span<const Column> columns,
                      std::span<const alter::Action> actions, FamilyChanges& changes) {
  const CatalogPtr newest = edit.catalog();
  const std::vector<alter::Action> inherited = inherited_actions(*newest, before, columns, actions);
  for (const Oid oid : inherited.empty() ? std::vector<Oid>() : catalog::partitions_of(before)) {
    const Table partition = edit.lock(oid).value();
    require_own_partition(edit, partition);
    const std::vector<Column> own = alter_relation(edit, {partition}, inherited, changes);
    if (partition.partitioning) {
      alter_partitions(edit, partition, own, inherited, changes);
    }
  }
}

void alter_partitioned_table(Edit& edit, const Table& before, std::span<const Column> columns,
                             const ast::AlterTable& statement, FamilyChanges& changes) {
  Table table = edit.lock(before.oid).value();
  require_keys_within_partitions(table);
  if (!statement.name.only) {
    const auto is_new = [&](const catalog::Check& check) {
      return std::ranges::count(before.checks, check.oid, &catalog::Check::oid) == 0;
    };
    if (const CatalogPtr newest = edit.catalog(); std::ranges::any_of(table.checks, is_new)) {
      for (const Table* member : catalog::family_of(*newest, table)) {
        require_own_partition(edit, *member);
      }
    }
    alter_partitions(edit, before, columns, statement.actions, changes);
    follow_key_timings(edit, table.oid);
    return pass_down(edit, table.oid);
  }
  for (Index& index : table.indexes) {
    if (before.find_index(index.oid) == nullptr && !catalog::partitions_of(table).empty()) {
      index.readable = false;
    }
  }
  edit.save(table);
  const CatalogPtr newest = edit.catalog();
  for (const Oid partition : catalog::partitions_of(table)) {
    for (const ColumnPosition position : table.live_columns()) {
      const Table& shape = newest->table(partition);
      const Column& column = table.columns[position];
      if (column.not_null && !shape.columns[*shape.find_column(column.name)].not_null) {
        throw must_reach_partitions();
      }
    }
  }
}

void attach_table(Edit& edit, const ast::AlterTable& statement,
                  const alter::AttachPartition& action) {
  if (statement.if_exists &&
      !edit.catalog()->find_relation(statement.name.schema, statement.name.name,
                                     edit.context().facts.search_path())) {
    return edit.notice("relation \"{}\" does not exist, skipping", statement.name.name);
  }
  attach_partition(edit, statement.name, edit.lock_table(action.partition).oid, action.bound);
}

}  // namespace

void alter_table(Edit& edit, const ast::AlterTable& statement) {
  if (statement.kind == ast::ObjectKind::kSchema) {
    const std::optional<catalog::Schema> schema = edit.lock_schema(statement.name.name);
    if (!schema) {
      throw no_such_schema(statement.name.name);
    }
    const auto& action = std::get<alter::SetOwner>(statement.actions.front());
    change_owner(edit, *schema, find_role(edit, action.role));
    return;
  }
  const auto* attach = std::get_if<alter::AttachPartition>(&statement.actions.front());
  if (attach != nullptr && statement.kind == ast::ObjectKind::kTable) {
    return attach_table(edit, statement, *attach);
  }
  if (try_validate_beside_writers(edit, statement)) {
    return;
  }
  const std::optional<Locked> target = edit.lock(statement.name, statement.if_exists);
  if (!target) {
    return;
  }
  if (statement.kind != ast::ObjectKind::kTable) {
    require_kind(*target, statement.kind);
  }
  if (statement.kind == ast::ObjectKind::kType && target->table.kind == TableKind::kComposite &&
      std::ranges::all_of(statement.actions, [&](const alter::Action& action) {
        return alter_attribute(edit, target->table.oid, action);
      })) {
    return;
  }
  const bool is_table = target->index == catalog::kNoOid;
  if (is_table) {
    require_allowed_in_tree(*edit.catalog(), target->table, statement);
  }
  for (const alter::Action& action : statement.actions) {
    require_kind_for(*target, action);
  }
  if (std::ranges::any_of(statement.actions,
                          [](const auto& each) { return pass_of(each) == Pass::kDrop; })) {
    for (const CatalogPtr newest = edit.catalog();
         const Table* member : catalog::family_of(*newest, target->table)) {
      edit.require_no_deferred_checks(*member, "ALTER TABLE");
    }
  }
  FamilyChanges changes = prepare_new_types(edit, target->table, statement.actions);
  const std::vector<Column> columns = alter_relation(edit, *target, statement.actions, changes);
  if (is_table && target->table.partitioning &&
      !std::holds_alternative<alter::DetachPartition>(statement.actions.front())) {
    alter_partitioned_table(edit, target->table, columns, statement, changes);
  }
}

}  // namespace baton::sql::ddl
