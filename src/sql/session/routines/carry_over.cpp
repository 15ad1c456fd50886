#include "sql/session/routines/carry_over.h"

#include "catalog/session.h"
#include "sql/bind/routine_names.h"
#include "sql/session/routines/interpreter.h"

namespace baton::sql::routines {
namespace {

using catalog::ColumnPosition;

// The column of `from` that has the value for this one of `to`: itself, or one whose name it took.
std::optional<ColumnPosition> source_of(ColumnPosition position, const catalog::Table& from,
                                        const catalog::Table& to,
                                        absl::FunctionRef<types::Value(ColumnPosition)> value_of,
                                        bool is_own) {
  const auto is_in_both = [&](ColumnPosition each) {
    return from.oid == to.oid && each < std::min(from.columns.size(), to.columns.size()) &&
           !from.columns[each].dropped && !to.columns[each].dropped;
  };
  const auto itself = is_in_both(position) ? std::optional(position) : std::nullopt;
  const std::optional<ColumnPosition> named = from.find_column(to.columns[position].name);
  if (!named || (is_in_both(*named) && (itself || is_own))) {
    return itself;
  }
  if (itself && !value_of(position).is_null()) {
    // It may be the converted value, or only a default that has been filled in since.
    if (!is_own && !value_of(position).identical(value_of(*named))) {
      throw catalog::outdated_shape(to.name);
    }
    return itself;
  }
  const bool fits = types::can_cast(from.columns[*named].type.id, to.columns[position].type.id,
                                    types::CastContext::kAssignment);
  return fits || !is_own ? named : itself;
}

}  // namespace

bool is_own_change(const catalog::Table& table, const types::Context& context) {
  const Interpreter* body = context.host_as<Environment>().running_body;
  return body != nullptr && body->altered_tables().contains(table.name);
}

std::vector<types::Field> follow_columns(std::span<const types::Field> fields,
                                         const catalog::Table& from, const catalog::Table& to,
                                         types::Context& context) {
  const std::vector<ColumnPosition> live = from.live_columns();
  if (live.size() != fields.size()) {
    throw types::outdated_record();
  }
  const auto field_of = [&](ColumnPosition each) -> const types::Field& {
    return fields[std::ranges::lower_bound(live, each) - live.begin()];
  };
  const auto value_of = [&](ColumnPosition each) { return field_of(each).value; };
  const bool is_own = is_own_change(to, context);
  std::vector<types::Field> carried;
  for (const ColumnPosition position : to.live_columns()) {
    const catalog::Column& column = to.columns[position];
    types::Value value;
    if (const std::optional<ColumnPosition> source =
            source_of(position, from, to, value_of, is_own)) {
      const types::Field& field = field_of(*source);
      const types::Type declared = from.columns[*source].type;
      if (!field.value.is_null()) {
        if (!types::can_cast(declared.id, column.type.id, types::CastContext::kAssignment)) {
          throw types::outdated_record();
        }
        value = types::convert_loosely(
            field.value, field.type == declared.id ? declared : field.type, column.type, context);
      }
    } else if (from.oid != to.oid || position < from.columns.size()) {
      throw catalog::outdated_shape(to.name);
    } else if (column.missing_value) {
      ByteReader in(*column.missing_value);
      value = types::unpack_value(in).copy_to(*context.arena);
    }
    carried.push_back({context.arena->copy(column.name), column.type.id, value});
  }
  return carried;
}

bool may_hold_rows(types::TypeId type) {
  static const types::TypeId records = types::array_of(types::TypeId::kRecord);
  return types::holds_rows(type) || type == types::TypeId::kRecord || type == records;
}

bool is_unchanged(types::TypeId type, const catalog::Catalog& from, const catalog::Catalog& to) {
  if (!types::holds_rows(type)) {
    return !may_hold_rows(type);
  }
  const catalog::Table* table = relation_of_type(type, from);
  return table != nullptr && table == relation_of_type(type, to) &&
         std::ranges::all_of(table->columns, [&](const catalog::Column& column) {
           return column.dropped || is_unchanged(column.type.id, from, to);
         });
}

types::Value carry_over(types::Value value, types::TypeId type, const catalog::Catalog& from,
                        const catalog::Catalog& to, types::Context& context) {
  if (&from == &to || value.is_null() || !may_hold_rows(type)) {
    return value;
  }
  if (types::is_array(type)) {
    types::Array array = types::Array::unpack(value);
    for (types::Value& element : array.elements) {
      element = carry_over(element, array.element_type, from, to, context);
    }
    return array.pack(*context.arena);
  }
  std::vector<types::Field> fields = types::record_fields(value);
  for (types::Field& field : fields) {
    field.value = carry_over(field.value, field.type, from, to, context);
  }
  const catalog::Table* was = relation_of_type(type, from);
  const catalog::Table* now = relation_of_type(type, to);
  if (was != nullptr && now != nullptr && was != now) {
    fields = follow_columns(fields, *was, *now, context);
  }
  return types::make_record(fields, *context.arena);
}

}  // namespace baton::sql::routines
