// A page's place in the pool. Its memory is apart: a block if it is whole, or two pieces (forms.h).
//
//   free ──take──▶ taken ──insert──▶ in the table ──remove──▶ removed
//     ▲              │                                           │
//     └──give back───┴───────────────────────────────────────────┘
//
// Frames (frames.h) makes each of those steps, with the latch held, and any other step stops the
// process. A free or taken frame stays latched, so a guard from its last use can never validate
// again. A removed one may be unlatched: if a write has claimed it, the clock gives it back later.
//
// | Field                    | Changed under                      | Read without that            |
// |--------------------------|------------------------------------|------------------------------|
// | version                  | It is the latch                    | Always                       |
// | state, room for the list | The latch                          | Never                        |
// | page                     | The latch and its bucket's lock    | Then check the version       |
// | next                     | The bucket's lock, or the free one | It may lead to another chain |
// | memory, room for a page  | The latch                          | Then check the version       |
// | length of the list       | The latch                          | Then take the latch          |
// | dirty                    | Set: latch or claim. Clear: claim  | Then take either             |
// | held still               | Nothing: only checkpoints set it   | Always                       |
// | the rest                 | Nothing: they are hints            | Always                       |
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/check.h"
#include "base/ids.h"
#include "io/memory.h"
#include "pages/frame_usage.h"
#include "pages/page.h"
#include "pages/page_format.h"
#include "pages/pieces.h"

namespace baton::pages {

inline constexpr PageId kNoPage{~std::uint64_t{0}};

// An optimistic reader can follow a torn offset past its page before it finds out.
inline constexpr std::size_t kOverrunBytes = 128 << 10;

// A part's packed bytes (page_format.h): a piece of no length, which a stale reader may overrun.
extern char* const kNoPackedBytes;

class alignas(kCacheLineBytes) Frame {
 public:
  // ---- The latch: the right to change the page. None of these waits ----

  // What a reader compares afterwards, or a writer latches.
  std::uint64_t version() const { return version_.load(); }
  static bool is_latched(std::uint64_t version) { return (version & 1) != 0; }
  bool is_latched() const { return is_latched(version()); }
  bool is_unchanged_since(std::uint64_t seen) const {
    io::optimistic_fence(std::memory_order_acquire);
    return version_.load(kRelaxed) == seen;
  }
  // Fails if the frame has changed since that version, or is latched or held still.
  bool try_latch(std::uint64_t seen) {
    if (is_latched(seen) || held_still_.load(kRelaxed) ||
        !version_.compare_exchange_strong(seen, seen + 1)) {
      return false;
    }
    io::optimistic_fence(std::memory_order_release);
    return true;
  }
  // At whatever version it has, and so with whatever page.
  bool try_latch() { return try_latch(version()); }
  void unlatch() { version_.store(version_to_unlatch() + 1, std::memory_order_release); }
  // For a holder that left the page as it was, so that its readers need not start again.
  void unlatch_unchanged() { version_.store(version_to_unlatch() - 1, std::memory_order_release); }
  // Refuses new latches, so that a checkpoint gets its copy.
  void hold_still(bool holds) { held_still_.store(holds); }
  bool is_held_still() const { return held_still_.load(); }

  // ---- The claim: the right to write the page out or evict it. It holds up no user ----

  bool try_claim() { return !claimed_.exchange(true); }
  void unclaim() { CHECK(claimed_.exchange(false), "a frame is given up without a claim"); }
  bool is_claimed() const { return claimed_.load(); }

  // ---- The page. Without the latch, each answer may be stale ----

  // kNoPage unless the frame is in the table.
  PageId page() const { return page_.load(); }
  const PageFormat* format() const { return shared_->format; }
  // The page, or its overlay. Never null in a frame that has been taken.
  char* data() const { return bytes_.load(kRelaxed); }
  // How many bytes those may take.
  std::size_t page_room() const { return page_room_.load(kRelaxed); }
  // Null if the page is whole.
  const char* packed() const { return packed_.load(kRelaxed); }
  bool is_packed() const { return packed() != nullptr; }
  bool is_part() const { return packed() == kNoPackedBytes; }
  // Empty if the page is whole.
  std::string_view packed_bytes() const { return piece_at(packed()); }
  static std::string_view piece_at(const char* piece) {
    const std::size_t length =
        piece != nullptr ? load<Pieces::Label>(piece - sizeof(Pieces::Label)).bytes : 0;
    return {piece, std::min(length, kPageBytes)};
  }
  // Returns whether the frame was at that version throughout. In any form but whole, the copy is
  // good only for storing (PageFormat::repack). A part is never stored, and gives only its header.
  bool copy_page(std::uint64_t seen, char* copy, Form form = Form::kWhole) const;

  // ---- What the store lacks: all of a dirty page, or else only a list of changes (changes.h) ----

