#include "sql/ddl/dropper.h"

#include <algorithm>

#include "catalog/column_set.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "runtime/task.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/generated.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/routines.h"
#include "sql/ddl/sequences.h"
#include "sql/ddl/source_changes.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/views.h"

namespace baton::sql::ddl {

using catalog::ForeignKey;

namespace {

constexpr const char* kDropFromFarEnd = "First drop some of the objects that depend on it.";

bool is_of_type(const Column& column, Oid type) {
  return types::object_of(column.type.id) == type || types::object_of(column.type.domain) == type;
}

bool is_partitioned_by(const Table& table, Oid object) {
  return table.partitioning &&
         (std::ranges::count(catalog::needs_of(table.partitioning->key), object) != 0 ||
          std::ranges::any_of(table.partitioning->key.uses, [&](ColumnPosition position) {
            return is_of_type(table.columns[position], object);
          }));
}

// Those that cannot lose a part and stay.
std::vector<Oid> views_and_routines_using(const catalog::Catalog& catalog, Oid object) {
  std::vector<Oid> found = views_using(catalog, object);
  std::ranges::copy_if(catalog.users_of(object), std::back_inserter(found), [&](Oid user) {
    const Table* table = catalog.find_table(user);
    return table == nullptr || !table->view_sql.empty();
  });
  return found;
}

bool needs_extension(const Index& index, std::string_view extension) {
  return std::ranges::any_of(index.parts, [&](const catalog::IndexPart& part) {
    const bool is_scalar_in_gist =
        index.excludes_overlaps &&
        types::type_info(part.type.id).category != types::Category::kRange;
    return (extension == "pg_trgm" && part.tokens == types::TokenKind::kTrigrams) ||
           (extension == "btree_gin" && part.tokens == types::TokenKind::kWhole) ||
           (extension == "btree_gist" && is_scalar_in_gist);
  });
}

}  // namespace

void Dropper::cascade_to(Oid owner, const std::string& dependent, const std::string& subject) {
  if (doomed_.contains(owner)) {
    return;
  }
  if (!cascade_) {
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   "cannot drop {} because other objects depend on it", subject)
        .with_detail(fmt::format("{} depends on {}", dependent, subject))
        .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
  }
  edit_.notice("drop cascades to {}", dependent);
}

std::string Dropper::describe(const Table& table) const {
  return fmt::format(
      "{} {}", catalog::kind_name(table),
      regclass_name({&table}, *edit_.catalog(), edit_.context().facts.search_path()));
}

void Dropper::drop_schema(const catalog::Schema& schema) {
  for (const catalog::Extension& extension : schema.extensions) {
    cascade_to(extension.oid, "extension " + extension.name, "schema " + schema.name);
  }
  const std::vector<Oid> members = edit_.lock_listed(
      [&](const catalog::Catalog& catalog) { return tables_in(catalog, schema.oid); });
  const CatalogPtr newest = edit_.catalog();
  for (const Oid member : members) {
    if (const Table& table = newest->table(member); table.sequence.owner_table == catalog::kNoOid) {
      cascade_to(member, describe(table), "schema " + schema.name);
    }
    doom(member);
  }
  std::vector<Oid> routines;
  for (const catalog::Routine& listed : newest->routines()) {
    const auto routine =
        listed.schema == schema.oid ? lock_routine(edit_, listed.oid) : std::nullopt;
    if (routine && routine->schema == schema.oid) {
      cascade_to(routine->oid, describe(*routine), "schema " + schema.name);
      doom(routines.emplace_back(routine->oid));
    }
  }
  for (const Oid member : members) {
    drop_relation(member);
  }
  for (const catalog::Extension& extension : schema.extensions) {
    drop_indexes_needing(extension.name);
  }
  for (const Oid routine : routines) {
    drop_routine(routine);
  }
  for (const types::EnumType& listed : newest->enums()) {
    const auto type = listed.schema == schema.oid ? lock_enum(edit_, listed.oid) : std::nullopt;
    if (type && type->schema == schema.oid) {
      cascade_to(type->oid, "type " + type->name, "schema " + schema.name);
      drop_enum(type->oid);
    }
  }
  edit_.erase(schema.oid);
}

void Dropper::drop_enum(Oid oid) {
  if (!lock_enum(edit_, oid)) {
    return;
  }
  const CatalogPtr newest = edit_.catalog();
  const std::string subject =
      "type " + type_display_name(types::TypeId{oid}, *newest, edit_.context().facts.search_path());
  drop_users(oid, subject);
  edit_.erase(oid);
}

