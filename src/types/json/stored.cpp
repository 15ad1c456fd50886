#include "types/json/stored.h"

#include <algorithm>
#include <string>

#include "types/json/directory.h"
#include "types/json/key_search.h"
#include "types/scan.h"

namespace baton::types::json {
namespace {

// From just after a string's opening quote to just after its closing one.
const char* skip_string(const char* at, const char* end) {
  for (;;) {
    at = std::find_if(at, end, [](char c) { return c == '"' || c == '\\'; });
    if (end - at < 2 || *at == '"') {
      return std::min(at + 1, end);
    }
    at += 2;
  }
}

std::size_t value_bytes(std::string_view text) {
  if (text.starts_with('"')) {
    return skip_string(text.begin() + 1, text.end()) - text.begin();
  }
  const char* at = text.begin();
  for (int depth = 0; at != text.end() && (depth != 0 || *at != ',');) {
    const char c = *at++;
    if (c == '"') {
      at = skip_string(at, text.end());
    }
    depth += static_cast<int>(c == '[' || c == '{') - static_cast<int>(c == ']' || c == '}');
  }
  return at - text.begin();
}

std::string_view take_value(std::string_view& text) {
  const std::string_view value = text.substr(0, value_bytes(text));
  text.remove_prefix(std::min(text.size(), value.size() + Stored::kSeparatorBytes));
  return value;
}

std::string_view inside(std::string_view enclosed) {
  return enclosed.substr(1, enclosed.size() - 2);
}

}  // namespace

Kind Stored::kind() const {
  switch (source_.front()) {
    case '{':
      return Kind::kObject;
    case '[':
      return Kind::kArray;
    case '"':
      return Kind::kString;
    case 'n':
      return Kind::kNull;
    case 't':
    case 'f':
      return Kind::kBoolean;
    default:
      return Kind::kNumber;
  }
}

std::string_view Stored::text(Arena& arena) const {
  return source_.find('\\') == std::string_view::npos ? inside(source_)
                                                      : arena.copy(parse(source_).text);
}

std::optional<Stored> Stored::member(std::string_view name) const {
  if (kind() != Kind::kObject) {
    return std::nullopt;
  }
  std::string quoted;
  if (std::ranges::any_of(name, needs_escape)) {
    append_string(name, quoted);
    name = inside(quoted);
  }
  return member_spelled(name);
}

std::optional<Stored> Stored::member_spelled(std::string_view name) const {
  if (directory_ != nullptr) {
    const Directory directory(as_value());
    const char tag = Directory::tag_of(name);
    for (std::size_t at = 0; (at = directory.tags().find(tag, at)) != std::string_view::npos;
         ++at) {
      if (const std::string_view member = directory.child(at).substr(1);
          member.size() > name.size() && member.starts_with(name) && member[name.size()] == '"') {
        return Stored(member.substr(name.size() + 1 + kSeparatorBytes), directory.directory_of(at));
      }
    }
    return std::nullopt;
  }
  if (const std::optional<std::size_t> start = search_for_key(source_, name)) {
    std::string_view rest = source_.substr(0, source_.size() - 1);
    rest.remove_prefix(std::min(*start, rest.size()));
    return rest.empty() ? std::nullopt : std::optional(Stored(take_value(rest)));
  }
  for (Children children(*this); children.advance();) {
    if (inside(children.key()) == name) {
      return children.value();
    }
  }
  return std::nullopt;
}

std::optional<Stored> Stored::element(std::int64_t index) const {
  if (kind() != Kind::kArray) {
    return std::nullopt;
  }
  const bool counts_from_end = index < 0;
  if (directory_ != nullptr) {
    const Directory directory(as_value());
    const std::size_t at = index + (counts_from_end ? directory.size() : 0);
    return at < directory.size()
               ? std::optional(Stored(directory.child(at), directory.directory_of(at)))
               : std::nullopt;
  }
  for (Children children(*this); counts_from_end && children.advance();) {
    ++index;
  }
  for (Children children(*this); index >= 0 && children.advance(); --index) {
    if (index == 0) {
      return children.value();
    }
  }
  return std::nullopt;
}

std::optional<Stored> Stored::step(std::string_view name_or_index) const {
  std::int64_t index = 0;
  return kind() == Kind::kArray && parse_index(name_or_index, &index) ? element(index)
                                                                      : member(name_or_index);
}

Stored::Children::Children(Stored parent)
    : has_keys_(parent.kind() == Kind::kObject),
      rest_(parent.is_scalar() ? "" : inside(parent.source())) {}

bool Stored::Children::advance() {
  if (rest_.empty()) {
    return false;
  }
  if (has_keys_) {
    key_ = take_value(rest_);
  }
  value_ = take_value(rest_);
  return true;
}

}  // namespace baton::types::json
