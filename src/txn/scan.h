#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/arena.h"
#include "tree/descent.h"
#include "tree/leaf_stream.h"
#include "tree/version_loans.h"
#include "txn/private_scan.h"
#include "txn/scan_record.h"
#include "txn/types.h"
#include "txn/view.h"

namespace baton::txn {

// Reads the entries that a view sees in a key range. It works on a private copy of one leaf at a
// time and holds no latch, so it can pause for any time, and its tree can be changed meanwhile.
class Scan {
 public:
  // Copies the range. The view must outlive the scan and stay where it is.
  Scan(const TreeView& tree, const KeyRange& range, Direction direction);

  // Says that only some bytes of each value will be read. `wanted` must outlive the scan.
  void want(const tree::Wanted& wanted) { wanted_ = &wanted; }
  // After want(), lets a forward scan give some leaves in `columns`, which must outlive it. Then
  // next() is also empty when it has filled those.
  void accept(tree::ColumnRun& columns) { columns_ = forward() ? &columns : nullptr; }
  // Says that what it reads will not then be changed, so a primary need not cache it either.
  void only_read() { only_reads_ = true; }
  // Has it give each entry whose newest version the view does not see, even a new or deleted one,
  // as a mere key in place of any older version.
  void show_unseen_changes() { shows_unseen_ = true; }
  static bool is_unseen_change(const Entry& entry) { return entry.value.data() == &kUnseen; }

  // Starts again on another range, keeping its buffers.
  void restart(const KeyRange& range);
  // The same for a forward scan, within a whole leaf that was copied since the view was made.
  void restart_in(const tree::PageBuffer& leaf, const KeyRange& range);

  // Has next() be empty, without ending, before any leaf from that key on. Call it at the start, or
  // in such a pause.
  void pause_at(std::optional<std::string> key) {
    pause_ = std::move(key);
    tally_ = {};
    oncoming_.reset();
  }
  // Once next() has been empty: the key that it would go on from. None at the end.
  std::optional<std::string_view> paused_at() const {
    return more_leaves_ && is_at_pause() ? std::optional<std::string_view>(lower_) : std::nullopt;
  }
  struct Tally {
    std::size_t entries = 0;
    std::size_t steps_back = 0;  // To older versions.
    // Every version that it met was by a writer that had finished in the view's saved snapshot.
    bool is_settled = true;
  };
  // What it has read since the start or pause_at(). None if it has left out the end of its range.
  std::optional<Tally> since_pause() const {
    return !is_cut_short_ || paused_at() ? std::optional(tally_) : std::nullopt;
  }

  // Up to `limit` further entries, from one leaf or a few. Empty only at the end. They are valid
  // until the next call. Includes a yield point.
  std::span<const Entry> next(std::size_t limit);

 private:
  // An entry whose newest version the view does not see, and how far back its value now is.
  struct Walk {
    std::size_t entry;
    tree::Stamp stamp;
  };

  static constexpr char kUnseen = 0;  // Only its address counts.

  const View& view() const { return tree_.view(); }
  bool forward() const { return direction_ == Direction::kForward; }
  bool is_at_pause() const { return pause_ && lower_ >= *pause_ && !(upper_ && lower_ >= *upper_); }
  tree::Need need() const;
  bool load_next_leaf();
  tree::LeafStream::Reach reach() const;
  bool load_short_range();
  void collect(std::size_t limit);
  void collect_visible(std::size_t limit);
  bool sees(const tree::Stamp& stamp);
  void find_old_versions(std::size_t limit);
  void step_walks();
  // Takes one step, given a copy of the first version to read or none. Returns whether more follow.
  bool step(Walk& walk, std::string_view copy);
  // Brings their pages into memory together.
  void fetch_versions(std::span<const tree::VersionAddress> addresses) const;
  void collect_more_leaves(std::size_t limit);
  void note_if_dead();
  void pass_empty_leaf();
  void end_at_last_key();
  void approach_from_far_end();
  bool step_from_far_end();
  void record_progress();

  TreeView tree_;
  Direction direction_;
  const tree::Wanted* wanted_ = nullptr;
  tree::ColumnRun* columns_ = nullptr;

  // The part of the range that lies beyond the current leaf.
  std::string lower_;
  std::optional<std::string> upper_;
  bool more_leaves_ = true;
  std::optional<std::string> pause_;
  Tally tally_;
  bool is_cut_short_ = false;  // By end_at_last_key().
  std::size_t leaves_read_ = 0;
  bool notes_dead_leaves_ = true;  // Until a note only pushes another out.
  // Leaves in a row that have given nothing, with the current one, and where the first ended.
  std::size_t empty_leaves_ = 0;
  std::string gap_start_;
  // In a long run of those: a scan that comes the other way, and the nearest key that may show.
  std::unique_ptr<Scan> oncoming_;
  std::optional<std::string> beyond_gap_;

  std::unique_ptr<tree::PageBuffer> leaf_ = std::make_unique_for_overwrite<tree::PageBuffer>();
  tree::LeafStream stream_;
  bool only_reads_ = false;
  bool shows_unseen_ = false;
  int slot_ = 0;  // The next to look at.
  int slots_left_ = 0;

  std::optional<PrivateScan> private_scan_;  // Then nothing above but the direction is used.
  std::optional<ScanRecord> record_;
  std::vector<Entry> entries_;
  std::vector<Walk> walks_;
  std::vector<tree::VersionAddress> addresses_;  // What each walk reads first in this step.
  std::string copied_;                           // Some of those versions.
  std::unique_ptr<tree::VersionLoans> version_loans_;
  Arena old_values_;
  std::string value_;
  std::string version_;
};

}  // namespace baton::txn
