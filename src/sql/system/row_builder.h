// Writes a system table's rows by column name:
//
//   rows.add({{"oid", schema.oid}, {"nspname", schema.name}});
//
// A boolean, integer, OID or "char" column that is left out is zero. Any other is NULL.
#pragma once

#include <concepts>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/virtual_table.h"
#include "types/array.h"
#include "types/type_oids.h"

namespace baton::sql::system {

struct Field {
  Field(std::string_view name, types::Value given) : column(name), value(given) {}
  Field(std::string_view name, std::string_view text) : Field(name, types::Value::of_bytes(text)) {}
  Field(std::string_view name, types::TypeId type) : Field(name, types::oid_of(type)) {}
  template <typename Number>
    requires std::integral<Number> || std::is_enum_v<Number>
  Field(std::string_view name, Number number)
      : Field(name, types::Value::of_int(static_cast<std::int64_t>(number))) {}

  std::string_view column;
  types::Value value;
};

class RowBuilder {
 public:
  RowBuilder(const catalog::VirtualContext& context, catalog::RowSink& sink);

  // Starts a row. The values' bytes are copied.
  RowBuilder& start(std::initializer_list<Field> fields);
  RowBuilder& set(std::initializer_list<Field> fields);
  void finish() { sink_.add(row_); }
  void add(std::initializer_list<Field> fields) { start(fields).finish(); }

  // NULL if the text or the list is empty.
  static types::Value text_or_null(std::string_view text);
  types::Value texts(std::span<const std::string> list);

  // An array with number_of(item) for each item. Vectors count from 0, and other arrays from 1.
  template <typename Items, typename NumberOf>
  types::Value numbers(types::TypeId element, std::int32_t lower, const Items& items,
                       NumberOf number_of) {
    std::vector<types::Value> values;
    values.reserve(items.size());
    for (const auto& item : items) {
      values.push_back(types::Value::of_int(number_of(item)));
    }
    return types::make_array(element, values, context_.arena, lower);
  }

 private:
  std::size_t position_of(std::string_view column);

  const catalog::VirtualContext& context_;
  catalog::RowSink& sink_;
  std::vector<types::Value> blank_;
  std::vector<types::Value> row_;
  // Of the columns that earlier rows set, in their order. Most rows set the same ones.
  std::vector<std::size_t> usual_positions_;
  std::size_t fields_set_ = 0;  // In this row.
};

}  // namespace baton::sql::system
