// A key's place in its leaf, with the leaf latched: the way that entries are changed. Every change
// consumes the object and releases the latch.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tree/chain.h"
#include "tree/descent.h"
#include "tree/forest.h"
#include "tree/leaf.h"
#include "tree/node.h"
#include "tree/page_change.h"
#include "tree/stamp.h"

namespace baton::tree {

class [[nodiscard]] LatchedEntry {
 public:
  // Splits leaves until the key can take a value of `value_bytes`, if that is given. None if the
  // tree has been freed. The key must outlive the result. With Scope::kEntry, the only change
  // allowed is write(), or a run of one.
  static std::optional<LatchedEntry> find(Forest& forest, TreeId tree, std::string_view key,
                                          std::optional<std::size_t> value_bytes = std::nullopt,
                                          Scope scope = Scope::kLeaf);

  bool exists() const { return exists_; }
  Stamp stamp() const { return Stamp::of(payload_); }
  std::string_view value() const { return value_of(payload_); }

  // How many of the first of these rising keys belong in the same leaf. The first is this entry's.
  template <typename Items, typename KeyOf>
  std::size_t count_in_leaf(const Items& rising, KeyOf key_of) const {
    const std::optional<std::string_view> upper = fences_of(leaf_).upper;
    return upper ? std::ranges::lower_bound(rising, *upper, {}, key_of) - rising.begin()
                 : rising.size();
  }

  // Makes a new version and keeps the old one. The stamp's chain fields are filled in here.
  // `on_address` learns where the old one goes before the record is appended.
  using OnAddress = absl::FunctionRef<void(VersionStore::Shelf, VersionAddress)>;
  void write(Stamp stamp, std::string_view value, WriteContext& context, OnAddress on_address) &&;

  // The first of `rising` is this entry, which does not exist. Inserts it, and with it as many of
  // the next as are new too and fit in this leaf. They share one version. Returns how many.
  std::size_t insert_run(Stamp stamp, std::span<const Entry> rising, WriteContext& context,
                         OnAddress on_address) &&;

  // These keep no version. The caller may add to the change, and commits it.
  void put(PageChange& change, const Stamp& stamp, std::string_view value) &&;
  void remove(PageChange& change) &&;
  PageChange::Page add_leaf_to(PageChange& change) && { return change.add(std::move(leaf_)); }

  // Removes every tombstone in the leaf whose writer is below the floor. Returns whether any was.
  // Those of the `spared` stay.
  bool purge_leaf(TxnId floor, std::span<const TxnId> spared = {}) &&;

 private:
  LatchedEntry(Forest& forest, pages::WriteGuard leaf, std::string_view key,
               std::optional<std::size_t> value_bytes);

  std::size_t free_bytes() const { return NodeView(leaf_.data()).free_bytes(); }
  std::size_t bytes_needed(std::size_t value_bytes) const;
  std::size_t pack_run(std::span<const Entry> rising, std::string& keys, std::string& run) const;
  pages::WriteGuard log_write(Stamp stamp, std::string_view value, std::string_view other_keys,
                              WriteContext& context, OnAddress on_address);

  Forest* forest_;
  pages::WriteGuard leaf_;
  std::string_view key_;
  int slot_ = 0;
  bool exists_ = false;
  std::string_view payload_;  // In the leaf.
};

// Removes an entry that has no versions to keep, if it is there.
void remove_entry(Forest& forest, TreeId tree, std::string_view key);

}  // namespace baton::tree
