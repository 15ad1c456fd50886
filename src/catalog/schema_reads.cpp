#include "catalog/schema_reads.h"

#include <algorithm>

#include "catalog/session.h"
#include "types/registry.h"

namespace baton::catalog {
namespace {

// Both forms of each row that differs, and those that only one of the two has.
std::vector<const Shape*> differing_shapes(const Catalog& seen, const Catalog& newest) {
  std::vector<const Shape*> shapes;
  for (const auto& [one, other] : {std::pair(&seen, &newest), {&newest, &seen}}) {
    auto same = other->rows().begin();
    for (const ShapeRow& row : one->rows()) {
      while (same != other->rows().end() && same.key() < row.key) {
        ++same;
      }
      if (same == other->rows().end() || same.key() != row.key ||
          (*same).fingerprint != row.fingerprint) {
        shapes.push_back(&row.shape);
      }
    }
  }
  return shapes;
}

// Whether a name in a declaration or a cast finds the same type in both.
bool has_same_row_type(const Table& one, const Table& other) {
  const auto is_same = [&](ColumnPosition in_one, ColumnPosition in_other) {
    return one.columns[in_one].name == other.columns[in_other].name &&
           one.columns[in_one].type == other.columns[in_other].type;
  };
  return one.name == other.name && one.schema == other.schema &&
         std::ranges::equal(one.live_columns(), other.live_columns(), is_same);
}

// Each with its schema, since a move to another changes what a name finds.
std::vector<Oid> overloads_in(const Catalog& catalog, const std::string& name) {
  std::vector<Oid> oids;
  for (const Routine* routine : catalog.routines_named(name)) {
    oids.insert(oids.end(), {routine->oid, routine->schema});
  }
  return oids;
}

SqlError catalog_has_changed() {
  return txn::concurrent_change("schema change")
      .with_hint("The transaction might succeed if retried.");
}

}  // namespace

void SchemaReads::clear() {
  if (!empty()) {
    kinds_ = 0;
    relations_.clear();
    unlocked_.clear();
    overloads_.clear();
    passed_ = {};
  }
}

void SchemaReads::note_overloads(const std::string& name, const Catalog& committed) {
  note(kUnlocked);
  overloads_.try_emplace(name, overloads_in(committed, name));
}

// A partition is read through its table, and a name may now find a relation in another schema.
bool SchemaReads::has_used(const Catalog& seen, const Table& changed) const {
  for (const Table* table = &changed; table != nullptr;
       table = seen.find_table(table->partition_of)) {
    if (relations_.contains(table->oid)) {
      return true;
    }
  }
  return std::ranges::any_of(seen.schemas(), [&](const Schema& schema) {
    const Relation namesake = seen.find_relation(schema.oid, changed.name);
    return namesake && relations_.contains(namesake.oid());
  });
}

// Its row type is part of each definition that names it, as a check or a view may.
bool SchemaReads::may_have_used_as_type(const Catalog& seen, Oid relation) const {
  absl::flat_hash_set<Oid> found;
  for (std::vector<Oid> left{relation}; !left.empty();) {
    const Oid used = left.back();
    left.pop_back();
    for (const Oid user : seen.users_of(used)) {
      const Table* table = seen.find_table(user);
      if (table != nullptr && (table->is_type() || has_used(seen, *table))) {
        return true;
      }
      if (found.insert(user).second) {
        left.push_back(user);
      }
    }
  }
  return false;
}

bool SchemaReads::may_have_used(const Catalog& seen, const Catalog& newest,
                                const Shape& changed) const {
  if (const auto* table = std::get_if<TablePtr>(&changed); table && !(*table)->is_type()) {
    const Table* was = seen.find_table((*table)->oid);
    const Table* now = newest.find_table((*table)->oid);
    return was != nullptr && (now == nullptr || !has_same_row_type(*was, *now)) &&
           (has(kRoutine) || may_have_used_as_type(seen, was->oid));
  }
  if (const auto* routine = std::get_if<RoutinePtr>(&changed)) {
    return has(kRoutine) || !seen.functions().overloads((*routine)->name).empty();
  }
  return !std::holds_alternative<std::shared_ptr<const Access>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Role>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Publication>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Subscription>>(changed);
}

void SchemaReads::require_same(const Catalog* seen, const Catalog& newest, Lsn newest_version) {
  const std::tuple checked{newest_version, kinds_.load(), relations_.size(), unlocked_.size()};
  const auto is_outdated = [&](const auto& read) {
    const Table* now = newest.find_table(read.first);
    return now == nullptr || now->revision != read.second;
  };
  const auto has_other_overloads = [&](const auto& read) {
    return overloads_in(newest, read.first) != read.second;
  };
  if (has(kAllOfNewest) || std::ranges::any_of(unlocked_, is_outdated) ||
      std::ranges::any_of(overloads_, has_other_overloads)) {
    throw catalog_has_changed();
  }
  if (seen == nullptr || kinds_ == kUnlocked || checked == passed_) {
    return;
  }
  for (const Shape* shape : differing_shapes(*seen, newest)) {
    if (const auto* table = std::get_if<TablePtr>(shape);
        table != nullptr && has_used(*seen, **table)) {
      throw outdated_shape((*table)->name);
    }
    if (has(kAll) || may_have_used(*seen, newest, *shape)) {
      throw catalog_has_changed();
    }
  }
  passed_ = checked;
}

}  // namespace baton::catalog
