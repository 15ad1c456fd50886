// Arrays, int2vector and oidvector, and records.
#include <algorithm>

#include "base/ids.h"
#include "runtime/pace.h"
#include "types/array.h"
#include "types/codecs/codecs.h"
#include "types/declared_binary.h"
#include "types/record.h"
#include "types/type_oids.h"

namespace baton::types::codecs {
namespace {

class ArrayParser {
 public:
  ArrayParser(std::string_view text, Type type, Context& context)
      : text_(text), rest_(text), element_(element_of(type.id), type.typmod), context_(context) {}

  Value parse() {
    const Dimensions declared = parse_bounds();
    if (!next_is('{')) {
      fail("Array value must start with \"{\" or dimension information.");
    }
    parse_list(0);
    if (!trim_spaces(rest_).empty()) {
      fail("Junk after closing right brace.");
    }
    if (!declared.empty()) {
      if (!std::ranges::equal(declared, array_.dimensions, {}, &Dimension::length,
                              &Dimension::length)) {
        fail("Specified array dimensions do not match array contents.");
      }
      array_.dimensions = declared;
    }
    array_.element_type = element_.id;
    return array_.pack_around(packed_, *context_.arena);
  }

 private:
  static constexpr std::int32_t kUnknownLength = -1;

  [[noreturn]] void fail(std::string detail) const {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "malformed array literal: \"{}\"", text_)
        .with_detail(std::move(detail));
  }
  [[noreturn]] void unexpected() const {
    fail(rest_.empty() ? "Unexpected end of input." : "Unexpected array element.");
  }
  [[noreturn]] void ragged() const {
    fail("Multidimensional arrays must have sub-arrays with matching dimensions.");
  }

  bool next_is(char c) {
    take_while(rest_, is_space);
    return take(rest_, c);
  }

  std::int64_t take_bound() {
    std::int32_t bound = 0;
    take(rest_, '+');
    if (!parse_whole(take_while(rest_, [](char c) { return is_digit(c) || c == '-'; }), &bound)) {
      fail("Missing array dimension value.");
    }
    return bound;
  }

  // "[0:2][1:3]="
  Dimensions parse_bounds() {
    Dimensions bounds;
    while (next_is('[')) {
      std::int64_t upper = take_bound();
      const std::int64_t lower = take(rest_, ':') ? std::exchange(upper, take_bound()) : 1;
      if (!take(rest_, ']')) {
        fail("Missing \"]\" after array dimensions.");
      }
      if (upper < lower) {
        throw SqlError(sqlstate::kArraySubscriptError,
                       "upper bound cannot be less than lower bound");
      }
      check_array_size(upper - lower + 1, bounds.size() + 1);
      bounds.push_back(
          {static_cast<std::int32_t>(upper - lower + 1), static_cast<std::int32_t>(lower)});
    }
    if (!bounds.empty() && !next_is('=')) {
      fail("Missing \"=\" after array dimensions.");
    }
    return bounds;
  }

  // After its opening brace.
  void parse_list(std::size_t depth) {
    check_array_size(count_, depth + 1);
    if (depth == array_.dimensions.size()) {
      if (count_ != 0) {
        ragged();
      }
      array_.dimensions.push_back({kUnknownLength});
    }
    std::int32_t length = 0;
    for (; !next_is('}'); ++length) {
      if (length > 0 && !take(rest_, ',')) {
        unexpected();
      }
      if (next_is('{')) {
        parse_list(depth + 1);
      } else if (depth + 1 != array_.dimensions.size()) {
        ragged();
      } else {
        pace_.step(16);
        pack_value(parse_element(), packed_);
        check_array_size(++count_);
        check_value_size(packed_.size());
      }
    }
    std::int32_t& expected = array_.dimensions[depth].length;
    if (expected != kUnknownLength && expected != length) {
      ragged();
    }
    expected = length;
  }

