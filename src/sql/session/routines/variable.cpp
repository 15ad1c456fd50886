#include "sql/session/routines/variable.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/system_columns.h"
#include "runtime/heap.h"
#include "sql/bind/routine_names.h"
#include "sql/session/routines/carry_over.h"

namespace baton::sql::routines {

void Cell::make_room(std::size_t bytes) {
  bytes >= runtime::heap::kLargeBytes ? runtime::heap::make_room(bytes)
                                      : runtime::heap::make_room();
}

VariableType variable_type(Type type, const catalog::Catalog& catalog) {
  if (!types::is_row_type(type.id)) {
    return {type, nullptr, may_hold_rows(type.id) ? &catalog : nullptr};
  }
  const catalog::Table* table = relation_of_type(type.id, catalog);
  if (table == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(type.id));
  }
  return {type, std::make_shared<const types::RowShape>(row_shape_of(*table)), &catalog};
}

void Variable::declare(Type type, const catalog::CatalogPtr& catalog) {
  // A row outlives its dropped table, and plans know an unchanged shape by its address.
  const catalog::Table* table = relation_of_type(type.id, *catalog);
  const bool keeps_shape = type == type_ && shape_ && types::is_row_type(type.id) &&
                           (table == nullptr || row_shape_of(*table) == *shape_);
  declare(keeps_shape ? VariableType{type, shape_, catalog.get()} : variable_type(type, *catalog));
  if (catalog_ != nullptr) {
    kept_catalog_ = catalog;
  }
}

void Variable::copy_from(const Variable& other) {
  *this = other;
  whole_.set(whole_.get());
  std::ranges::for_each(fields_, [](Cell& cell) { cell.set(cell.get()); });
}

Value Variable::read_in(const catalog::CatalogPtr& catalog, std::optional<std::size_t> field,
                        types::Context context, Arena& arena) {
  const Value value = field ? fields_[*field].get() : get(arena);
  const TypeId type = field ? (*shape_)[*field].type.id : present_type().id;
  if (value.is_null() || is_unchanged(type, *catalog_, *catalog)) {
    return value;
  }
  if (!carried_ || carried_->catalog != catalog) {
    carried_ = std::make_shared<Carried>(Carried{catalog});
  }
  auto part = carried_->parts.find(field);
  if (part == carried_->parts.end()) {
    Arena scratch;
    context.arena = &scratch;
    const Value carried = carry_over(value, type, *catalog_, *catalog, context);
    Cell::make_room(carried.as_bytes().size());
    part = carried_->parts.emplace(field, carried.as_bytes()).first;
  }
  return Value::of_bytes(part->second);
}

void Variable::carry_to(const catalog::CatalogPtr& catalog, types::Context context) {
  if (is_unchanged(type_.id, *catalog_, *catalog)) {
    catalog_ = (kept_catalog_ = catalog).get();
    return;
  }
  Arena scratch;
  context.arena = &scratch;
  const TypeId held =
      relation_of_type(held_row_type_, *catalog) != nullptr ? held_row_type_ : type_.id;
  const Value value = carry_over(get(scratch), held, *catalog_, *catalog, context);
  const ShapePtr shape = shape_;
  declare(type_, catalog);
  if (type_.id == TypeId::kRecord) {
    declare_fields(shape);
  }
  if (held != type_.id) {
    convert_and_set(value, held, context);
  } else if (std::vector<Value> values; has_fields() && !value.is_null()) {
    const ShapePtr found = split_record(value, shape_, values, true);
    set_fields(found, values, false, context);
  } else {
    whole_.set(value);
  }
}

void Variable::take_anew(const catalog::CatalogPtr& catalog,
                         absl::FunctionRef<void(Variable&)> assign) {
  Variable fresh;  // A failure leaves this one as it was.
  fresh.declare({type_, shape_});
  fresh.declare(type_, catalog);
  assign(fresh);
  declare(type_, catalog);
  if (has_fields()) {
    shape_ = fresh.shape_;
    held_row_type_ = fresh.held_row_type_;
    origin_ = fresh.origin_;
    fields_.swap(fresh.fields_);
    is_null_row_ = fresh.is_null_row_;
  } else {
    whole_.set(fresh.whole_.get());
  }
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
    if (catalog::is_system_column(name)) {
      throw unsupported("reading a system column from a record");
    }
    throw SqlError(sqlstate::kUndefinedColumn, R"(record "{}" has no field "{}")", variable_name,
                   name);
  }
  return found - shape_->begin();
}

