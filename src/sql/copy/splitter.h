// Cuts COPY data into rows and fields. It does no I/O and knows no types.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "sql/copy/options.h"

namespace baton::sql::copy {

struct Field {
  std::string_view bytes;  // In the input or the arena, with quotes and escapes resolved.
  bool null = false;
  bool quoted = false;
  bool is_value = false;  // The bytes are those of a bytea, and no longer its text.
};

struct SplitRow {
  enum class Kind : std::uint8_t {
    kIncomplete,  // Try again from the same place with more input.
    kFields,
    kPreamble,  // Bytes to skip.
    kEndMarker,
  };

  Kind kind = Kind::kIncomplete;
  std::size_t bytes = 0;        // Of input, with the line ending.
  std::size_t inner_lines = 0;  // Line breaks inside quotes.
};

class Splitter {
 public:
  // It stops collecting fields once it has more than `columns`.
  static std::unique_ptr<Splitter> make(const Options& options, std::size_t columns);
  virtual ~Splitter() = default;

  // Reads the row that `input` starts with. If no more input will follow (`last`), the result is
  // never kIncomplete. Throws 22P04 for malformed data.
  virtual SplitRow split(std::string_view input, bool last, Arena& arena,
                         std::vector<Field>& fields) = 0;
};

}  // namespace baton::sql::copy
