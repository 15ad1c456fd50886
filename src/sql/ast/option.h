#pragma once

#include <optional>
#include <string>
#include <vector>

namespace baton::sql::ast {

// One `name [value]` of an option list, as in COPY, EXPLAIN, VACUUM or WITH (...). The parser does
// not judge these: whoever runs the statement refuses the names that it does not know.
struct Option {
  std::string name;                  // In lower case, unless it was quoted.
  std::optional<std::string> value;  // Numbers and booleans as text; "*" for a star.
  std::vector<std::string> list;     // For `name (a, b)`.
  int offset = -1;

  // True without a value. Throws 42601 unless the value is true, false, on, off, 1 or 0.
  bool as_boolean() const;
};

using Options = std::vector<Option>;

}  // namespace baton::sql::ast
