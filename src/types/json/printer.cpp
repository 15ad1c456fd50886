#include <algorithm>
#include <limits>

#include "types/array.h"
#include "types/io.h"
#include "types/json/json.h"
#include "types/numeric.h"
#include "types/scan.h"

namespace baton::types::json {
namespace {

// An object's members come shortest key first, and only the last of equal keys stays.
std::vector<const Node*> canonical_children(const Node& node) {
  std::vector<const Node*> children;
  children.reserve(node.children.size());
  for (const Node& child : node.children) {
    children.push_back(&child);
  }
  if (node.kind == Kind::kObject) {
    const auto key = [](const Node* child) {
      return std::pair(child->key.size(), std::string_view(child->key));
    };
    std::ranges::reverse(children);
    std::ranges::stable_sort(children, {}, key);
    children.erase(std::ranges::unique(children, {}, key).begin(), children.end());
  }
  return children;
}

void print(const Node& node, bool indented, std::size_t depth, Arena& arena, std::string& out) {
  const auto break_line = [&](std::size_t level) { out.append("\n").append(4 * level, ' '); };
  check_value_size(out.size());
  if (node.kind == Kind::kString) {
    append_string(node.text, out);
  } else if (node.kind == Kind::kNumber) {
    numeric::append_text(numeric::parse(node.source, arena), out);
  } else if (node.is_scalar()) {
    out += node.source;
  } else {
    const char* separator = "";
    out += node.kind == Kind::kObject ? '{' : '[';
    for (const Node* child : canonical_children(node)) {
      out += std::exchange(separator, indented ? "," : ", ");
      if (indented) {
        break_line(depth + 1);
      }
      if (node.kind == Kind::kObject) {
        append_string(child->key, out);
        out += ": ";
      }
      print(*child, indented, depth + 1, arena, out);
    }
    if (indented) {
      break_line(depth);
    }
    out += node.kind == Kind::kObject ? '}' : ']';
  }
}

std::string print(const Node& node, bool indented) {
  Arena arena;
  std::string out;
  print(node, indented, 0, arena, out);
  return out;
}

void measure(const Node& node, std::size_t depth, std::size_t& nodes) {
  check_limits(node.is_scalar() ? depth : depth + 1, ++nodes);
  for (const Node& child : node.children) {
    measure(child, depth + 1, nodes);
  }
}

void append_sort_key(const Node& node, Arena& arena, std::string& out) {
  out.push_back(static_cast<char>(node.kind));
  if (node.kind == Kind::kString) {
    out.append(node.text).push_back('\0');
  } else if (node.kind == Kind::kNumber) {
    numeric::append_key(numeric::parse(node.source, arena), out);
  } else if (node.is_scalar()) {
    out.push_back(node.source[0]);
  } else {
    append_big_endian(static_cast<std::uint32_t>(node.children.size()), out);
    for (const Node& child : node.children) {
      out.append(child.key).push_back('\0');
      append_sort_key(child, arena, out);
    }
  }
}

void append_array(TypeId type, std::span<const Value> elements,
                  std::span<const Dimension> dimensions, const Context& context, std::string& out) {
  const std::size_t stride = elements.empty() ? 0 : elements.size() / dimensions[0].length;
  out += '[';
  for (std::size_t at = 0; at < elements.size(); at += stride) {
    out += at == 0 ? "" : ",";
    if (dimensions.size() == 1) {
      append_value(elements[at], type, context, out);
    } else {
      append_array(type, elements.subspan(at, stride), dimensions.subspan(1), context, out);
    }
  }
  out += ']';
}

void append_record(Value record, const Context& context, std::string& out) {
  const char* separator = "";
  out += '{';
  for (const Field& field : record_fields(record)) {
    append_string(field.name, out += std::exchange(separator, ","));
    append_value(field.value, field.type, context, out += ':');
  }
  out += '}';
}

// JSON's dates are ISO in any DateStyle. Its timestamps have a T before the time, and minutes in
// the offset.
std::string scalar_text(Value value, TypeId type, const Context& context) {
  if (type == TypeId::kBool) {
    return value.as_bool() ? "true" : "false";
  }
  if (context.date_style.form != DateStyle::Form::kIso &&
      type_info(type).category == Category::kDateTime) {
    Context iso = context;
    iso.date_style = {};
    return scalar_text(value, type, iso);
  }
  std::string text = to_text(value, type, context);
  const std::size_t space = text.find(' ');
  if ((type == TypeId::kTimestamp || type == TypeId::kTimestampTz) && space != std::string::npos) {
    text[space] = 'T';
    const std::size_t sign = text.find_first_of("+-", space);
    if (sign != std::string::npos && text[sign + 3] != ':') {
      text.insert(sign + 3, ":00");
    }
  }
  return text;
}

}  // namespace

std::string canonical(const Node& node) {
  std::size_t nodes = 0;
  measure(node, 0, nodes);
  return print(node, false);
}

std::string canonical(std::string_view text) {
  if (kind_of(text) != Kind::kArray) {
    return canonical(parse(text));
  }
  std::string out = "[";
  std::size_t nodes = 1;
  parse_elements(text, [&](const Node& element) {
    measure(element, 1, nodes);
    out.append(out.size() > 1 ? ", " : "").append(print(element, false));
  });
  return std::move(out) + "]";
}

std::string pretty(const Node& node) { return print(node, true); }

std::string sort_key(std::string_view canonical_text) {
  Arena arena;
  std::string key;
  // PostgreSQL sorts a lone empty array before everything else.
  if (canonical_text != "[]") {
    append_sort_key(parse(canonical_text), arena, key);
  }
  return key;
}

void append_string(std::string_view text, std::string& out) {
  constexpr std::string_view kEscaped = "\"\\\b\f\n\r\t";
  constexpr std::string_view kLetters = "\"\\bfnrt";
  out += '"';
  for (const char c : text) {
    if (!needs_escape(c)) {
      out += c;
    } else if (const std::size_t at = kEscaped.find(c); at != std::string_view::npos) {
      out.append({'\\', kLetters[at]});
    } else {
      out += fmt::format("\\u{:04x}", static_cast<int>(c));
    }
  }
  out += '"';
}

void append_value(Value value, TypeId type, const Context& context, std::string& out) {
  check_value_size(out.size());
  if (value.is_null()) {
    out += "null";
  } else if (type == TypeId::kJson || type == TypeId::kJsonb) {
    out += value.as_bytes();
  } else if (is_record(type)) {
    append_record(value, context, out);
  } else if (is_array(type)) {
    const Array array = Array::unpack(value);
    append_array(array.element_type, array.elements, array.dimensions, context, out);
  } else {
    const std::string text = scalar_text(value, type, context);
    const bool number = type_info(type).category == Category::kNumeric && !is_object_id(type) &&
                        is_digit(text.back());
    if (number && text.size() >= std::numeric_limits<double>::max_exponent10) {
      validate(text);  // It may be too large to be read back.
    }
    if (number || type == TypeId::kBool) {
      out += text;
    } else {
      append_string(text, out);
    }
  }
}

void append_key(Value value, TypeId type, const Context& context, std::string& out) {
  if (value.is_null()) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the key of a JSON object must not be null");
  }
  if (type == TypeId::kJson || type == TypeId::kJsonb || is_record(type) || is_array(type)) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "key value must be scalar, not array, composite, or json");
  }
  append_string(scalar_text(value, type, context), out);
}

std::string_view kind_name(Kind kind) {
  constexpr std::string_view kNames[] = {"null", "string", "number", "boolean", "array", "object"};
  return kNames[static_cast<int>(kind)];
}

}  // namespace baton::types::json