  // Valid until the next call.
  Value parse_element() {
    const bool quoted = take(rest_, '"');
    const std::string_view ends = quoted ? "\"" : ",{}\"";
    std::string& text = element_text_;
    text.clear();
    std::size_t kept = 0;  // All but the unescaped spaces at the end.
    bool literal = quoted;
    for (; !rest_.empty() && ends.find(rest_[0]) == std::string_view::npos;
         rest_.remove_prefix(1)) {
      const bool escaped = take(rest_, '\\');
      if (rest_.empty()) {
        unexpected();
      }
      text.push_back(rest_[0]);
      kept = quoted || escaped || !is_space(rest_[0]) ? text.size() : kept;
      literal |= escaped;
    }
    text.resize(kept);
    if (quoted ? !take(rest_, '"') : text.empty()) {
      unexpected();
    }
    if (!literal && equals_ignoring_case(text, "null")) {
      return Value::null();
    }
    return from_text(text, element_, context_);
  }

  std::string_view text_;
  std::string_view rest_;
  Type element_;
  Context& context_;
  Array array_;  // Without its elements.
  std::string packed_;
  std::size_t count_ = 0;
  std::string element_text_;
  runtime::Pace pace_;
};

// In quotes if it is empty or has a space or one of `specials`. An array puts a backslash before
// a quote or backslash, and a record doubles it.
void append_item(std::string_view text, bool in_array, std::string& out) {
  const std::string_view specials = in_array ? "{},\"\\ \t\n\r\v\f" : "(),\"\\ \t\n\r\v\f";
  if (!text.empty() && text.find_first_of(specials) == std::string_view::npos &&
      !(in_array && equals_ignoring_case(text, "null"))) {
    out.append(text);
    return;
  }
  check_value_size(out.size() + text.size());
  out.push_back('"');
  for (const char c : text) {
    if (c == '"' || c == '\\') {
      out.push_back(in_array ? '\\' : c);
    }
    out.push_back(c);
  }
  out.push_back('"');
}

void write_list(TypeId type, ByteReader& elements, std::span<const Dimension> dimensions,
                const Context& context, std::string& out, absl::FunctionRef<void()> after_each) {
  if (dimensions.empty()) {
    if (const Value element = unpack_value(elements); element.is_null()) {
      out += "NULL";
    } else {
      append_item(to_text(element, type, context), true, out);
    }
    return after_each();
  }
  for (std::int32_t i = 0; i < dimensions[0].length; ++i) {
    out.push_back(i == 0 ? '{' : ',');
    write_list(type, elements, dimensions.subspan(1), context, out, after_each);
  }
  out.push_back('}');
}

void write_array(Value value, const Context& context, std::string& out) {
  write_array_text(value, context, out, [] {});
}

Value read_binary_array(std::string_view bytes, Type type, Context& context) {
  BinaryInput in(bytes);
  const auto dimensions = in.read<std::int32_t>();
  const auto flags = in.read<std::uint32_t>();
  Array array{.element_type = type_with_oid(in.read<Oid>())};
  if (dimensions < 0 || flags > 1) {
    throw_invalid_binary("invalid array header");
  }
  if (raw(array.element_type) >= kFirstEnumOid && object_of(type.declared().id) != 0) {
    array.element_type = element_of(type.id);  // The data may come from another database.
  }
  if (array.element_type != element_of(type.id)) {
    throw SqlError(sqlstate::kDatatypeMismatch,
                   "binary data has array element type {} ({}) instead of expected {} ({})",
                   oid_of(array.element_type), format_type(array.element_type),
                   oid_of(element_of(type.id)), format_type(element_of(type.id)));
  }
  std::size_t count = dimensions == 0 ? 0 : 1;
  for (int i = 0; i < dimensions; ++i) {
    array.dimensions.push_back({in.read<std::int32_t>(), in.read<std::int32_t>()});
    count *= static_cast<std::uint32_t>(array.dimensions.back().length);
    check_array_size(count, dimensions);
  }
  while (array.elements.size() < count) {
    const auto size = in.read<std::int32_t>();
    array.elements.push_back(
        size == -1 ? Value::null()
                   : from_binary(in.bytes(size), {array.element_type, type.typmod}, context));
  }
  in.finish();
  return array.pack(*context.arena);
}

void write_binary_elements(Value value, std::optional<Type> declared, const Context& context,
                           std::string& out) {
  const Array array = Array::unpack(value);
  append_big_endian(static_cast<std::int32_t>(array.dimensions.size()), out);
  append_big_endian<std::int32_t>(std::ranges::any_of(array.elements, &Value::is_null), out);
  const Type type = declared.value_or(array.element_type);
  append_big_endian(oid_of(type.declared().id), out);
  for (const auto [length, lower] : array.dimensions) {
    append_big_endian(length, out);
    append_big_endian(lower, out);
  }
  const Writer write = codec_of(array.element_type).write_binary;
  for (const Value element : array.elements) {
    declared&& holds_rows(type.id) ? append_declared(element, type, context, out)
                                   : append_sized(element, write, context, out);
  }
}

void write_binary_array(Value value, const Context& context, std::string& out) {
  write_binary_elements(value, {}, context, out);
}

Value read_vector(std::string_view input, Type type, Context& context) {
  std::vector<Value> elements;
  for (const std::string_view word : split(input, ' ')) {
    if (!word.empty()) {
      elements.push_back(from_text(word, element_of(type.id), context));
    }
  }
  return make_array(element_of(type.id), elements, *context.arena, 0);
}

void write_vector(Value value, const Context& /*context*/, std::string& out) {
  const char* separator = "";
  for (const Value element : Array::unpack(value).elements) {
    append_int(element.as_int(), out += std::exchange(separator, " "));
  }
}

RowShape shape_to_read(Type type, const Context& context) {
  if (type.id == TypeId::kRecord) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "input of anonymous composite types is not implemented");
  }
  return find_row_shape(type.id, context);
}

