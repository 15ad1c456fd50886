#include "sql/session/routines/carry_over.h"

#include "catalog/session.h"
#include "sql/bind/routine_names.h"
#include "sql/session/environment.h"

namespace baton::sql::routines {
namespace {

using catalog::ColumnPosition;

bool is_own_change(const catalog::Table& from, const catalog::Table& to,
                   const types::Context& context) {
  return context.host_as<Environment>().block.own_changes.explain(from, to);
}

bool has_column_again(const catalog::Table& table, ColumnPosition position,
                      const types::Context& context) {
  const catalog::CatalogPtr now = context.host_as<Environment>().catalogs.newest_catalog();
  const catalog::Table* present = now->find_table(table.oid);
  return present != nullptr && position < present->columns.size() &&
         !present->columns[position].dropped;
}

CarriedRows& notes(const types::Context& context) {
  return context.host_as<Environment>().block.carried_rows;
}

void note(CarriedRows::Names& names, std::string_view name) {
  if (!names.contains(name)) {
    names.emplace(name);
  }
}

types::Value missing_value_of(const catalog::Column& column, Arena& arena) {
  if (!column.missing_value) {
    return {};
  }
  ByteReader in(*column.missing_value);
  return types::unpack_value(in).copy_to(arena);
}

types::Field added_field(const catalog::Table& table, ColumnPosition position,
                         types::Context& context) {
  const catalog::Column& column = table.columns[position];
  return {context.arena->copy(column.name), column.type.id,
          missing_value_of(column, *context.arena)};
}

types::Field kept_field(const types::Field& field, ColumnPosition source, ColumnPosition position,
                        const catalog::Table& from, const catalog::Table& to,
                        types::Context& context) {
  const types::Type was = from.columns[source].type;
  const types::Type now = to.columns[position].type;
  types::Field kept{context.arena->copy(to.columns[position].name), now.id};
  if (field.value.is_null()) {
    return kept;
  }
  if (!types::can_cast(was.id, now.id, types::CastContext::kAssignment)) {
    throw is_own_change(from, to, context) ? types::outdated_record()
                                           : catalog::outdated_shape(to.name);
  }
  kept.value =
      types::convert_loosely(field.value, field.type == was.id ? was : field.type, now, context);
  if (to.revision < from.revision &&  // The older type may round it.
      !types::convert_loosely(kept.value, now, was, context).identical(field.value)) {
    throw catalog::outdated_shape(to.name);
  }
  return kept;
}

}  // namespace

void require_none_cut(const catalog::Table& table, std::size_t position,
                      const types::Context& context) {
  const auto& cut = notes(context).cut_columns;
  for (; position < table.columns.size(); ++position) {
    if (!table.columns[position].dropped && cut.contains({table.oid, position})) {
      throw catalog::outdated_shape(table.name);
    }
  }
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
  require_none_cut(to, from.columns.size(), context);
  std::vector<types::Field> carried;
  for (const ColumnPosition position : to.live_columns()) {
    const bool is_added = position >= from.columns.size();
    if (!is_added && from.columns[position].dropped) {
      // An older statement that asks for a column which this session has replaced gets the new one.
      const std::optional<ColumnPosition> heir = from.find_column(to.columns[position].name);
      if (!heir || !is_own_change(from, to, context) || has_column_again(to, position, context)) {
        throw catalog::outdated_shape(to.name);
      }
      carried.push_back(kept_field(field_of(*heir), *heir, position, from, to, context));
      continue;
    }
    carried.push_back(is_added
                          ? added_field(to, position, context)
                          : kept_field(field_of(position), position, position, from, to, context));
    if (!is_added && live[carried.size() - 1] != position && !is_own_change(from, to, context)) {
      note(notes(context).moved_fields, carried.back().name);
    }
    if (const std::optional<ColumnPosition> named = from.find_column(carried.back().name);
        named && named != position && !field_of(*named).value.identical(carried.back().value) &&
        !is_own_change(from, to, context)) {
      throw catalog::outdated_shape(to.name);
    }
  }
  for (const ColumnPosition position : live) {
    if (position >= to.columns.size() && !field_of(position).value.identical(missing_value_of(
                                             from.columns[position], *context.arena))) {
      notes(context).cut_columns.emplace(to.oid, position);
    }
  }
  return carried;
}

void fit_width(std::vector<types::Field>& fields, const catalog::Table& to,
               types::Context& context) {
  const std::vector<ColumnPosition> live = to.live_columns();
  fields.resize(std::min(fields.size(), live.size()));
  while (fields.size() < live.size()) {
    fields.push_back(added_field(to, live[fields.size()], context));
  }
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
  if (&from == &to || value.is_null() || is_unchanged(type, from, to)) {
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
    if (type == types::TypeId::kRecord) {
      note(notes(context).loose_fields, field.name);
    }
  }
  const catalog::Table* was = relation_of_type(type, from);
  const catalog::Table* now = relation_of_type(type, to);
  if (was != nullptr && now != nullptr && was != now) {
    fields = follow_columns(fields, *was, *now, context);
  }
  return types::make_record(fields, *context.arena);
}

}  // namespace baton::sql::routines
