// Reads a jsonb value where it lies. Its text is canonical, so there is nothing to check, and equal
// strings are spelled alike.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "types/json/json.h"

namespace baton::types::json {

class Stored {
 public:
  static constexpr std::size_t kSeparatorBytes = 2;  // ", " and ": ".

  explicit Stored(std::string_view canonical_text, const char* directory = nullptr)
      : source_(canonical_text), directory_(directory) {}
  explicit Stored(Value value) : Stored(value.as_bytes(), value.annex()) {}

  Value as_value() const { return Value::of_annotated(source_, directory_); }
  std::string_view source() const { return source_; }
  Kind kind() const;
  bool is_scalar() const { return kind() < Kind::kArray; }
  // Of a string. The result may point into the source.
  std::string_view text(Arena& arena) const;

  // As Node's.
  std::optional<Stored> member(std::string_view name) const;
  // Of an object, by the name as it stands between its quotes.
  std::optional<Stored> member_spelled(std::string_view name) const;
  std::optional<Stored> element(std::int64_t index) const;
  std::optional<Stored> step(std::string_view name_or_index) const;

  // Steps through an array's elements or an object's members. A scalar has none.
  class Children {
   public:
    explicit Children(Stored parent);

    bool advance();
    std::string_view key() const { return key_; }  // With its quotes and escapes.
    Stored value() const { return Stored(value_); }

   private:
    bool has_keys_;
    std::string_view rest_;
    std::string_view key_;
    std::string_view value_;
  };

 private:
  std::string_view source_;
  const char* directory_;  // As in directory.h, or null.
};

}  // namespace baton::types::json