// Up to the comma or parenthesis that ends it. Nothing for NULL.
std::optional<std::string> take_record_item(std::string_view& rest) {
  std::optional<std::string> item;
  for (bool quoted = false; !rest.empty() && (quoted || (rest[0] != ',' && rest[0] != ')'));
       rest.remove_prefix(1)) {
    item = std::move(item).value_or("");
    if (rest.size() > 1 && (rest[0] == '\\' || (quoted && rest.starts_with("\"\"")))) {
      rest.remove_prefix(1);
      *item += rest[0];
    } else if (rest[0] == '"') {
      quoted = !quoted;
    } else {
      *item += rest[0];
    }
  }
  return item;
}

Value read_record(std::string_view input, Type type, Context& context) {
  const RowShape shape = shape_to_read(type, context);
  std::string_view rest = trim_spaces(input);
  const auto require = [&](bool holds) {
    if (!holds) {
      throw SqlError(sqlstate::kInvalidTextRepresentation, "malformed record literal: \"{}\"",
                     input);
    }
  };
  require(rest.starts_with('('));
  rest.remove_prefix(1);
  constexpr std::size_t kMoreThanAnyRowHas = 2000;
  std::vector<Field> items;
  while (items.empty() ? !shape.empty()
                       : rest.starts_with(',') && items.size() < kMoreThanAnyRowHas) {
    rest.remove_prefix(items.empty() ? 0 : 1);
    const std::optional<std::string> item = take_record_item(rest);
    items.push_back(
        {"", TypeId::kUnknown, item ? Value::of_bytes(context.arena->copy(*item)) : Value()});
  }
  if (rest == ")") {
    realign(items, 0, type.id, shape, context);
  }
  std::vector<Value> values;
  for (const RowField& field : shape) {
    require(values.size() < items.size());
    const Field& item = items[values.size()];
    const bool is_text = item.type == TypeId::kUnknown && !item.value.is_null();
    values.push_back(
        fit_domain(is_text ? from_text(item.value.as_bytes(), field.type, context) : item.value,
                   field.type, context));
  }
  require(rest == ")" && values.size() == items.size());
  return make_record(shape, values, *context.arena);
}