std::string Dropper::describe(const catalog::Routine& routine) const {
  return fmt::format("function {}", routine_signature(routine, *edit_.catalog(),
                                                      edit_.context().facts.search_path()));
}

void Dropper::drop_routine(Oid oid) {
  stack_.check(kDropFromFarEnd);
  if (const std::optional<catalog::Routine> routine = lock_routine(edit_, oid);
      routine && dropping_.insert(oid).second) {
    for (const catalog::EventTrigger& trigger : routine->event_triggers) {
      cascade_to(trigger.oid, "event trigger " + trigger.name, describe(*routine));
    }
    drop_users(oid, describe(*routine));
    edit_.erase(oid);
  }
}

// Each goes after all that depends on it, so that its own drop has no further to go.
void Dropper::drop_chains_from(Oid object, const std::string& subject) {
  struct Link {
    Oid object;
    std::string name;
    std::vector<Oid> users;
    std::size_t next = 0;
  };
  std::vector<Link> chain{{object, subject, views_and_routines_using(*edit_.catalog(), object)}};
  while (chain.size() > 1 || chain.back().next < chain.back().users.size()) {
    runtime::yield_point();
    Link& last = chain.back();
    if (last.next == last.users.size()) {
      dropping_.erase(last.object);
      edit_.catalog()->find_table(last.object) != nullptr ? drop_relation(last.object)
                                                          : drop_routine(last.object);
      chain.pop_back();
      continue;
    }
    const Oid user = last.users[last.next++];
    if (dropping_.contains(user)) {
      continue;
    }
    const auto uses = [&](const auto& shape) {
      return std::ranges::count(catalog::needs_of(shape), last.object) != 0;
    };
    std::string name;  // Whoever held its lock may have dropped or replaced it.
    if (edit_.catalog()->find_table(user) == nullptr) {
      const std::optional<catalog::Routine> routine = lock_routine(edit_, user);
      name = routine && uses(*routine) ? describe(*routine) : "";
    } else if (const std::optional<Table> view = edit_.lock(user)) {
      name = view_uses(*view, last.object, {}) || uses(*view) ? describe(*view) : "";
    }
    if (!name.empty()) {
      cascade_to(user, name, last.name);
      dropping_.insert(user);
      chain.push_back({user, std::move(name), views_and_routines_using(*edit_.catalog(), user)});
    }
  }
}

void Dropper::drop_users(Oid object, const std::string& subject) {
  drop_chains_from(object, subject);
  const CatalogPtr newest = edit_.catalog();
  for (const Oid oid : newest->users_of(object)) {
    const Table* table = newest->find_table(oid);
    if (table != nullptr && table->view_sql.empty() && !dropping_.contains(oid) &&
        !drop_uses_in(oid, object, subject)) {
      drop_relation(oid);
    }
  }
}

// Its large frame must not be part of a chain of drops.
[[gnu::noinline]] bool Dropper::drop_uses_in(Oid table, Oid object, const std::string& subject,
                                             const TextSet& texts) {
  const std::optional<Table> before = edit_.lock(table);
  if (!before) {
    return true;
  }
  const auto has_text = [&](const Index& index) {
    return std::ranges::any_of(catalog::stored_texts(index), [&](const catalog::StoredText& text) {
      return texts.contains(*text.sql);
    });
  };
  if (object != catalog::kNoOid ? is_partitioned_by(*before, object)
                                : before->partitioning && has_text(before->partitioning->key)) {
    cascade_to(table, describe(*before), subject);
    return false;
  }
  const auto depends = [&](const std::vector<Oid>& uses, bool has_one, const std::string& part) {
    const bool found = object != catalog::kNoOid ? std::ranges::count(uses, object) != 0 : has_one;
    if (found) {
      cascade_to(table, fmt::format("{} of {}", part, describe(*before)), subject);
    }
    return found;
  };
  if (Table shape = *before;
      std::erase_if(shape.row_security.policies, [&](const catalog::Policy& policy) {
        return depends(
            catalog::objects_used_by(policy),
            texts.contains(policy.of_old_rows.query) || texts.contains(policy.of_new_rows.query),
            "policy " + policy.name);
      }) != 0) {
    edit_.save(shape);
  }
  for (const ColumnPosition position : before->live_columns()) {
    const Column column = edit_.catalog()->table(table).columns[position];
    std::vector<Oid> uses = catalog::needs_of(column.generated_sql);
    uses.insert(uses.end(),
                {types::object_of(column.type.id), types::object_of(column.type.domain)});
    if (!column.dropped &&
        depends(uses, texts.contains(column.generated_sql), "column " + column.name)) {
      if (before->kind == TableKind::kDomain) {
        return false;
      }
      drop_column(table, position);
    }
  }
  for (const Table left = *edit_.lock(table); const Index& index : left.indexes) {
    if (depends(catalog::needs_of(index), has_text(index), "index " + index.name)) {
      remove_index(table, index.oid, subject);
    }
  }
  Table shape = *edit_.lock(table);
  std::erase_if(shape.triggers, [&](const catalog::Trigger& trigger) {
    return depends(catalog::needs_of(trigger), texts.contains(trigger.when_sql),
                   "trigger " + trigger.name);
  });
  std::erase_if(shape.checks, [&](const catalog::Check& check) {
    return depends(catalog::needs_of(check.sql), texts.contains(check.sql),
                   "constraint " + check.name);
  });
  for (Column& column : shape.columns) {
    if (depends(catalog::objects_in(column.default_sql), texts.contains(column.default_sql),
                "default value for column " + column.name)) {
      clear_default(column);
    }
  }
  edit_.save(shape);
  return true;
}

