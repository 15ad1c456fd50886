#include "sql/system/row_builder.h"

#include "base/check.h"

namespace baton::sql::system {

using types::TypeId;
using types::Value;

RowBuilder::RowBuilder(const catalog::VirtualContext& context, catalog::RowSink& sink)
    : context_(context), sink_(sink) {
  for (const catalog::Column& column : context.table.columns) {
    const TypeId type = column.type.id;
    const bool zero = types::is_integer(type) || type == TypeId::kBool || type == TypeId::kOid ||
                      type == TypeId::kXid || type == TypeId::kRegProc || type == TypeId::kChar;
    blank_.push_back(zero ? Value::of_int(0) : Value::null());
  }
}

RowBuilder& RowBuilder::start(std::initializer_list<Field> fields) {
  row_ = blank_;
  fields_set_ = 0;
  return set(fields);
}

std::size_t RowBuilder::position_of(std::string_view column) {
  std::size_t& usual = fields_set_ < usual_positions_.size() ? usual_positions_[fields_set_]
                                                             : usual_positions_.emplace_back();
  ++fields_set_;
  if (context_.table.columns[usual].name != column) {
    const auto position = context_.table.find_column(column);
    CHECK(position.has_value(), "{} has no column {}", context_.table.name, column);
    usual = *position;
  }
  return usual;
}

RowBuilder& RowBuilder::set(std::initializer_list<Field> fields) {
  for (const Field& field : fields) {
    row_[position_of(field.column)] = field.value.copy_to(context_.arena);
  }
  return *this;
}

Value RowBuilder::text_or_null(std::string_view text) {
  return text.empty() ? Value::null() : Value::of_bytes(text);
}

Value RowBuilder::texts(std::span<const std::string> list) {
  std::vector<Value> values;
  values.reserve(list.size());
  for (const std::string& text : list) {
    values.push_back(Value::of_bytes(text));
  }
  return list.empty() ? Value::null() : types::make_array(TypeId::kText, values, context_.arena);
}

}  // namespace baton::sql::system