Value read_binary_record(std::string_view bytes, Type type, Context& context) {
  const RowShape shape = shape_to_read(type, context);
  BinaryInput in(bytes);
  if (in.read<std::uint32_t>() != shape.size()) {
    throw SqlError(sqlstate::kDatatypeMismatch, "wrong number of columns, expected {}",
                   shape.size());
  }
  std::vector<Value> values;
  for (const RowField& field : shape) {
    if (const TypeId sent = type_with_oid(in.read<Oid>());
        sent != field.type.id && object_of(field.type.id) == 0 &&
        (!field.type.has_domain() || raw(sent) < kFirstEnumOid)) {
      throw SqlError(sqlstate::kDatatypeMismatch, "binary data has the wrong type for field \"{}\"",
                     field.name);
    }
    const auto length = in.read<std::int32_t>();
    values.push_back(
        fit_domain(length == -1 ? Value() : from_binary(in.bytes(length), field.type, context),
                   field.type, context));
  }
  in.finish();
  return make_record(shape, values, *context.arena);
}

void write_record(Value value, const Context& context, std::string& out) {
  const char* separator = "";
  out.push_back('(');
  for (const Field& field : record_fields(value)) {
    out += std::exchange(separator, ",");
    if (!field.value.is_null()) {
      append_item(to_text(field.value, field.type, context), false, out);
    }
  }
  out.push_back(')');
}

void write_binary_record(Value value, const Context& context, std::string& out) {
  const std::vector<Field> fields = record_fields(value);
  append_big_endian(static_cast<std::int32_t>(fields.size()), out);
  for (const Field& field : fields) {
    append_big_endian(oid_of(field.type), out);
    append_sized(field.value, codec_of(field.type).write_binary, context, out);
  }
}

}  // namespace

const Codec kArray = {[](std::string_view input, Type type, Context& context) {
                        return ArrayParser(input, type, context).parse();
                      },
                      write_array, read_binary_array, write_binary_array};
const Codec kVector = {read_vector, write_vector, read_binary_array, write_binary_array};
const Codec kRecord = {read_record, write_record, read_binary_record, write_binary_record};

}  // namespace baton::types::codecs

void baton::types::write_array_text(Value array, const Context& context, std::string& out,
                                    absl::FunctionRef<void()> drain) {
  ByteReader in(array.as_bytes());
  const Array shape = Array::unpack_shape(in);
  if (in.done()) {
    out += "{}";
    return;
  }
  if (std::ranges::any_of(shape.dimensions, [](Dimension d) { return d.lower != 1; })) {
    for (const auto [length, lower] : shape.dimensions) {
      out += fmt::format("[{}:{}]", lower, lower + length - 1);
    }
    out.push_back('=');
  }
  runtime::Pace pace;
  codecs::write_list(shape.element_type, in, shape.dimensions, context, out, [&] {
    pace.step(16);
    drain();
  });
}

namespace baton::types {

void append_declared(Value value, Type type, const Context& context, std::string& out) {
  if (value.is_null() || !holds_rows(type.declared().id)) {
    return append_sized(value, codec_of(type.id).write_binary, context, out);
  }
  std::string bytes;
  write_declared_binary(value, type, context, bytes);
  append_sized(Value::of_bytes(bytes), codecs::write_bytes, context, out);
}

void write_declared_binary(Value value, Type type, const Context& context, std::string& out) {
  if (is_array(type.id)) {
    return codecs::write_binary_elements(value, element_type_of(type), context, out);
  }
  const auto shape =
      is_row_type(type.id) ? context.host_as<EnumHost>().find_row_shape(type.id) : std::nullopt;
  const std::vector<Field> fields = shape ? record_fields(value) : std::vector<Field>();
  // A cursor's rows can be older than their type.
  if (!shape || !has_shape(fields, *shape)) {
    return codec_of(type.id).write_binary(value, context, out);
  }
  append_big_endian(static_cast<std::int32_t>(fields.size()), out);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    append_big_endian(oid_of((*shape)[i].type.declared().id), out);
    append_declared(fields[i].value, (*shape)[i].type, context, out);
  }
}

}  // namespace baton::types
