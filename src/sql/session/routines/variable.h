// A variable of a running function. One that holds a row has a cell for each field.
#pragma once

#include <absl/functional/function_ref.h>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "types/record.h"

namespace baton::sql::routines {

using types::Type;
using types::TypeId;
using types::Value;
using ShapePtr = std::shared_ptr<const types::RowShape>;

class Cell {
 public:
  Value get() const { return value_; }
  // The value may lie in this cell. Throws 53200, changing nothing, if there is no room for it.
  void set(Value value) {
    if (const std::size_t bytes = growth_for(value); bytes != 0) {
      make_room(bytes);
    }
    set_within_room(value);
  }
  // The same in steps, for cells that must change together.
  std::size_t growth_for(Value value) const {
    return value.has_bytes() && value.as_bytes().size() > bytes_.capacity()
               ? value.as_bytes().size()
               : 0;
  }
  static void make_room(std::size_t bytes);
  void set_within_room(Value value) {
    if (value.has_bytes()) {
      bytes_.assign(value.as_bytes());
      value = Value::of_bytes(bytes_);
    }
    value_ = value;
  }
  // Its bytes must last as long as the cell has it.
  void borrow(Value value) { value_ = value; }
  std::size_t kept_bytes() const { return sizeof(Cell) + bytes_.capacity(); }

 private:
  Value value_;
  std::string bytes_;
};

// What a declaration says.
struct VariableType {
  Type type;
  ShapePtr shape;                             // Of a row type.
  const catalog::Catalog* catalog = nullptr;  // Null unless it may hold rows.
};

VariableType variable_type(Type type, const catalog::Catalog& catalog);

// It must not move once it has a value. The contexts' arenas are for scratch.
//
// Invariant: the rows in it have the fields that their types have in catalog(). Reading it
// changes neither, so a change that is undone, or is only a step of a migration, takes nothing
// away.
class Variable {
 public:
  // Leaves it NULL.
  void declare(const VariableType& declared) {
    type_ = declared.type;
    held_row_type_ = TypeId::kInvalid;
    catalog_ = declared.catalog;
    whole_.borrow(Value::null());
    origin_ = catalog::kNoOid;
    carried_.reset();
    if (has_fields()) {
      declare_fields(declared.shape);
    }
  }
  // The same, for a catalog that may not last as long as the variable.
  void declare(Type type, const catalog::CatalogPtr& catalog);
  void copy_from(const Variable& other);
  bool keeps_a_catalog() const { return kept_catalog_ || carried_; }
  std::size_t kept_bytes() const {
    return std::transform_reduce(fields_.begin(), fields_.end(), whole_.kept_bytes(), std::plus(),
                                 std::mem_fn(&Cell::kept_bytes));
  }

  const Type& type() const { return type_; }
  // A record's is the row type of its value, if that has one.
  Type present_type() const { return held_row_type_ != TypeId::kInvalid ? held_row_type_ : type_; }
  bool has_fields() const { return types::is_record(type_.id); }
  const ShapePtr& shape() const { return shape_; }  // Null for a record that has had no row.
  bool is_null() const { return has_fields() ? is_null_row_ : whole_.get().is_null(); }

  const catalog::Catalog* catalog() const { return catalog_; }
  catalog::CatalogPtr catalog_or(const catalog::CatalogPtr& declared_in) const {
    return kept_catalog_.get() == catalog_ ? kept_catalog_ : declared_in;
  }
  // The relation whose columns its fields were read from, in their order. Maybe not all of them.
  catalog::Oid origin() const {
    const TypeId type = present_type().id;
    return types::is_row_type(type) ? types::object_of(type) : origin_;
  }
  bool goes_by(const catalog::CatalogPtr& catalog) const {
    return catalog_ == nullptr || catalog_ == catalog.get();
  }
  // Moves it to that catalog for good.
  void follow(const catalog::CatalogPtr& catalog, const types::Context& context) {
    if (!goes_by(catalog)) [[unlikely]] {
      carry_to(catalog, context);
    }
  }
  // `assign` sets the whole of a variable, from a statement with this catalog.
  template <typename Assign>
  void take(const catalog::CatalogPtr& catalog, const Assign& assign) {
    goes_by(catalog) ? assign(*this) : take_anew(catalog, assign);
    carried_.reset();
  }

  Value get(Arena& arena) const { return has_fields() ? get_row(arena) : whole_.get(); }
  Cell& scalar() { return whole_; }  // If it has no fields.
  Value field(std::size_t index) const { return fields_[index].get(); }
  // The whole or a field, for a statement with that catalog. It lasts until the next statement.
  Value read_in(const catalog::CatalogPtr& catalog, std::optional<std::size_t> field,
                types::Context context, Arena& arena);
  // Throws 55000 if it has no shape, and 42703 if it has no such field.
  std::size_t find_field(std::string_view variable_name, std::string_view name) const;

  void set(Value value, const Type& from, types::Context& context) {
    if (from == type_ && !has_fields()) [[likely]] {
      whole_.set(value);
    } else {
      convert_and_set(value, from, context);
    }
  }
  // For a value of its own type, as Cell::borrow().
  void borrow(Value value, types::Context& context) {
    has_fields() ? convert_and_set(value, type_, context) : whole_.borrow(value);
  }
  void borrow_field(std::size_t index, Value value);
  void set_field(std::size_t index, Value value, Type from, types::Context& context);
  // A row type takes as many values as it has fields, and NULL for those that are missing.
  void set_row(const ShapePtr& shape, std::span<const Value> values, types::Context& context,
               catalog::Oid origin = catalog::kNoOid);

 private:
  // What read_in() has worked out since the variable was set.
  struct Carried {
    catalog::CatalogPtr catalog;
    std::map<std::optional<std::size_t>, std::string> parts;
  };

  void declare_fields(const ShapePtr& shape);
  Value get_row(Arena& arena) const;
  void convert_and_set(Value value, Type from, types::Context& context);
  void take_shape(const ShapePtr& shape);
  void set_fields(const ShapePtr& shape, std::span<const Value> values, bool checks_domain,
                  types::Context& context, catalog::Oid origin = catalog::kNoOid);
  void carry_to(const catalog::CatalogPtr& catalog, types::Context context);
  void take_anew(const catalog::CatalogPtr& catalog, absl::FunctionRef<void(Variable&)> assign);

  Type type_;
  TypeId held_row_type_ = TypeId::kInvalid;
  catalog::Oid origin_ = catalog::kNoOid;
  const catalog::Catalog* catalog_ = nullptr;
  catalog::CatalogPtr kept_catalog_;
  Cell whole_;
  ShapePtr shape_;
  std::vector<Cell> fields_;
  bool is_null_row_ = true;
  std::shared_ptr<Carried> carried_;
};

// The shape and values of a record. `likely` is used if it is that shape. A record names only base
// types, so `likely` may have modifiers and domains only if the record is known to have its type.
ShapePtr split_record(Value record, const ShapePtr& likely, std::vector<Value>& values,
                      bool has_its_type = false);

}  // namespace baton::sql::routines