void Dropper::drop_field_users(Oid relation, ColumnPosition position, const std::string& subject) {
  for (auto& [oid, texts] : texts_using_field(*edit_.catalog(), relation, position)) {
    if (const std::optional<Table> table = edit_.lock(oid); !table) {
      if (const std::optional<catalog::Routine> routine = lock_routine(edit_, oid)) {
        cascade_to(oid, describe(*routine), subject);
        drop_routine(oid);
      }
    } else if (texts.contains(table->view_sql)) {
      cascade_to(oid, describe(*table), subject);
      drop_relation(oid);
    } else if (dropping_.insert(oid).second) {  // Its own columns may use each other's fields.
      const bool stays = drop_uses_in(oid, catalog::kNoOid, subject, texts);
      dropping_.erase(oid);
      if (!stays) {
        drop_relation(oid);
      }
    }
  }
}

void Dropper::drop_relation(Oid oid) {
  stack_.check(kDropFromFarEnd);
  const std::optional<Table> table = edit_.lock(oid);
  if (!table || !dropping_.insert(oid).second) {
    return;
  }
  edit_.require_no_deferred_checks(*table, "DROP TABLE");
  const CatalogPtr before = edit_.catalog();
  for (const Table* each : catalog::family_of(*before, *table)) {
    doom(each->oid);
  }
  const std::string subject = describe(*table);
  drop_users(oid, subject);
  drop_defaults_using(oid, subject);
  drop_keys_to(*table, catalog::kNoOid, subject);
  for (const ForeignKey& key : table->foreign_keys) {
    drop_foreign_key(oid, key.oid);
  }
  log_dropped(edit_, *table);
  leave_partition_tree(*table, subject);
  drop_storage(edit_, *table);
  if (table->kind != TableKind::kView && !table->is_type()) {
    const bool is_sequence = table->kind == TableKind::kSequence;
    catalog::drop_counter(edit_.transaction(),
                          is_sequence ? table->sequence.counter : table->row_counter);
  }
  edit_.erase(oid);
  drop_owned_sequences(oid, std::nullopt);
}

void Dropper::leave_partition_tree(const Table& table, const std::string& subject) {
  if (!dropping_.contains(table.partition_of)) {
    log_detached(edit_, table.oid);
  }
  for (const Oid partition : catalog::partitions_of(table)) {
    drop_relation(partition);
  }
  if (table.partition_of != catalog::kNoOid) {
    const CatalogPtr newest = edit_.catalog();
    for (const Table* above : catalog::lineage_of(*newest, newest->table(table.partition_of))) {
      drop_keys_to(*above, catalog::kNoOid, subject);
    }
    unlist_partition(edit_, table);
  }
}

void Dropper::drop_check(Oid table, const std::string& name) {
  Table shape = *edit_.lock(table);
  std::erase_if(shape.checks, [&](const catalog::Check& check) { return check.name == name; });
  edit_.save(shape);
  for (const Oid partition : catalog::partitions_of(shape)) {
    drop_check(partition, name);
  }
}

