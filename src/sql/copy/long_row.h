// Gathers a row of COPY text that is too long to keep as it came, so that loading a large value
// takes about twice its size.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/copy/splitter.h"

namespace baton::sql::copy {

class LongRow {
 public:
  LongRow(std::span<const Column> columns, const Options& options);

  bool empty() const { return fields_.empty(); }

  // Where the unfinished start of a row can be cut, so that both sides split as they would have
  // together. Zero if nowhere.
  std::size_t find_cut(std::string_view text) const;
  // The first field goes on with the last one so far. Throws 54000 beyond kMaxLongRowBytes.
  void add(std::span<const Field> fields);
  // Adds `fields`, and replaces them with the whole row's.
  void finish(std::vector<Field>& fields, Arena& arena);

 private:
  struct Gathered {
    std::vector<std::string> pieces;
    Field form;
    std::string odd_digit;  // Of a bytea.
  };

  void append(Gathered& field, std::string_view bytes);

  std::vector<bool> is_bytea_;
  const char delimiter_;
  const std::size_t margin_;  // Longer than the text for NULL, and as long as any escape's digits.
  std::vector<Gathered> fields_;
  std::size_t bytes_ = 0;
};

inline constexpr std::size_t kMaxLongRowBytes = std::size_t{4} << 30;

}  // namespace baton::sql::copy
