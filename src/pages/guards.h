// The only ways to reach a page in the pool.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "io/memory.h"
#include "pages/changes.h"
#include "pages/frame.h"
#include "pages/page.h"
#include "runtime/delay.h"

namespace baton::pages {

// The page's exclusive latch. Releasing it invalidates every ReadGuard of the page. It must not
// outlive the task that took it, which may not be delayed meanwhile (runtime/delay.h).
class [[nodiscard]] WriteGuard {
 public:
  // The page, or its overlay if it is packed. That only a caller who asked for another form than
  // Form::kWhole can meet.
  char* data() const { return frame_->data(); }
  bool is_packed() const { return frame_->is_packed(); }
  const char* packed() const { return frame_->packed(); }
  PageId id() const { return frame_->page(); }
  Lsn lsn() const { return page_lsn(data()); }

  // Says that the page now reflects the record at `position`.
  void mark_changed(Lsn position) {
    store(data(), position);
    mark_for_writing();
    frame_->usage().note_change();
  }
  // The same, where the page's format can make that change again from what `describe` appends to a
  // string, if it appends anything. A page with only a few such changes is evicted without being
  // written.
  template <typename Describe>
  void mark_changed(Lsn position, const Describe& describe) {
    if (!frame_->lists_changes() || frame_->is_dirty()) {
      return mark_changed(position);
    }
    thread_local std::string change;
    change.clear();
    describe(change);
    list_change(position, change);
  }
  // Has the page stored whole, though it has not changed.
  void mark_for_writing() { frame_->mark_dirty(); }

 private:
  friend class Borrower;
  friend class BufferPool;
  friend class ReadGuard;
  struct Unlatch {
    void operator()(Frame* frame) const {
      --*latches;
      frame->unlatch();
    }
    int* latches = &runtime::own_latch_count();
  };

  explicit WriteGuard(Frame& latched) : frame_(&latched, Unlatch{}) {
    ++*frame_.get_deleter().latches;
  }
  // Leaves the frame latched.
  Frame* release() {
    --*frame_.get_deleter().latches;
    return frame_.release();
  }

  void list_change(Lsn position, std::string_view change) {
    thread_local std::string entry;
    entry.clear();
    add_change(position, change, entry);
    if (change.empty() || !frame_->try_list(entry)) {
      return mark_changed(position);
    }
    store(data(), position);
    frame_->usage().note_change();
  }

  std::unique_ptr<Frame, Unlatch> frame_;
};

// An optimistic read: it holds nothing and writes nothing shared. The bytes may change, or become
// another page's, at any moment, so copy what you need and call valid() before you trust it.
// Reading up to 128 KiB past the page's end is harmless.
class ReadGuard {
 public:
  // As in WriteGuard. Call overlay() and packed_bytes() only inside RacyReads.
  const char* data() const { return bytes_; }
  bool is_packed() const { return packed_ != nullptr; }
  bool is_part() const { return packed_ == kNoPackedBytes; }
  const char* packed() const { return packed_; }
  std::string_view packed_bytes() const { return Frame::piece_at(packed_); }
  std::string_view overlay() const {
    return {bytes_, std::min(frame_->format()->overlay_bytes(bytes_), kMostOverlayBytes)};
  }
  // Copies the page, whole, and returns valid().
  bool copy_page(char* copy) const { return frame_->copy_page(version_, copy); }

  PageId id() const { return page_; }
  bool valid() const { return frame_->is_unchanged_since(version_); }

  // Latches the page if it is unchanged. Never waits, and may fail for no reason.
  std::optional<WriteGuard> try_upgrade() const {
    return frame_->try_latch(version_) ? std::optional(WriteGuard(*frame_)) : std::nullopt;
  }

 private:
  friend class BufferPool;

  ReadGuard(Frame& frame, PageId page, std::uint64_t version)
      : frame_(&frame),
        bytes_(frame.data()),
        packed_(frame.packed()),
        page_(page),
        version_(version) {}

  // Empty if there is no frame, or it is latched, or it has just become another page's.
  static std::optional<ReadGuard> try_begin(Frame* frame, PageId page) {
    if (frame == nullptr) [[unlikely]] {
      return std::nullopt;
    }
    const std::uint64_t version = frame->version();
    if (Frame::is_latched(version) || frame->page() != page) [[unlikely]] {
      return std::nullopt;
    }
    frame->usage().note_read();
    return ReadGuard(*frame, page, version);
  }

  Frame* frame_;
  const char* bytes_;
  const char* packed_;
  PageId page_;
  std::uint64_t version_;
};

using io::RacyReads;

}  // namespace baton::pages
