// The page cache. Thread-safe. Pages are reachable only through guards, and a page that was never
// written, or was dropped, reads as zeros. A page is whole unless the caller allows another form.
//
// Invariant: a page, or a change to one, reaches the page store only when its log position is
// saved.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "io/batch.h"
#include "pages/borrower.h"
#include "pages/bypass.h"
#include "pages/chunk_pool.h"
#include "pages/evictor.h"
#include "pages/forms.h"
#include "pages/frames.h"
#include "pages/guards.h"
#include "pages/loader.h"
#include "pages/page.h"
#include "pages/room.h"

namespace baton::pages {

class BufferPool {
 public:
  BufferPool(Frames& frames, Evictor& evictor, LocalStore& local, ChunkPool& chunks,
             Borrower& borrower, Room& room, Tally& tally);

  // Which pages this node keeps.
  Holdings& holdings() const { return store_; }
  // For reads that should leave the pool alone.
  Borrower& borrower() const { return borrower_; }
  Bypass& bypass() { return bypass_; }
  Room& room() const { return room_; }
  std::size_t capacity() const { return frames_.capacity(); }
  std::size_t spare_frames() const { return frames_.spare_count(); }
  // Then a test wants small tables to be treated as large ones are.
  bool always_packs() const { return always_packs_; }

  // Waits for the disk, for a peer if this node lacks the page, and for the latch's holder. Throws
  // SqlError if the page is not to be had. It can be interrupted once it has waited unusually long.
  ReadGuard read(PageId page, Form form = Form::kWhole, const OnlyKey& key = {}) {
    if (const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page);
        guard && suits(*guard, form, key)) [[likely]] {
      tally_.note_hit();
      return *guard;
    }
    return *read_slowly({page, key}, Contents::kStored, form);
  }
  // Waits and throws as read() does, but cannot be interrupted.
  WriteGuard write(PageId page) { return *latch(page, Contents::kStored, Form::kWhole); }
  // As read(), but gives nothing where that would ask a peer.
  std::optional<ReadGuard> read_if_kept(PageId page, Form form = Form::kWhole) {
    return read_slowly({page}, Contents::kKept, form);
  }
  // As write(), but gives nothing where that would ask a peer.
  std::optional<WriteGuard> write_if_kept(PageId page, Form form = Form::kWhole) {
    return latch(page, Contents::kKept, form);
  }
  // For a page whose old contents do not matter: zero-filled, and never read from disk.
  WriteGuard create(PageId page);

  // Makes the page whole, which moves it. May wait for memory. It must not be a part.
  void unpack(WriteGuard& page);
  // Lets a packed page's overlay grow to one length and its list of changes by another, or else
  // unpacks it. May move the page and wait for memory. A part is never unpacked.
  void make_room(WriteGuard& page, std::size_t overlay_bytes, std::size_t more_listed_bytes);
  // On a page server, packs a whole page once for all its loans. Returns whether that has spoilt
  // the guard. Never waits.
  bool pack_for_lending(const ReadGuard& page);
  // Whether that would shorten the page's loans: it is whole, or has a large overlay.
  static bool would_pack_for_lending(const ReadGuard& page);
  // Holds a whole page as `packed`, which is what its format makes of it, if it can. Never waits.
  void keep_packed(WriteGuard& page, std::string_view packed) {
    forms_.try_pack(*page.frame_, packed);
  }
  // Counts work on a packed page as so many more uses of it.
  static void note_uses(const ReadGuard& page, int uses) {
    page.frame_->usage().note_decoding(uses);
  }

  // For a scratch page, which is never marked as changed, and starts as zeros. Never waits.
  std::optional<WriteGuard> try_write_scratch(PageId page);
  // For a scratch page. Waits for its latch, and gives nothing only if it is absent.
  std::optional<WriteGuard> write_if_cached(PageId page);

  // Zeroes a page that is no longer used, so that its disk space is soon given back.
  void clear(WriteGuard& page);

  // Queues a saved change for a page that is not in the pool, without reading it. Returns false if
  // the page is in the pool after all, or there is no room, and then the caller applies the change.
  bool defer(PageId page, Lsn position, std::string_view change);
  // The same for a primary's own change, which adds so many bytes. The caller holds another page's
  // latch, which keeps writers from this one and holds up checkpoints. It reserves the page, which
  // fails unless that is absent and has the room. Then it logs the change, and hands it over.
  bool has_evicted() const { return evictor_.has_evicted(); }
  std::size_t room_if_absent(PageId page) const {
    return store_.keeping() == Keeping::kEverything ? evictor_.absent_space().of(page) : 0;
  }
  AbsentSpace::Reservation reserve_unread(PageId page, std::size_t bytes, Lsn saved);
  void change_unread(PageId page, AbsentSpace::Reservation reservation, Lsn position,
                     std::string_view change);
  // What is known of the keys in leaves that are not in the pool.
  KeyFilters& filters() const { return evictor_.filters(); }
  // Counts a read that they have spared.
  void note_spared_read() { ++tally_.spared_reads; }
  // For replay on a node with no peers, after a failed read. The list (changes.h) waits beside the
  // page, as with Holdings::keep_missed(). Returns false if the caller should read it again.
  bool pass_over_damaged(PageId page, std::string_view list);
  // Gives merging a moment to catch up, if queues are nearly out of room. Hold no latch.
  void await_room_to_defer() const;

