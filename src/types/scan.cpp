#include "types/scan.h"

#include <algorithm>

#include "runtime/pace.h"
#include "types/array.h"

namespace baton::types {

void throw_invalid_text(std::string_view type_name, std::string_view input) {
  throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type {}: \"{}\"",
                 type_name, input);
}

void throw_out_of_range(std::string_view type_name) {
  throw SqlError(sqlstate::kNumericValueOutOfRange, "{} out of range", type_name);
}

void throw_division_by_zero() { throw SqlError(sqlstate::kDivisionByZero, "division by zero"); }

void throw_invalid_binary(std::string_view what) {
  throw SqlError(sqlstate::kInvalidBinaryRepresentation, "{}", what);
}

std::string to_lower(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

std::string to_upper(std::string_view text) {
  return absl::AsciiStrToUpper({text.data(), text.size()});
}

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower);
}

std::size_t find_bytes(std::string_view text, std::string_view wanted) {
  constexpr std::size_t kShortBytes = 256;  // Below this, memmem costs more to start than it saves.
  if (text.size() < kShortBytes || wanted.empty()) {
    return text.find(wanted);
  }
  const void* found = memmem(text.data(), text.size(), wanted.data(), wanted.size());
  return found == nullptr ? std::string_view::npos : static_cast<const char*>(found) - text.data();
}

std::vector<std::string_view> split(std::string_view text, std::string_view separator) {
  std::vector<std::string_view> parts;
  runtime::Pace pace;
  for (std::size_t at = 0; !separator.empty() && (at = find_bytes(text, separator)) != text.npos;) {
    pace.step(4);
    parts.push_back(text.substr(0, at));
    check_array_size(parts.size());
    text.remove_prefix(at + separator.size());
  }
  parts.push_back(text);
  return parts;
}

void append_int(std::int64_t value, std::string& out) {
  append_short(out, [&](char* to) { return write_int(to, value); });
}

void append_hex(std::string_view bytes, std::string& out) {
  static constexpr std::string_view kDigits = "0123456789abcdef";
  std::size_t at = out.size();
  out.resize(at + 2 * bytes.size());
  for (const char byte : bytes) {
    out[at++] = kDigits[(byte >> 4) & 15];
    out[at++] = kDigits[byte & 15];
  }
}

}  // namespace baton::types
