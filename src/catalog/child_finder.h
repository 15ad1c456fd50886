// Finds the rows that refer to some keys under one foreign key: through an index if there is one,
// and otherwise with one scan for them all.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/key_queue.h"
#include "catalog/row_expression.h"
#include "catalog/row_reader.h"

namespace baton::catalog {

class ChildFinder {
 public:
  using Key = std::span<const types::Value>;  // In the order of the foreign key's columns.
  using Visit = absl::FunctionRef<void(std::size_t number, const std::string& row_key)>;

  ChildFinder(const Table& child, const ForeignKey& key, const MakeOverflow& make_overflow);

  // Gives the key the next number, from zero, or returns false if it has one. The values must
  // lie in arena().
  bool add(Key key);
  Arena& arena() { return arena_; }
  // Whether memory is short, so that further keys should be left for another search.
  bool is_full();
  bool empty() const { return keys_.empty(); }
  Key key(std::size_t number) const { return keys_[number]; }

  std::optional<std::size_t> number_of(Key key) const;
  // The number of the key that a row refers to, if it is one of these.
  std::optional<std::size_t> number_of(const txn::Entry& child, LargeValueSource source);

  // With `in_order`, the children of each key come before those of the next.
  // With a compiler, no key may hold a NULL, and a partial index can serve.
  void for_each(const txn::View& view, bool in_order, Visit visit,
                ExpressionCompiler* compiler = nullptr);

  bool has_index(ExpressionCompiler& compiler) const;
  bool is_same(Key left, Key right) const { return identity(left) == identity(right); }

 private:
  std::string identity(Key key) const;
  void search_index(const txn::View& view, const Index& index, Visit visit) const;
  void search_table(const txn::View& view, Visit visit);
  std::size_t search_table_in_order(const txn::View& view, std::size_t first, Visit visit);
  bool may_hold(std::size_t more_bytes);

  const Table& child_;
  const ForeignKey& foreign_key_;
  const MakeOverflow& make_overflow_;
  std::unique_ptr<Overflow> memory_;
  Arena arena_;
  RowReader reader_;
  std::vector<Key> keys_;
  absl::flat_hash_map<std::string, std::size_t> numbers_;
  std::vector<types::Value> values_;
  Arena scratch_;
};

}  // namespace baton::catalog
