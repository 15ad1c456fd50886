// What a TreeView does for a tree of the store. Its methods are as TreeView's.
//
// Invariant: nothing that was copied from a page is interpreted before the view's pin has been
// checked. So whatever takes bytes from the tree for a view does that inside copy().
#pragma once

#include "txn/core.h"
#include "txn/view.h"

namespace baton::txn {

class SeenStoredTree {
 public:
  explicit SeenStoredTree(const TreeView& tree) : view_(tree.view()), id_(tree.id()) {}

  // Gives what `take(forest, tree)` does, or throws 40001 if the pin was revoked by then.
  template <class Take>
  auto copy(Take take) const {
    auto copied = take(view_.core_->forest, id_);
    view_.pin().check();
    return copied;
  }

  bool read(std::string_view key, std::string& value) const;
  void read_many(std::span<const std::string_view> keys, Arena& arena,
                 std::span<std::optional<std::string_view>> values) const;
  bool has_changed(std::string_view key) const;
  bool has_later_change(std::string_view key) const;
  bool has_written(std::string_view key) const;
  bool misses_key_change(std::string_view key) const;
  // Whether any entry has a version that `later` has and the view has not.
  bool misses_any_of(const Snapshot& later) const;
  double estimate_entries(const KeyRange& range) const;
  std::string key_near(double fraction) const;
  void fetch_near(std::span<const double> fractions) const;
  std::vector<std::string> cut_range(const KeyRange& range, std::size_t pieces) const;

 private:
  // Returns whether the key has an entry, even a tombstone, and then sets its newest version.
  bool read_newest(std::string_view key, tree::Stamp& stamp, std::string& value) const;
  // The stamp of the entry's newest version, if the view's own transaction wrote that.
  std::optional<tree::Stamp> own_stamp(std::string_view key) const;

  const View& view_;
  TreeId id_;
};

}  // namespace baton::txn
