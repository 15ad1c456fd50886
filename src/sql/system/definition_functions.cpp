// The functions that print an object's definition or comment. Each gives NULL for an OID that is
// not such an object.
#include <array>

#include "sql/bind/enum_names.h"
#include "sql/system/comments.h"
#include "sql/system/definitions.h"
#include "sql/system/functions.h"
#include "types/type_oids.h"

namespace baton::sql::system {
namespace {

using types::Call;
using types::Oid;
using types::Row;
using types::Value;
using Text = std::optional<std::string>;
using enum types::TypeId;

Definitions definitions(const Call& call, bool pretty) {
  Host& host = host_of(call);
  return {host.catalog_of_names(), host.facts().search_path(), pretty};
}

Text type_name(Row row) {
  if (row[0].is_null()) {
    return std::nullopt;
  }
  const types::TypeId type = types::type_with_oid(row[0].as_int());
  if (types::find_type(type) == nullptr) {
    return host_of(row.call)
        .object_name(kRegType, raw(type))
        .value_or(type == kInvalid ? "-" : "???");
  }
  if (row[1].is_null()) {
    return types::format_type(type);
  }
  return cast_name({type, static_cast<std::int32_t>(row[1].as_int())});
}

// Part 0 is the whole statement.
Text index_definition(const Call& call, Oid oid, std::int64_t part, bool pretty) {
  const catalog::Relation relation = host_of(call).catalog_of_names().find_relation(oid);
  if (relation.index == nullptr) {
    return std::nullopt;
  }
  if (part == 0) {
    return definitions(call, pretty).index(relation);
  }
  const std::vector<catalog::IndexPart> parts = listed_parts(relation);
  return part > 0 && part <= std::ssize(parts)
             ? definitions(call, pretty).index_part(*relation.table, parts[part - 1])
             : "";
}

Text constraint_definition(const Call& call, Oid oid, bool pretty) {
  const auto constraint = find_constraint(host_of(call).catalog_of_names(), oid);
  return constraint ? Text(definitions(call, pretty).constraint(*constraint)) : std::nullopt;
}

Text view_definition(const Call& call, Oid oid) {
  const catalog::Table* view = host_of(call).catalog_of_names().find_table(oid);
  return view != nullptr && !view->view_sql.empty() ? Text(definitions(call, false).view(*view))
                                                    : std::nullopt;
}

Text comment_on(const Call& call, Oid oid, int column) {
  const std::string_view text = find_comment(host_of(call).catalog_of_names(), oid, column);
  return text.empty() ? std::nullopt : Text(text);
}

// Registers the function with and without a last argument that asks for the pretty form. `body`
// takes the Row, which has no NULL, and that argument's value.
template <typename Body>
void add_with_pretty(types::Registry& registry, std::string_view name,
                     std::vector<types::TypeId> params, Body /*body*/) {
  const types::Kernel kernel = types::row_kernel([](Row row) -> Text {
    const std::size_t last = row.size() - 1;
    return row.has_null() ? std::nullopt
                          : Text(Body{}(row, row.type(last).id == kBool && row[last].as_bool()));
  });
  registry.add(types::FunctionKind::kScalar, name, params, kText, kernel).stable();
  params.push_back(kBool);
  registry.add(types::FunctionKind::kScalar, name, params, kText, kernel).stable();
}

// Baton has no rules, extended statistics, or comments
// on databases and roles. So for these, no OID is such an object.
void add_absent_kinds(types::Registry& registry) {
  const auto nothing = [](Oid /*oid*/) { return Value::null(); };

  for (const char* name : {"pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns"}) {
    registry.function(name, {kOid}, kText, nothing).stable();
  }
  registry.function("shobj_description", {kOid, kName}, kText, nothing).stable();
}

}  // namespace

void add_definition_functions(types::Registry& registry) {
  registry.function("format_type", {kOid, kInt4}, kText, [](Row row) { return type_name(row); })
      .stable();
  add_with_pretty(registry, "pg_get_expr", {kNodeTree, kOid}, [](Row row, bool pretty) {
    const Text bound =
        marked_bound(row[0].as_bytes(), host_of(row.call).statement_catalog(), row.call.context);
    const catalog::Table* table = host_of(row.call).catalog_of_names().find_table(row[1].as_int());
    return bound ? bound : Text(definitions(row.call, pretty).expression(row[0].as_bytes(), table));
  });
  registry
      .function("pg_get_partition_constraintdef", {kOid}, kText,
                [](const Call& call, Oid oid) {
                  const catalog::Table* table = host_of(call).catalog_of_names().find_table(oid);
                  return table != nullptr
                             ? definitions(call, false).partition_constraint(*table, call.context)
                             : std::nullopt;
                })
      .stable();
  add_with_pretty(registry, "pg_get_constraintdef", {kOid}, [](Row row, bool pretty) {
    return constraint_definition(row.call, row[0].as_int(), pretty);
  });
  add_with_pretty(registry, "pg_get_viewdef", {kOid}, [](Row row, bool /*pretty*/) {
    return view_definition(row.call, row[0].as_int());
  });
  add_with_pretty(registry, "pg_get_viewdef", {kText}, [](Row row, bool /*pretty*/) {
    return view_definition(row.call, host_of(row.call).object_oid(kRegClass, row[0].as_bytes()));
  });
  registry
      .function("pg_get_indexdef", {kOid}, kText,
                [](const Call& call, Oid oid) { return index_definition(call, oid, 0, false); })
      .stable();
  registry
      .function("pg_get_indexdef", {kOid, kInt4, kBool}, kText,
                [](const Call& call, Oid oid, std::int64_t part, bool pretty) {
                  return index_definition(call, oid, part, pretty);
                })
      .stable();

  registry
      .function("col_description", {kOid, kInt4}, kText,
                [](const Call& call, Oid oid, int column) { return comment_on(call, oid, column); })
      .stable();
  // No two objects share an OID, so the name of the system table adds nothing.
  const auto comment = [](const Call& call, Oid oid) { return comment_on(call, oid, 0); };
  registry.function("obj_description", {kOid}, kText, comment).stable();
  registry.function("obj_description", {kOid, kName}, kText, comment).stable();
  add_absent_kinds(registry);
}

}  // namespace baton::sql::system