void Dropper::drop_owned_sequences(Oid table, std::optional<ColumnPosition> column) {
  for (const Oid sequence : lock_owned_sequences(edit_, table, column)) {
    drop_relation(sequence);
  }
}

void Dropper::drop_views(Edit::Listing views, const std::string& subject) {
  for (const Oid oid : edit_.lock_listed(views)) {
    if (const std::optional<Table> view = edit_.lock(oid)) {
      cascade_to(oid, describe(*view), subject);
      drop_relation(oid);
    }
  }
}

void Dropper::drop_defaults_using(Oid relation, const std::string& subject) {
  const auto uses = [&](const Column& column) {
    return std::ranges::find(column.default_uses, relation) != column.default_uses.end();
  };
  const CatalogPtr newest = edit_.catalog();
  for (const Table& each : newest->dependents_of(relation)) {
    std::optional<Table> table =
        std::ranges::any_of(each.columns, uses) ? edit_.lock(each.oid) : std::nullopt;
    if (!table) {
      continue;
    }
    for (Column& column : table->columns) {
      if (uses(column)) {
        cascade_to(table->oid,
                   fmt::format("default value for column {} of {}", column.name, describe(*table)),
                   subject);
        clear_default(column);
      }
    }
    edit_.save(*table);
  }
}

void Dropper::drop_keys_to(const Table& parent, Oid index, const std::string& subject) {
  const auto is_affected = [&](const ForeignKey& key) {
    return key.parent == parent.oid && key.inherits == catalog::kNoOid &&
           (index == catalog::kNoOid || key.parent_index == index);
  };
  // No key to the parent comes or goes without the parent's lock.
  const CatalogPtr newest = edit_.catalog();
  for (const Oid oid : parent.referenced_by) {
    if (std::ranges::none_of(newest->table(oid).foreign_keys, is_affected)) {
      continue;
    }
    const Table child = *edit_.lock(oid);
    for (const ForeignKey& key : child.foreign_keys) {
      if (is_affected(key)) {
        cascade_to(oid, fmt::format("constraint {} on {}", key.name, describe(child)), subject);
        drop_foreign_key(oid, key.oid);
      }
    }
  }
}

void Dropper::drop_foreign_key(Oid table, Oid key) {
  Table child = *edit_.lock(table);
  const auto found = std::ranges::find(child.foreign_keys, key, &ForeignKey::oid);
  if (found == child.foreign_keys.end()) {
    return;
  }
  const Oid parent_oid = found->parent;
  child.foreign_keys.erase(found);
  edit_.save(child);
  for (const Oid partition : catalog::partitions_of(child)) {
    for (const Table shape = *edit_.lock(partition); const ForeignKey& copy : shape.foreign_keys) {
      if (copy.inherits == key) {
        drop_foreign_key(partition, copy.oid);
      }
    }
  }
  if (std::ranges::count(child.foreign_keys, parent_oid, &ForeignKey::parent) == 0) {
    Table parent = *edit_.lock(parent_oid);
    std::erase(parent.referenced_by, table);
    edit_.save(parent);
  }
}

void Dropper::drop_index(Oid table, Oid index) {
  const Table shape = *edit_.lock(table);
  if (const Index* found = shape.find_index(index)) {
    remove_index(table, index,
                 found->constraint == catalog::IndexConstraint::kNone
                     ? "index " + found->name
                     : fmt::format("constraint {} on {}", found->name, describe(shape)));
  }
}

void Dropper::drop_indexes_needing(const std::string& extension) {
  const auto needs_it = [&](const Index& index) {
    return index.inherits == catalog::kNoOid && needs_extension(index, extension);
  };
  const auto has_one = [&](const Table& table) {
    return std::ranges::any_of(table.indexes, needs_it);
  };
  for (const Oid oid : edit_.lock_listed(
           [&](const catalog::Catalog& newest) { return relations_where(newest, has_one); })) {
    for (const Table table = *edit_.lock(oid); const Index& index : table.indexes) {
      if (needs_it(index)) {
        cascade_to(oid, "index " + index.name, "extension " + extension);
        drop_index(oid, index.oid);
      }
    }
  }
}

