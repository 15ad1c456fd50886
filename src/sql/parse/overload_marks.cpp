#include "sql/parse/overload_marks.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace baton::sql {
namespace {

constexpr std::string_view kMarkStart = "/*overload(";
constexpr std::string_view kMarkEnd = ")*/";

bool may_be_in_key(char c) {
  return absl::ascii_isalnum(c) || std::string_view("_.,[] %").find(c) != std::string_view::npos;
}

}  // namespace

std::string overload_key(std::string_view types) {
  std::string key;
  for (const char c : types) {
    key += may_be_in_key(c) && c != '%' ? std::string(1, c)
                                        : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return key.empty() ? " " : key;
}

std::string overload_mark(std::string_view key) {
  return key.empty() ? "" : fmt::format("{}{}{}", kMarkStart, key, kMarkEnd);
}

std::string_view key_of_mark_ending(std::string_view text) {
  if (!text.ends_with(kMarkEnd)) {
    return {};
  }
  text.remove_suffix(kMarkEnd.size());
  std::size_t start = text.size();
  while (start > 0 && may_be_in_key(text[start - 1])) {
    --start;
  }
  return text.substr(0, start).ends_with(kMarkStart) ? text.substr(start) : std::string_view();
}

}  // namespace baton::sql
