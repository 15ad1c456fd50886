// How a row stores a jsonb value. A short one is its canonical text, as all were before format 4.
// A longer array or object is:
//
//   a mark       one byte that no text starts with
//   a length     four bytes
//   the text
//   directories  its own, and then those of the long arrays and objects in it
//
// A directory says where each child starts, so one is found without reading the others:
//
//   a varint     the number of children times four, plus two if offsets take four bytes and not
//                two, plus one if there are links
//   tags         of an object only: a byte of each key's hash
//   offsets      from the start of this array or object, to each element or key
//   links        four bytes each: from this directory to the child's, or zero
//
// In memory the value is just its text, and the directory is its annex (value.h). So only
// json::Stored knows of it, and a copy that has lost it is still right.
#pragma once

#include <cstddef>
#include <string_view>

#include "types/value.h"

namespace baton::types::json {

// The result is the text, or lies in the arena.
std::string_view with_directory(std::string_view canonical_text, Arena& arena);
Value value_of_stored(std::string_view bytes);

class Directory {
 public:
  // Of an array or object that has one.
  explicit Directory(Value container);

  // Of a key as it stands between its quotes.
  static char tag_of(std::string_view key);

  std::size_t size() const { return size_; }
  std::string_view tags() const { return tags_; }
  // An element, or a key with its colon and value.
  std::string_view child(std::size_t index) const;
  // Null if that child has none.
  const char* directory_of(std::size_t index) const;

 private:
  std::size_t offset(std::size_t index) const;

  Value container_;
  std::size_t size_;
  std::size_t offset_bytes_;
  bool has_links_;
  std::string_view tags_;
};

}  // namespace baton::types::json
