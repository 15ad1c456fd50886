// Both JSON types are held as text: json as it was given, and jsonb in its canonical form, with
// sorted, distinct keys and numbers as numeric prints them. Operators that only read jsonb
// work on that text (stored.h). The others parse it into a tree.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "types/context.h"
#include "types/value.h"

namespace baton::types::json {

inline constexpr std::size_t kMaxDepth = 256;
// A tree takes many times the memory of its text.
inline constexpr std::size_t kMaxNodes = std::size_t{1} << 21;
// Throws 54001 or 54000 beyond those.
void check_limits(std::size_t depth, std::size_t nodes);

// As jsonb's type modifier, it lets canonical text in past those, as earlier releases stored it.
inline constexpr std::int32_t kUnlimited = 0;

// In the order that jsonb sorts them.
enum class Kind : std::uint8_t { kNull, kString, kNumber, kBoolean, kArray, kObject };

struct Node {
  bool is_scalar() const { return kind < Kind::kArray; }

  // These give null if there is none. The last of equal keys wins, and a negative index counts
  // from the end. A step of a path is a key for an object and an index for an array.
  Node* member(std::string_view name);
  Node* element(std::int64_t index);
  Node* step(std::string_view name_or_index);

  Kind kind = Kind::kNull;
  std::string_view source;  // Its part of the parsed text.
  std::string key;          // If it is a member of an object.
  std::string text;         // If it is a string.
  std::vector<Node> children;
};

// Throws 22P02 for bad syntax, 22P05 for a string that text cannot hold, and 54001 beyond
// kMaxDepth.
Node parse(std::string_view text);
// The same, but an array's elements go to `visit` one by one and are not kept, so kMaxNodes holds
// for each. Returns the document's kind.
Kind parse_elements(std::string_view text, absl::FunctionRef<void(Node&)> visit);
// Of a valid document, by its first character.
Kind kind_of(std::string_view text);
// Checks only the syntax, since functions can build json of any depth and size.
void validate(std::string_view text);

// Throws if parse() would refuse the result.
std::string canonical(const Node& node);
// The same as canonical(parse(text)), but only one element of an array is a tree at a time.
std::string canonical(std::string_view text);
// Whether it is as canonical() prints values, and no deeper than any release has stored them.
bool is_canonical(std::string_view text);
std::string pretty(const Node& node);
// Bytes that sort as jsonb values do.
std::string sort_key(std::string_view canonical_text);

inline bool needs_escape(char c) {
  return static_cast<std::uint8_t>(c) < ' ' || c == '"' || c == '\\';
}
void append_string(std::string_view text, std::string& out);
// What to_json() makes of a value.
void append_value(Value value, TypeId type, const Context& context, std::string& out);
// The same for the key of an object, which is always a string.
void append_key(Value value, TypeId type, const Context& context, std::string& out);

std::string_view kind_name(Kind kind);

// A step of a path as an index into an array, which may have spaces and a sign in front.
bool parse_index(std::string_view step, std::int64_t* index);

}  // namespace baton::types::json
