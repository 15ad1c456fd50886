// The child's side of a foreign key: a row that names a parent needs that parent to exist.
//
// The parent is locked with kKeyShare, which keeps it from being deleted or changing its key but
// does not queue behind updates to its other columns.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "catalog/catalog.h"
#include "catalog/write_context.h"
#include "types/value.h"

namespace baton::catalog {

inline bool refuses(KeyAction action) {
  return action == KeyAction::kNoAction || action == KeyAction::kRestrict;
}

// Looks for parents. Values are given in the order of the foreign key's columns.
class ParentFinder {
 public:
  ParentFinder(const Catalog& catalog, const ForeignKey& key);

  // Whether the newest version of the parent table has the row, which is then locked. Under
  // REPEATABLE READ it is the snapshot's row, and if that no longer has the key this throws 40001.
  bool lock(const WriteContext& context, std::span<const types::Value> values);
  // Whether the view has the row.
  bool exists(const txn::View& view, std::span<const types::Value> values);
  // Where that would look, unless no row can have the values. Valid until the next call.
  std::optional<std::pair<TreeId, std::string_view>> locate(std::span<const types::Value> values) {
    return make_key(values) ? std::optional(std::pair(index_->tree, std::string_view(key_)))
                            : std::nullopt;
  }
  // The tree with the row for the key that was last located.
  TreeId parents_tree() const { return parent_->tree; }

 private:
  // False if no row can have it.
  bool make_key(std::span<const types::Value> values);
  bool turn_to_partition(std::span<const types::Value> values);
  bool lock_newest(txn::Transaction& transaction, const txn::View& view);
  bool lock_in_snapshot(txn::Transaction& transaction);

  const Catalog& catalog_;
  const ForeignKey& foreign_key_;
  const Table& referenced_;
  const Table* parent_;  // That one, or its partition for the last key.
  const Index* index_;
  std::vector<std::size_t> value_of_part_;
  std::vector<types::Value> partition_key_;
  std::string key_;
  std::string unused_;
};

// Copies the key's values out of a row. Returns how many are NULL.
std::size_t gather_key(std::span<const ColumnPosition> columns, std::span<const types::Value> row,
                       std::vector<types::Value>& values);

// Both sides remember a key as its packed values. The second copies them into the arena.
std::span<const types::Value> unpack_key(ByteReader& in, std::span<types::Value> values);
std::span<const types::Value> unpack_key(ByteReader& in, std::size_t width, Arena& arena);

class ParentCheck {
 public:
  ParentCheck(const Catalog& catalog, const Table& child, const ForeignKey& key);

  const ForeignKey& key() const { return key_; }

  // Says that the statement may take keys from the parent, with an action that changes children.
  // Then whether a child passes depends on whose turn comes first, so every key is kept for its.
  void contest() { contested_ = true; }
  std::uint64_t next_turn() { return noted_.next_turn(); }
  bool is_contested() const { return contested_ && !noted_.empty(); }

  // A key that is NOT VALID may have older orphans, which are no fault of this transaction. So its
  // checks name their rows, and a row that may have one waiting needs another when it moves.
  bool follows_rows() const { return !key_.validated; }

  // A missing parent is looked for again by check_through(), since the statement may yet insert it.
  void check(const WriteContext& context, std::uint64_t turn, std::span<const types::Value> row,
             std::string_view row_key);
  // `may_be_outdated` says that actions may have changed these rows again meanwhile.
  void check_through(const WriteContext& context, std::uint64_t last_turn, bool may_be_outdated);
  // Runs checks that check() deferred.
  void verify(const WriteContext& context, KeyQueue& queued, std::uint64_t last_turn);

 private:
  bool passes(const WriteContext& context);
  void note(const WriteContext& context, KeyQueue& queue, std::uint64_t turn,
            std::string_view row_key);
  bool still_has_key(const WriteContext& context, std::string_view row_key) const;
  void run(const WriteContext& context, KeyQueue& noted, std::uint64_t last_turn,
           bool may_be_outdated);
  SqlError failure(const WriteContext& context, std::span<const types::Value> values) const;

  const Catalog& catalog_;
  const Table& child_;
  const ForeignKey& key_;
  ParentFinder finder_;
  bool contested_ = false;
  std::vector<types::Value> values_;
  std::string packed_;
  KeyQueue noted_;
};

}  // namespace baton::catalog
