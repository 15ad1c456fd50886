#include "sql/session/routines/variable.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/heap.h"

namespace baton::sql::routines {

void Cell::make_room(std::size_t bytes) {
  bytes >= runtime::heap::kLargeBytes ? runtime::heap::make_room(bytes)
                                      : runtime::heap::make_room();
}

void Variable::declare_fields(const ShapePtr& shape) {
  take_shape(shape);
  std::ranges::for_each(fields_, [](Cell& cell) { cell.borrow(Value::null()); });
  is_null_row_ = true;
}

// The caller gives every field a new value, since cells may have moved.
void Variable::take_shape(const ShapePtr& shape) {
  if (shape_ != shape) {
    shape_ = shape;
    fields_.resize(shape ? shape->size() : 0);
  }
}

Value Variable::get_row(Arena& arena) const {
  if (is_null_row_) {
    return Value::null();
  }
  absl::InlinedVector<Value, 16> values(fields_.size());
  std::ranges::transform(fields_, values.begin(), &Cell::get);
  return types::make_record(*shape_, values, arena);
}

std::size_t Variable::find_field(std::string_view variable_name, std::string_view name) const {
  if (!shape_) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet",
                   variable_name)
        .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.");
  }
  const auto found = std::ranges::find(*shape_, name, &types::RowField::name);
  if (found == shape_->end()) {
    throw SqlError(sqlstate::kUndefinedColumn, R"(record "{}" has no field "{}")", variable_name,
                   name);
  }
  return found - shape_->begin();
}

void Variable::convert_and_set(Value value, Type from, types::Context& context) {
  if (!has_fields()) {
    whole_.set(types::convert_loosely(value, from, type_, context));
  } else if (value.is_null()) {
    declare({type_, type_.id == TypeId::kRecord ? nullptr : shape_});
  } else if (type_.id == TypeId::kRecord && !types::is_record(from.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot assign non-composite value to a record variable");
  } else {
    value = types::is_record(from.id) ? value : types::convert_loosely(value, from, type_, context);
    std::vector<Value> values;
    const ShapePtr shape = split_record(value, shape_, values);
    set_row(shape, values, context);
  }
}

void Variable::borrow_field(std::size_t index, Value value) {
  fields_[index].borrow(value);
  is_null_row_ = false;
}

void Variable::set_field(std::size_t index, Value value, Type from, types::Context& context) {
  fields_[index].set(types::convert_loosely(value, from, (*shape_)[index].type, context));
  is_null_row_ = false;
}

void Variable::set_row(const ShapePtr& shape, std::span<const Value> values,
                       types::Context& context) {
  std::size_t growth = 0;
  const Cell fresh;
  for (std::size_t i = 0; i < values.size(); ++i) {
    growth += (i < fields_.size() ? fields_[i] : fresh).growth_for(values[i]);
  }
  Cell::make_room(growth);
  if (type_.id == TypeId::kRecord) {
    take_shape(shape);
  }
  absl::InlinedVector<Value, 16> converted(fields_.size());  // A failure leaves the row as it was.
  for (std::size_t i = 0; i < std::min(converted.size(), values.size()); ++i) {
    converted[i] = shape == shape_ ? values[i]
                                   : types::convert_loosely(values[i], (*shape)[i].type,
                                                            (*shape_)[i].type, context);
  }
  for (std::size_t i = 0; i < converted.size(); ++i) {
    fields_[i].set_within_room(converted[i]);
  }
  is_null_row_ = false;
}

ShapePtr split_record(Value record, const ShapePtr& likely, std::vector<Value>& values) {
  const std::vector<types::Field> fields = types::record_fields(record);
  values.resize(fields.size());
  std::ranges::transform(fields, values.begin(), &types::Field::value);
  const auto is_same = [](const types::RowField& known, const types::Field& field) {
    return known.name == field.name && known.type == Type(field.type);
  };
  if (likely && std::ranges::equal(*likely, fields, is_same)) {
    return likely;
  }
  auto shape = std::make_shared<types::RowShape>();
  for (const types::Field& field : fields) {
    shape->push_back({std::string(field.name), field.type});
  }
  return shape;
}

}  // namespace baton::sql::routines
