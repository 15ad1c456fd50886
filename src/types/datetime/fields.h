// The first step in reading a date or time: cutting the text into fields, by PostgreSQL's rules
// (appendix B of its manual). Where it cuts decides which texts are dates at all.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string_view>

namespace baton::types {

struct DateField {
  enum class Kind {
    kNumber,  // Digits, maybe with a point.
    kClock,   // Digits and colons.
    kJoined,  // Parts joined by - / or . as in a date or a zone's name.
    kOffset,  // A sign, then digits.
    kWord,
  };
  Kind kind;
  std::string_view text;
};
using DateFields = absl::InlinedVector<DateField, 6>;

// The text is in lower case. Nothing if it has a character that belongs to no field.
std::optional<DateFields> split_date_fields(std::string_view text);

// From zero, for a name in full or in its usual short forms.
std::optional<int> find_month(std::string_view word);
bool is_weekday(std::string_view word);

}  // namespace baton::types
