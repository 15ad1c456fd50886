// Types as SQL text, with their modifiers.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "types/datetime/interval.h"
#include "types/type.h"

namespace baton::types {
namespace {

using enum TypeId;

constexpr std::int32_t kMaxDeclaredLength = 10485760;
constexpr std::int32_t kMaxFractionDigits = 6;

[[noreturn]] void throw_bad_modifier(std::string_view message = "invalid type modifier") {
  throw SqlError(sqlstate::kInvalidParameterValue, "{}", message);
}

std::int32_t length_typmod(std::string_view name, std::span<const std::int32_t> modifiers) {
  if (modifiers.size() != 1) {
    throw_bad_modifier();
  }
  if (modifiers[0] < 1) {
    throw_bad_modifier(fmt::format("length for type {} must be at least 1", name));
  }
  if (modifiers[0] > kMaxDeclaredLength) {
    throw_bad_modifier(
        fmt::format("length for type {} cannot exceed {}", name, kMaxDeclaredLength));
  }
  return modifiers[0] + 4;
}

std::int32_t numeric_typmod(std::span<const std::int32_t> modifiers) {
  if (modifiers.size() > 2) {
    throw_bad_modifier("invalid NUMERIC type modifier");
  }
  const std::int32_t precision = modifiers[0];
  const std::int32_t scale = modifiers.size() == 2 ? modifiers[1] : 0;
  if (precision < 1 || precision > 1000) {
    throw_bad_modifier(fmt::format("NUMERIC precision {} must be between 1 and 1000", precision));
  }
  if (scale < -1000 || scale > 1000) {
    throw_bad_modifier(fmt::format("NUMERIC scale {} must be between -1000 and 1000", scale));
  }
  return ((precision << 16) | (scale & 0x7FF)) + 4;
}

std::int32_t fraction_digits(std::span<const std::int32_t> modifiers) {
  if (modifiers.size() != 1 || modifiers[0] < 0) {
    throw_bad_modifier();
  }
  return std::min(modifiers[0], kMaxFractionDigits);
}

std::int32_t interval_typmod(std::span<const std::int32_t> modifiers) {
  const std::int32_t fields = modifiers[0];
  if (fields != interval_field::kAll && interval_fields_text(fields).empty()) {
    throw_bad_modifier("invalid INTERVAL type modifier");
  }
  if (modifiers.size() == 1) {
    return fields == interval_field::kAll ? -1 : (fields << 16) | kIntervalFullPrecision;
  }
  return (fields << 16) | fraction_digits(modifiers.subspan(1));
}

std::string format_interval_type(std::int32_t typmod) {
  std::string text = "interval";
  if (const auto fields = interval_fields_text(typmod >> 16); !fields.empty()) {
    text.append(" ").append(fields);
  }
  if ((typmod & 0xFFFF) != kIntervalFullPrecision) {
    text += fmt::format("({})", typmod & 0xFFFF);
  }
  return text;
}

std::optional<TypeId> find_by_sql_name(std::string_view name) {
  static constexpr std::pair<std::string_view, TypeId> kAliases[] = {
      {"int", kInt4},    {"float", kFloat8}, {"decimal", kNumeric},
      {"dec", kNumeric}, {"char", kBpchar},  {"char varying", kVarchar}};
  for (const auto& [alias, id] : kAliases) {
    if (alias == name) {
      return id;
    }
  }
  std::string_view bare = name.substr(name.starts_with("pg_catalog.") ? name.find('.') + 1 : 0);
  if (bare.size() > 2 && bare.front() == '"' && bare.back() == '"') {
    bare = bare.substr(1, bare.size() - 2);
  }
  for (const TypeInfo& info : all_types()) {
    if (info.name == bare || (!name.empty() && info.sql_name == name)) {
      return info.id;
    }
  }
  return std::nullopt;
}

// Cuts "(10, 2)" out of `text`.
std::optional<std::vector<std::int32_t>> take_modifiers(std::string& text) {
  std::vector<std::int32_t> modifiers;
  const auto open = text.find('(');
  if (open == std::string::npos) {
    return modifiers;
  }
  const auto close = text.find(')', open);
  if (close == std::string::npos) {
    return std::nullopt;
  }
  for (const auto part : split(std::string_view(text).substr(open + 1, close - open - 1), ',')) {
    if (!parse_whole(trim_spaces(part), &modifiers.emplace_back())) {
      return std::nullopt;
    }
  }
  text.replace(open, close - open + 1, " ");
  return modifiers;
}

}  // namespace

Type with_modifiers(TypeId id, std::span<const std::int32_t> modifiers) {
  if (modifiers.empty()) {
    return id;
  }
  switch (is_array(id) ? element_of(id) : id) {
    case kBpchar:
      return {id, length_typmod("char", modifiers)};
    case kVarchar:
      return {id, length_typmod("varchar", modifiers)};
    case kBit:
    case kVarbit:
      return {id, length_typmod("bit", modifiers) - 4};
    case kNumeric:
      return {id, numeric_typmod(modifiers)};
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return {id, fraction_digits(modifiers)};
    case kInterval:
      return {id, interval_typmod(modifiers)};
    default:
      throw SqlError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                     type_info(id).name);
  }
}

std::string format_type(Type type) {
  if (object_of(type.id) != 0) {
    return fmt::format("\"{}{}\"{}", holds_rows(type.id) ? kRowNamePrefix : kEnumNamePrefix,
                       object_of(type.id), is_array(type.id) ? "[]" : "");
  }
  const TypeInfo* info = find_type(type.id);
  if (info == nullptr) {
    return type.id == kInvalid ? "-" : "???";
  }
  std::string name(info->sql_name);
  if (name.empty()) {
    return format_type({info->element, type.typmod}) + "[]";
  }
  if (type.typmod < 0) {
    return name;
  }
  switch (type.id) {
    case kBpchar:
    case kVarchar:
      return fmt::format("{}({})", name, type.typmod - 4);
    case kBit:
    case kVarbit:
      return fmt::format("{}({})", name, type.typmod);
    case kNumeric: {
      const NumericLimits limits = numeric_limits_of(type.typmod);
      return fmt::format("numeric({},{})", limits.precision, limits.scale);
    }
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return name.insert(name.find(' '), fmt::format("({})", type.typmod));
    case kInterval:
      return format_interval_type(type.typmod);
    default:
      return name;
  }
}

std::optional<Type> parse_type_name(std::string_view text) {
  std::string name = to_lower(trim_spaces(text));
  bool array = false;
  for (; name.ends_with("[]"); name.resize(name.size() - 2)) {
    array = true;
  }
  auto modifiers = take_modifiers(name);
  absl::RemoveExtraAsciiWhitespace(&name);
  const auto id = find_by_sql_name(name);
  if (!modifiers || !id) {
    return std::nullopt;
  }
  if (id == kInterval && !modifiers->empty()) {
    modifiers->insert(modifiers->begin(), interval_field::kAll);
  }
  return with_modifiers(array ? array_of(*id) : *id, *modifiers);
}

}  // namespace baton::types
