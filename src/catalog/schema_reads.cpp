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

SqlError catalog_has_changed() {
  return txn::concurrent_change("schema change")
      .with_hint("The transaction might succeed if retried.");
}

}  // namespace

void SchemaReads::clear() {
  if (!empty()) {
    kinds_ = 0;
    relations_.clear();
  }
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

bool SchemaReads::may_have_used(const Catalog& seen, const Shape& changed) const {
  if (const auto* table = std::get_if<TablePtr>(&changed)) {
    return has(kRoutine) && seen.find_table((*table)->oid) != nullptr;
  }
  if (const auto* routine = std::get_if<RoutinePtr>(&changed)) {
    return has(kRoutine) || !seen.functions().overloads((*routine)->name).empty();
  }
  return !std::holds_alternative<std::shared_ptr<const Access>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Role>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Publication>>(changed) &&
         !std::holds_alternative<std::shared_ptr<const Subscription>>(changed);
}

void SchemaReads::require_same(const Catalog* seen, const Catalog& newest) const {
  if (has(kAllOfNewest)) {
    throw catalog_has_changed();
  }
  if (seen == nullptr) {
    return;
  }
  for (const Shape* shape : differing_shapes(*seen, newest)) {
    if (const auto* table = std::get_if<TablePtr>(shape);
        table != nullptr && has_used(*seen, **table)) {
      throw outdated_shape((*table)->name);
    }
    if (has(kAll) || may_have_used(*seen, *shape)) {
      throw catalog_has_changed();
    }
  }
}

}  // namespace baton::catalog