  // These never wait for the disk. A page that stays latched for more than a moment gives no
  // guard, nor does one in the wrong form. A part does not count as its page.
  bool is_cached(PageId page) const { return address_if_cached(page) != nullptr; }
  std::optional<ReadGuard> read_if_cached(PageId page, Form form = Form::kWhole) {
    constexpr int kTries = 64;
    Frame* frame = frames_.find_quickly(page);
    for (int tries = 0; frame != nullptr && tries < kTries; ++tries, relax_cpu()) {
      if (const auto guard = ReadGuard::try_begin(frame, page)) [[likely]] {
        return (form == Form::kWhole ? guard->is_packed() : guard->is_part()) ? std::nullopt
                                                                              : guard;
      }
    }
    return std::nullopt;
  }

  // Brings many pages in at once, as far as that is easily done: read() must still follow. Peers
  // are asked for those that this node lacks, but not waited for. Interruptible as read() is.
  void fetch(std::span<const PageId> pages);
  // The same for pages that will be read with those keys.
  void fetch_for_keys(std::span<const Sought> pages);
  // As the first, in two steps, for a reader that has other work meanwhile. Both are for one
  // thread.
  io::Reads start_fetching(std::span<const PageId> pages) {
    return loader_.start(pages, io::Need::kSoon);
  }
  void wait(io::Reads& reads, runtime::Interruptible interruptible = runtime::Interruptible::kYes) {
    loader_.wait(reads, interruptible);
  }
  // For a page that was fetched for one use. It leaves at once, unless it is changed or busy.
  void release(PageId page) {
    if (Frame* frame = frames_.find(page)) {
      evictor_.try_free(*frame);
    }
  }
  // Pages that readers have fetched and not yet reached. Too many would push each other out.
  std::atomic<std::size_t>& pages_ahead() { return pages_ahead_; }

  // These give addresses for prefetching into the CPU's cache, and for nothing else. The guess
  // does not wait to see whose the frame is.
  void prefetch_bucket(PageId page) const { frames_.prefetch_bucket(page); }
  void prefetch_frame(PageId page) const { frames_.prefetch_frame(page); }
  const char* guess_address(PageId page) const {
    const Frame* frame = frames_.guess(page);
    return frame != nullptr ? frame->data() : nullptr;
  }
  const char* address_if_cached(PageId page) const {
    const Frame* frame = frames_.find_quickly(page);
    return frame != nullptr && !frame->is_part() ? frame->data() : nullptr;
  }

  // Forgets version pages before `end`, without writing them, and frees their disk space. The log
  // record that allows it must be saved.
  void drop_versions_before(PageId end);

 private:
  friend class Redo;

  enum class Contents { kKept, kStored, kAny };

  bool suits(const ReadGuard& page, Form form, const OnlyKey& key = {}) const {
    if (!page.is_packed()) [[likely]] {
      return form != Form::kBest || !always_packs_;
    }
    if (page.is_part()) {
      return key && frames_.format()->part_serves(page.data(), *key);
    }
    if (form == Form::kBest && !always_packs_) {
      note_uses(page, 1);
      return !page.frame_->usage().is_worth_unpacking();
    }
    return form != Form::kWhole;
  }
  std::optional<WriteGuard> latch(PageId page, Contents contents, Form form) {
    const auto guard = ReadGuard::try_begin(frames_.find_quickly(page), page);
    if (guard && suits(*guard, form) && guard->frame_->try_latch(guard->version_)) [[likely]] {
      return WriteGuard(*guard->frame_);
    }
    return write_slowly(page, contents, form);
  }
  std::optional<ReadGuard> read_slowly(Sought sought, Contents contents, Form form);
  std::optional<WriteGuard> write_slowly(PageId page, Contents contents, Form form);
  Frame* latch_in_form(const ReadGuard& page, Form form, runtime::Interruptible interruptible,
                       Contents contents = Contents::kStored);
  bool lacks(PageId page) const { return store_.lacks(page); }
  Frame* bring_in(const Sought& sought, Contents contents, Form form,
                  runtime::Interruptible interruptible);
  void forget(PageId page);

  Frames& frames_;
  Evictor& evictor_;
  Forms& forms_;
  const bool always_packs_;
  Holdings& store_;
  LocalStore& local_;
  ChunkPool& chunks_;
  Borrower& borrower_;
  Room& room_;
  Tally& tally_;
  Loader loader_;
  Bypass bypass_{frames_, loader_, borrower_};
  std::atomic<PageId> versions_start_ = kFirstVersionPage;
  alignas(kCacheLineBytes) std::atomic<std::size_t> pages_ahead_ = 0;
};

}  // namespace baton::pages