void Dropper::remove_index(Oid table, Oid index, const std::string& subject) {
  drop_keys_to(*edit_.lock(table), index, subject);
  for (const Oid partition : catalog::partitions_of(*edit_.lock(table))) {
    for (const Table shape = *edit_.lock(partition); const Index& part : shape.indexes) {
      if (part.inherits == index) {
        remove_index(partition, part.oid, subject);
      }
    }
  }
  if (edit_.lock(table)->find_index(index)->is_declared_primary()) {
    const auto grouping_views = [&](const catalog::Catalog& newest) {
      std::vector<Oid> views = views_using(newest, table);
      std::erase_if(views, [&](Oid view) {
        return !keys_grouped_by(newest.table(view), newest).contains(table);
      });
      return views;
    };
    drop_views(grouping_views, subject);
    drop_policies_reading(
        table,
        [&](const Table& test) { return keys_grouped_by(test, *edit_.catalog()).contains(table); },
        subject);
  }
  const Table old = *edit_.lock(table);
  Table shape = old;
  std::erase_if(shape.indexes, [&](const Index& each) { return each.oid == index; });
  if (old.find_index(index)->is_primary()) {
    refresh_index_parts(edit_, shape);
    rewrite_table(edit_, old, shape);
  } else {
    edit_.transaction().drop_tree(old.find_index(index)->tree);
  }
  edit_.save(shape);
}

void Dropper::drop_policies_reading(Oid table, absl::FunctionRef<bool(const Table&)> depends,
                                    const std::string& subject) {
  const auto reads = [&](const catalog::Policy& policy) {
    return std::ranges::any_of(tests_as_views(policy), depends);
  };
  const CatalogPtr newest = edit_.catalog();
  for (const Oid oid : newest->users_of(table)) {
    const Table* seen = newest->find_table(oid);
    std::optional<Table> user =
        seen != nullptr && std::ranges::any_of(seen->row_security.policies, reads) ? edit_.lock(oid)
                                                                                   : std::nullopt;
    if (user) {
      for (const catalog::Policy& policy : user->row_security.policies) {
        if (reads(policy)) {
          cascade_to(oid, fmt::format("policy {} on {}", policy.name, describe(*user)), subject);
        }
      }
      std::erase_if(user->row_security.policies, reads);
      edit_.save(*user);
    }
  }
}

void Dropper::drop_column(Oid table, ColumnPosition position) {
  Table before = *edit_.lock(table);
  require_outside_partition_key(before, position, "drop");
  if (doomed_.contains(table) && before.kind == TableKind::kComposite) {
    return;
  }
  const std::string subject =
      fmt::format("column {} of {}", before.columns[position].name, describe(before));
  for (const ColumnPosition generated : generated_from(before, position)) {
    cascade_to(table,
               fmt::format("column {} of {}", before.columns[generated].name, describe(before)),
               subject);
    drop_column(table, generated);
    before = *edit_.lock(table);
  }
  drop_views([&](const catalog::Catalog& newest) { return views_using(newest, table, position); },
             subject);
  drop_policies_reading(
      table, [&](const Table& test) { return view_uses(test, table, position); }, subject);
  drop_field_users(table, position, subject);
  if (edit_.catalog()->find_table(table) == nullptr) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "cannot drop {}, which its partition key uses", subject);
  }
  before = edit_.lock(table).value();
  if (before.columns[position].dropped) {
    return;
  }
  for (const ForeignKey& key : before.foreign_keys) {
    if (catalog::contains(key.columns, position)) {
      drop_foreign_key(table, key.oid);
    }
  }
  for (const Index& index : before.indexes) {
    if (catalog::contains(index.uses, position) || catalog::contains(index.included, position)) {
      remove_index(table, index.oid, subject);
    }
  }

  Table shape = *edit_.lock(table);
  std::erase_if(shape.triggers, [&](const catalog::Trigger& trigger) {
    const bool uses = catalog::contains(trigger.uses, position);
    if (uses) {
      cascade_to(table, fmt::format("trigger {} on {}", trigger.name, describe(before)), subject);
    }
    return uses;
  });
  std::erase_if(shape.checks, [&](const catalog::Check& check) {
    return catalog::contains(check.uses, position);
  });
  Column& column = shape.columns[position];
  column = {.name = fmt::format("........pg.dropped.{}........", position + 1),
            .type = column.type,
            .dropped = true,
            .added_in = column.added_in,
            .dropped_in = ++shape.layout_version,
            .stored_first = column.stored_first};
  edit_.save(shape);
  drop_owned_sequences(table, position);
  for (const Oid partition : catalog::partitions_of(shape)) {
    if (const auto own = edit_.lock(partition)->find_column(before.columns[position].name)) {
      drop_column(partition, *own);
    }
  }
}

}  // namespace baton::sql::ddl