void Variable::convert_and_set(Value value, Type from, types::Context& context) {
  if (!has_fields()) {
    whole_.set(types::convert_loosely(value, from, type_, context));
  } else if (value.is_null()) {
    types::convert_loosely(value, from, type_, context);  // Its domain may refuse NULL.
    declare({type_, type_.id == TypeId::kRecord ? nullptr : shape_, catalog_});
  } else if (type_.id == TypeId::kRecord && !types::is_record(from.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "cannot assign non-composite value to a record variable");
  } else {
    if (!types::is_record(from.id)) {
      value = types::convert_loosely(value, std::exchange(from, type_), type_, context);
    }
    const bool takes_type =
        type_.id == TypeId::kRecord && relation_of_type(from.id, *catalog_) != nullptr;
    const ShapePtr likely =
        takes_type && from.id != held_row_type_ ? variable_type(from.id, *catalog_).shape : shape_;
    std::vector<Value> values;
    const ShapePtr shape = split_record(
        value, likely, values, takes_type || (types::is_row_type(from.id) && from.id == type_.id));
    set_fields(shape, values, from.domain != type_.domain, context,
               types::is_row_type(from.id) ? types::object_of(from.id) : catalog::kNoOid);
    held_row_type_ = takes_type && shape == likely ? from.id : TypeId::kInvalid;
  }
}

void Variable::borrow_field(std::size_t index, Value value) {
  fields_[index].borrow(value);
  is_null_row_ = false;
}

void Variable::set_field(std::size_t index, Value value, Type from, types::Context& context) {
  value = types::convert_loosely(value, from, (*shape_)[index].type, context);
  if (type_.has_domain()) {
    std::vector<Value> values(fields_.size());
    std::ranges::transform(fields_, values.begin(), &Cell::get);
    values[index] = value;
    types::fit_domain(types::make_record(*shape_, values, *context.arena), type_, context);
  }
  fields_[index].set(value);
  carried_.reset();
  is_null_row_ = false;
}

void Variable::set_row(const ShapePtr& shape, std::span<const Value> values,
                       types::Context& context, catalog::Oid origin) {
  set_fields(shape, values, true, context, origin);
  origin_ = origin;
}

void Variable::set_fields(const ShapePtr& shape, std::span<const Value> values, bool checks_domain,
                          types::Context& context, catalog::Oid origin) {
  if (const std::optional<Value> record =
          shape && shape_ ? types::realigned(*shape, values, origin, type_.id, *shape_, context)
                          : std::nullopt) [[unlikely]] {
    std::vector<Value> moved;
    const ShapePtr found = split_record(*record, shape_, moved, true);
    return set_fields(found, moved, checks_domain, context, origin);
  }
  std::size_t growth = 0;
  const Cell fresh;
  for (std::size_t i = 0; i < values.size(); ++i) {
    growth += (i < fields_.size() ? fields_[i] : fresh).growth_for(values[i]);
  }
  Cell::make_room(growth);
  if (type_.id == TypeId::kRecord) {
    take_shape(shape);
    held_row_type_ = TypeId::kInvalid;
  }
  absl::InlinedVector<Value, 16> converted(fields_.size());  // A failure leaves the row as it was.
  for (std::size_t i = 0; i < converted.size(); ++i) {
    const Type& type = (*shape_)[i].type;
    if (i < values.size()) {
      converted[i] = shape == shape_
                         ? values[i]
                         : types::convert_loosely(values[i], (*shape)[i].type, type, context);
    } else if (type_.id != TypeId::kRecord && !values.empty()) {  // No row at all is no error.
      types::fit_domain(Value::null(), type, context);
    }
  }
  if (checks_domain && type_.has_domain()) {
    types::fit_domain(types::make_record(*shape_, converted, *context.arena), type_, context);
  }
  for (std::size_t i = 0; i < converted.size(); ++i) {
    fields_[i].set_within_room(converted[i]);
  }
  origin_ = catalog::kNoOid;
  is_null_row_ = false;
}

ShapePtr split_record(Value record, const ShapePtr& likely, std::vector<Value>& values,
                      bool has_its_type) {
  const std::vector<types::Field> fields = types::record_fields(record);
  values.resize(fields.size());
  std::ranges::transform(fields, values.begin(), &types::Field::value);
  const auto is_plain = [](const types::RowField& field) {
    return field.type == Type(field.type.id);
  };
  if (likely && types::has_shape(fields, *likely) &&
      (has_its_type || std::ranges::all_of(*likely, is_plain))) {
    return likely;
  }
  auto shape = std::make_shared<types::RowShape>();
  for (const types::Field& field : fields) {
    shape->push_back({std::string(field.name), field.type});
  }
  return shape;
}

}  // namespace baton::sql::routines
