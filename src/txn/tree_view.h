// One tree as one view sees it: the handle through which every read of entries passes, Scan's and
// Stripes' included. It hides whether the tree is the store's or a session's own.
//
// Invariant: whatever a serializable writer learns of other transactions' entries, their absence
// included, is given to record() first.
//
// It is three words, and made by View::of(). The view must outlive it and stay where it is. Any
// call may wait for a disk or a peer, holds no latch when it returns, and throws 40001 if the
// view's pin has been revoked.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "txn/types.h"

namespace baton::txn {

class View;
struct KeySpan;

class TreeView {
 public:
  TreeId id() const { return id_; }
  const View& view() const { return *view_; }
  // The same tree, for reads of which less depends than a result.
  TreeView for_use(ReadUse use) const { return {*view_, id_, use}; }

  // Returns whether the view sees an entry with the key, and then sets `value`.
  bool read(std::string_view key, std::string& value) const;
  // Looks up many keys, overlapping their misses. Values are copied into the arena.
  void read_many(std::span<const std::string_view> keys, Arena& arena,
                 std::span<std::optional<std::string_view>> values) const;

  // Whether the entry's newest version is by this view's own statement, or by a later one.
  bool has_changed(std::string_view key) const;
  // Whether the entry's newest version is by a later statement of this view's transaction.
  bool has_later_change(std::string_view key) const;
  // Whether the entry's newest version is by this view's transaction.
  bool has_written(std::string_view key) const;
  // Whether a version that the view does not see was written under the entry's strongest lock.
  bool misses_key_change(std::string_view key) const;

  // About how many entries the range holds, from a few page reads. For planning.
  double estimate_entries(const KeyRange& range = {}) const;
  // A key about that far through the tree, from 0 to 1, to scan from. For sampling.
  std::string key_near(double fraction) const;
  // Fetches together the pages that key_near() will read for these fractions.
  void fetch_near(std::span<const double> fractions) const;
  // Rising keys, strictly inside the range, that cut it into at most `pieces` of about equal size.
  std::vector<std::string> cut_range(const KeyRange& range, std::size_t pieces) const;

 private:
  friend class View;
  friend class Scan;
  friend class ScanRecord;
  friend class Stripes;
  TreeView(const View& view, TreeId id, ReadUse use) : view_(&view), id_(id), use_(use) {}

  bool records_reads() const;
  // Only if records_reads().
  void record(const KeySpan& span) const;

  const View* view_;
  TreeId id_;
  ReadUse use_;
};

}  // namespace baton::txn