  bool is_dirty() const { return dirty_.load(); }
  std::size_t listed_bytes() const { return listed_bytes_.load(kRelaxed); }
  bool has_unstored_changes() const { return is_dirty() || listed_bytes() > 0; }
  // Needs the latch. Has the page written whole, and so drops its list.
  void mark_dirty() {
    check_latched();
    count_and_set_dirty();
    listed_bytes_.store(0, kRelaxed);
  }
  // Needs the claim. The same for a page whose list cannot be had, since it is held still.
  void mark_dirty_unlatched() {
    check_claimed();
    count_and_set_dirty();
  }
  // Needs the claim. Call it before the copy is taken, so that a change which that misses counts.
  void begin_write() {
    check_claimed();
    dirty_.store(false);
  }
  // Needs the claim. For a write that came to nothing.
  void undo_write() {
    check_claimed();
    dirty_.store(true);
  }

  // Whether changes are worth listing, as they are once the page is likely to be evicted.
  bool lists_changes() const { return lists_changes_.load(kRelaxed); }
  void set_lists_changes(bool lists) { lists_changes_.store(lists, kRelaxed); }
  // Needs the latch. How long the list may grow where it is.
  std::size_t list_room() const { return list_units_ * kListUnitBytes; }
  // Needs the latch. Returns false if the entry does not fit.
  bool try_list(std::string_view entry) {
    check_latched();
    const std::size_t listed = listed_bytes();
    if (listed + entry.size() > list_room()) {
      return false;
    }
    entry.copy(list() + listed, entry.size());
    listed_bytes_.store(listed + entry.size(), kRelaxed);
    return true;
  }
  // Needs the latch and the claim. Empties the list. What it returns lasts as long as the latch.
  std::string_view take_list() {
    check_latched();
    check_claimed();
    return {list(), listed_bytes_.exchange(0)};
  }

  // ---- Hints, which need no lock ----

  FrameUsage& usage() { return usage_; }
  // About how long the page's queue was when it was loaded. Zero once the page is dirty.
  std::size_t queued_bytes() const { return queue_units_.load(kRelaxed) * kListUnitBytes; }
  void note_queued(std::size_t bytes) {
    queue_units_.store(std::min<std::size_t>(bytes / kListUnitBytes, UINT8_MAX), kRelaxed);
  }
  // Whether Frames::note_cleared() has been called for it since this last said so.
  bool take_cleared_note() { return cleared_.load(kRelaxed) && cleared_.exchange(false); }

 private:
  friend class Frames;

  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr std::size_t kListUnitBytes = 8;
  enum class State : std::uint8_t { kFree, kTaken, kInTable, kRemoved };
  struct Shared {
    const PageFormat* format;
    alignas(kCacheLineBytes) std::atomic<std::uint64_t> dirtied = 0;
  };

  explicit Frame(Shared& shared) : shared_(&shared) {}

  void check_latched() const {
    CHECK(is_latched(version_.load(kRelaxed)), "a frame is changed without its latch");
  }
  void check_claimed() const { CHECK(is_claimed(), "a frame is written without its claim"); }
  std::uint64_t version_to_unlatch() const {
    check_latched();
    CHECK(state_ == State::kInTable || state_ == State::kRemoved,
          "a frame is unlatched before it has had a page");
    return version_.load(kRelaxed);
  }
  void become(State next);
  void count_and_set_dirty() {
    if (!dirty_.load(kRelaxed)) {
      note_queued(0);
      shared_->dirtied.fetch_add(1, kRelaxed);
    }
    dirty_.store(true, kRelaxed);
  }
  char* list() const { return data() + page_room(); }
  void use_block(char* block);

  std::atomic<std::uint64_t> version_ = 1;  // Odd while latched.
  std::atomic<PageId> page_ = kNoPage;
  std::atomic<Frame*> next_ = nullptr;  // In its bucket, or among the free ones.
  Shared* const shared_;
  std::atomic<char*> bytes_ = nullptr;
  std::atomic<char*> packed_ = nullptr;
  std::atomic<std::uint16_t> page_room_ = 0;  // The list comes next.
  std::atomic<std::uint16_t> listed_bytes_ = 0;
  std::uint8_t list_units_ : 6 = 0;
  State state_ : 2 = State::kFree;
  std::atomic<std::uint8_t> queue_units_ = 0;
  FrameUsage usage_;
  std::atomic<bool> lists_changes_ = false;
  std::atomic<bool> cleared_ = false;
  std::atomic<bool> dirty_ = false;
  std::atomic<bool> claimed_ = false;
  std::atomic<bool> held_still_ = false;
  static_assert(kMostListedBytes / kListUnitBytes < 1 << 6);
};
static_assert(sizeof(Frame) == kCacheLineBytes);

}  // namespace baton::pages
