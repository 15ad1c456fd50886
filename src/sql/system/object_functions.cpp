// The functions that look objects up, and tell their visibility and size.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "sql/system/functions.h"
#include "sql/system/tree_size.h"
#include "sql/system/well_known.h"
#include "types/array.h"
#include "types/cast.h"
#include "types/io.h"
#include "types/numeric.h"
#include "types/row_list.h"
#include "types/type_oids.h"

namespace baton::sql::system {
namespace {

using catalog::Relation;
using types::Call;
using types::Oid;
using types::Registry;
using types::Row;
using types::RowList;
using types::TypeId;
using types::Value;
using enum types::TypeId;

std::optional<bool> is_visible(const Call& call, Oid oid) {
  Host& host = host_of(call);
  const catalog::Catalog& catalog = host.catalog_of_names();
  const Relation relation = catalog.find_relation(oid);
  if (!relation) {
    return std::nullopt;
  }
  const Relation found = catalog.find_relation("", relation.name(), host.facts().search_path());
  return found && found.oid() == oid;
}

std::optional<Oid> find_object(const Call& call, TypeId kind, std::string_view name) {
  try {
    return host_of(call).object_oid(kind, name);
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kUndefinedTable && error.state != sqlstate::kInvalidSchemaName &&
        error.state != sqlstate::kUndefinedObject && error.state != sqlstate::kUndefinedFunction &&
        error.state != sqlstate::kAmbiguousFunction) {
      throw;
    }
    return std::nullopt;
  }
}

void add_lookups(Registry& registry) {
  registry
      .function("pg_table_is_visible", {kOid}, kBool,
                [](const Call& call, Oid oid) { return is_visible(call, oid); })
      .stable();
  registry
      .function("pg_type_is_visible", {kOid}, kBool,
                [](const Call& call, Oid oid) {
                  Host& host = host_of(call);
                  const catalog::Catalog& catalog = host.catalog_of_names();
                  const TypeId id = types::type_with_oid(oid);
                  if (types::holds_rows(id)) {
                    return is_visible(call, types::object_of(id)).value_or(true);
                  }
                  const auto* type = catalog.find_enum(raw(types::enum_of(id)));
                  return type == nullptr ||
                         catalog.find_enum("", type->name, host.facts().search_path()) == type;
                })
      .stable();
  // Every object of these kinds is in pg_catalog, which is always searched.
  for (const char* name : {"pg_collation_is_visible", "pg_operator_is_visible",
                           "pg_opclass_is_visible", "pg_opfamily_is_visible"}) {
    registry.function(name, {kOid}, kBool, [](Oid /*oid*/) { return true; }).stable();
  }
  const auto by_name = [](const Call& call, std::string_view name) {
    return find_object(call, call.result_type.id, name);
  };
  registry.function("to_regclass", {kText}, kRegClass, by_name).stable();
  registry.function("to_regnamespace", {kText}, kRegNamespace, by_name).stable();
  registry.function("to_regproc", {kText}, kRegProc, by_name).stable();
  registry.function("to_regprocedure", {kText}, kRegProcedure, by_name).stable();
  registry.function("to_regrole", {kText}, kRegRole, by_name).stable();
  registry
      .function("to_regtype", {kText}, kRegType,
                [](const Call& call, std::string_view name) {
                  const std::optional<types::Type> type = types::parse_type_name(name);
                  return type ? raw(type->id) : find_object(call, kRegType, name);
                })
      .stable();
  registry
      .function("pg_get_userbyid", {kOid}, kName,
                [](const Call& call, Oid oid) {
                  const auto* found = host_of(call).catalog_of_names().rights().find(oid);
                  return found ? found->role().name : fmt::format("unknown (OID={})", oid);
                })
      .stable();
  registry.function("pg_encoding_to_char", {kInt4}, kName, [](std::int64_t encoding) {
    return std::string_view(encoding == kUtf8Encoding ? "UTF8" : "");
  });
  registry.function("pg_tablespace_location", {kOid}, kText,
                    [](Oid /*oid*/) { return std::string_view(""); });
  registry
      .function("pg_relation_is_publishable", {kRegClass}, kBool,
                [](const Call& call, Oid oid) {
                  const catalog::Table* table = host_of(call).catalog_of_names().find_table(oid);
                  return table != nullptr && table->is_publishable();
                })
      .stable();
  registry
      .function("pg_my_temp_schema", {}, kOid,
                [](const Call& call) {
                  return host_of(call).catalog_session().temporary().empty()
                             ? catalog::kNoOid
                             : catalog::kTemporarySchema;
                })
      .stable();
  registry.function("pg_is_other_temp_schema", {kOid}, kBool, [](Oid /*schema*/) { return false; })
      .stable();
}

void list_options(Row row, RowList& list) {
  for (const Value element : types::Array::unpack(row[0]).elements) {
    const std::string_view option = element.as_bytes();
    const std::size_t equals = option.find('=');
    list.add(Value::of_bytes(option.substr(0, equals)));
    list.add(equals != std::string_view::npos ? Value::of_bytes(option.substr(equals + 1))
                                              : Value::null());
  }
}

enum SizeParts : unsigned { kOwnTree = 1, kLargeValues = 2, kIndexes = 4 };

double bytes_of(const txn::View& view, Relation relation, unsigned parts) {
  const auto bytes = [&](unsigned part, TreeId tree) {
    return (parts & part) != 0 && !relation.table->partitioning ? estimate_size(view, tree).bytes
                                                                : 0;
  };
  if (relation.index != nullptr) {
    return relation.index->is_primary() ? 0 : bytes(kOwnTree, relation.index->tree);
  }
  double total =
      bytes(kOwnTree, relation.table->tree) + bytes(kLargeValues, relation.table->large_value_tree);
  for (const catalog::Index& index : relation.table->indexes) {
    total += index.is_primary() ? 0 : bytes(kIndexes, index.tree);
  }
  return total;
}

// A tree may be read only through a view that is no newer than the catalog that names it.
std::optional<std::int64_t> size_of(const Call& call, Oid oid, unsigned parts) {
  const auto measure = [&](const txn::View& view,
                           const catalog::Catalog& catalog) -> std::optional<std::int64_t> {
    const Relation relation = catalog.find_relation(oid);
    return relation ? std::optional(std::llround(bytes_of(view, relation, parts))) : std::nullopt;
  };
  Host& host = host_of(call);
  if (host.running_view() != nullptr && (host.statement_catalog().find_relation(oid) ||
                                         !host.catalog_of_names().find_relation(oid))) {
    return measure(*host.running_view(), host.statement_catalog());
  }
  const txn::View view = host.catalog_session().transaction().newest_view();
  return measure(view, *host.catalog_session().newest_catalog());
}

template <unsigned kParts>
void add_size(Registry& registry, std::string_view name) {
  registry
      .function(name, {kRegClass}, kInt8,
                [](const Call& call, Oid oid) { return size_of(call, oid, kParts); })
      .varying();
}

std::optional<std::string> upgrade_state(const Call& call, Oid oid) {
  const catalog::Relation relation = host_of(call).catalog_of_names().find_relation(oid);
  if (!relation) {
    return std::nullopt;
  }
  const catalog::Index* index = relation.index;
  if (index != nullptr && index->fault == catalog::IndexFault::kMisfits) {
    return "misfit rows";
  }
  if (index != nullptr
          ? index->fault == catalog::IndexFault::kPostponed
          : std::ranges::any_of(relation.table->columns, &catalog::Column::postponed)) {
    return "postponed";
  }
  return std::nullopt;
}

std::optional<std::string> upgrade_state(const Call& call, Oid oid, std::string_view name) {
  const catalog::Relation relation = host_of(call).catalog_of_names().find_relation(oid);
  const auto at = relation ? relation.table->find_column(name) : std::nullopt;
  if (at && relation.table->columns[*at].postponed) {
    return "postponed";
  }
  return std::nullopt;
}

// A unit is used until the number would reach ten times 1024.
std::string pretty_size(Value bytes, Arena& arena) {
  namespace numeric = types::numeric;
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB", "PB"};
  const auto number = [](std::int64_t value) { return Value::of_decimal(value, 0); };
  const int sign = numeric::sign(bytes) < 0 ? -1 : 1;
  std::size_t unit = 0;
  Value size = bytes;
  while (unit + 1 < kUnits.size() && sign * numeric::compare(size, number(sign * 10'240L)) >= 0) {
    const std::int64_t divisor = std::int64_t{1} << (10 * ++unit);
    size = numeric::divide_truncating(numeric::add(bytes, number(sign * divisor / 2), arena),
                                      number(divisor), arena);
  }
  std::string text;
  numeric::append_text(size, text);
  return text + " " + kUnits[unit];
}

}  // namespace

void add_object_functions(Registry& registry) {
  add_lookups(registry);
  registry
      .set_function("pg_options_to_table", {kTextArray}, kRecord,
                    types::list_opener([](Row row, RowList& list) { list_options(row, list); }))
      .with_columns({{"option_name", kText}, {"option_value", kText}});
  registry
      .function("baton_upgrade_state", {kRegClass}, kText,
                [](const Call& call, Oid oid) { return upgrade_state(call, oid); })
      .stable();
  registry
      .function("baton_upgrade_state", {kRegClass, kText}, kText,
                [](const Call& call, Oid oid, std::string_view column) {
                  return upgrade_state(call, oid, column);
                })
      .stable();
  add_size<kOwnTree>(registry, "pg_relation_size");
  add_size<kOwnTree | kLargeValues>(registry, "pg_table_size");
  add_size<kIndexes>(registry, "pg_indexes_size");
  add_size<kOwnTree | kLargeValues | kIndexes>(registry, "pg_total_relation_size");
  registry.function("pg_size_pretty", {kInt8}, kText, [](const Call& call, std::int64_t bytes) {
    return pretty_size(types::numeric::from_int(bytes, call.arena()), call.arena());
  });
  // What sum() makes of sizes.
  registry.function("pg_size_pretty", {kNumeric}, kText,
                    [](const Call& call, Value bytes) { return pretty_size(bytes, call.arena()); });
}

}  // namespace baton::sql::system
