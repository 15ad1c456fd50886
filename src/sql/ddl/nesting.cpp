#include "sql/ddl/nesting.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/error.h"
#include "catalog/partitions.h"
#include "runtime/task.h"

namespace baton::sql::ddl {
namespace {

constexpr std::size_t kMostNestedLevels = 100;
constexpr std::size_t kMostNestedFields = 100'000;

SqlError nested_too_deeply(std::string_view objects) {
  return {sqlstate::kStatementTooComplex, "{} cannot be nested more than {} levels deep", objects,
          kMostNestedLevels};
}

// The domain or row type that it has, or has an array of.
catalog::Oid inner_type_of(const catalog::Column& column) {
  return column.dropped
             ? catalog::kNoOid
             : types::object_of(column.type.has_domain() ? column.type.domain : column.type.id);
}

class TypeMeasures {
 public:
  struct Measure {
    std::size_t levels = 0;  // Of the types within it.
    std::size_t fields = 0;  // At all of those.
  };

  TypeMeasures(const catalog::Catalog& catalog, const catalog::Table& changed)
      : catalog_(catalog), changed_(changed) {}

  const catalog::Table* find(catalog::Oid oid) const {
    return oid == changed_.oid ? &changed_ : catalog_.find_table(oid);
  }

  // A type that contains itself counts as empty there. That is refused elsewhere.
  Measure take(const catalog::Table& type, std::size_t levels_above = 0) {
    const auto [known, is_new] = measures_.try_emplace(type.oid);
    Measure own = known->second;
    if (levels_above + own.levels > kMostNestedLevels) {
      throw nested_too_deeply("types");
    }
    if (!is_new) {
      return own;
    }
    for (const catalog::Column& column : type.columns) {
      ++own.fields;
      if (const catalog::Table* inner = find(inner_type_of(column))) {
        const Measure part = take(*inner, levels_above + 1);
        own = {std::max(own.levels, part.levels + 1), own.fields + part.fields};
      }
    }
    if (own.fields > kMostNestedFields) {
      throw SqlError(sqlstate::kStatementTooComplex,
                     "\"{}\" cannot have more than {} fields, with those of its fields' types",
                     type.name, kMostNestedFields);
    }
    return measures_[type.oid] = own;
  }

 private:
  const catalog::Catalog& catalog_;
  const catalog::Table& changed_;
  absl::flat_hash_map<catalog::Oid, Measure> measures_;
};

// The types that contain it grow with it.
void require_shallow_types(const catalog::Catalog& catalog, const catalog::Table& shape) {
  TypeMeasures measures(catalog, shape);
  absl::flat_hash_set<catalog::Oid> seen{shape.oid};
  for (std::vector<const catalog::Table*> due{&shape}; !due.empty(); runtime::yield_point()) {
    const catalog::Table& type = *due.back();
    due.pop_back();
    measures.take(type);
    for (const catalog::Oid oid : catalog.users_of(type.oid)) {
      if (const catalog::Table* user = measures.find(oid);
          user != nullptr && seen.insert(oid).second) {
        due.push_back(user);
      }
    }
  }
}

std::size_t levels_of_partitions(const catalog::Catalog& catalog, const catalog::Table& table) {
  const catalog::Table* each = catalog::family_of(catalog, table).back();
  std::size_t levels = 0;
  for (; each->oid != table.oid; each = &catalog.table(each->partition_of)) {
    ++levels;
  }
  return levels;
}

}  // namespace

void require_shallow_nesting(const catalog::Catalog& catalog, const catalog::Table& shape) {
  const catalog::Table* saved = catalog.find_table(shape.oid);
  for (std::size_t position = 0; position < shape.columns.size(); ++position) {
    const catalog::Oid type = inner_type_of(shape.columns[position]);
    if (saved == nullptr || position >= saved->columns.size() ||
        (type != catalog::kNoOid && type != inner_type_of(saved->columns[position]))) {
      require_shallow_types(catalog, shape);
      break;
    }
  }
  if (shape.partition_of != catalog::kNoOid &&
      (saved == nullptr || saved->partition_of != shape.partition_of) &&
      catalog::lineage_of(catalog, shape).size() - 1 + levels_of_partitions(catalog, shape) >
          kMostNestedLevels) {
    throw nested_too_deeply("partitions");
  }
}

}  // namespace baton::sql::ddl
