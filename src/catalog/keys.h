// Keys of tables and indexes. Bytewise order is the index's order.
//
//   table              key: primary key or row number    value: the row
//   unique index       key: parts                        value: the row's key
//     distinct NULL    key: parts, then the row's key    value: the row's key
//   other index        key: parts, then the row's key    value: the length of the row's key,
//                                                      and any INCLUDE values, unless they are long
//   inverted index     key: a token, then the row's key  value: the same
//
// Parts that end with the primary key's columns are not followed by the row's key again.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/shape.h"
#include "txn/types.h"
#include "types/ordering.h"
#include "types/value.h"

namespace baton::catalog {

// Every value in this file must have its part's type. The type modifier may differ.

// Appends the index's first `values.size()` parts. With all parts of a primary key or unique index
// and no NULL, that is the entry's whole key, for View::read.
void append_key(const Index& index, std::span<const types::Value> values, std::string& key);

struct Bound {
  types::Value value;
  bool inclusive = true;
};

// Builds key ranges. It keeps its buffers, so reuse it.
class RangeBuilder {
 public:
  // The entries whose first parts equal `prefix`, where a NULL stands for IS NULL, and whose next
  // part lies within the bounds. Bounds are in the order of values even for a descending part. They
  // must not be NULL, and either one excludes NULLs. The range is valid until the next call.
  txn::KeyRange build(const Index& index, std::span<const types::Value> prefix,
                      const std::optional<Bound>& low, const std::optional<Bound>& high);

 private:
  std::string lower_;
  std::string upper_;
};

// The key of the row that a secondary index's entry stands for. It points into the entry.
std::string_view row_key_of(const Index& index, const txn::Entry& entry);

// The values of the INCLUDE columns, each as types::pack_value() wrote it. Empty if the entry lacks
// them, and they must be read from the table. The index must store them.
std::string_view included_in(const txn::Entry& entry);
// Adds those of the row to the entry that was last built in `buffer`, unless they are too long.
txn::Entry add_included(const Index& index, std::span<const types::Value> row,
                        const txn::Entry& entry, std::string& buffer);

// Makes entries for one secondary index.
class IndexEntryBuilder {
 public:
  IndexEntryBuilder(const Table& table, const Index& index);

  // The entry points into `buffer`. Throws 54000 if the key is too long.
  txn::Entry build(std::span<const types::Value> parts, std::string_view row_key,
                   std::string& buffer) const;

  txn::Entry build(std::uint64_t token, std::string_view row_key, std::string& buffer) const;

 private:
  txn::Entry with_value(std::string_view row_key, std::string& buffer) const;

  const Index& index_;
  std::vector<types::KeyColumn> columns_;
  bool is_unique_;
  bool ends_with_row_key_;
};

// Keeps the tokens of an inverted index's parts apart.
constexpr std::uint64_t token_in_part(std::uint64_t token, std::size_t part) {
  return token + part;
}

types::KeyColumn key_column(const IndexPart& part);

// Makes `key` the first string after all those that start with it. False if there is none.
bool skip_past(std::string& key);

// Big-endian, so that keys sort as the numbers do.
void append_number(std::uint64_t number, std::string& key);

// Throws 54000 if the key does not fit in a tree.
void check_key_size(const Index& index, std::string_view key);

}  // namespace baton::catalog
