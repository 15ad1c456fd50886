#include "pages/write_batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.h"
#include "io/background.h"
#include "io/waiting_disk.h"
#include "pages/shards.h"

namespace baton::pages {
namespace {

constexpr Duration kWaryAfterRefusal = std::chrono::seconds(10);

// Takes no latch, so the page's users never wait for this thread.
bool try_copy(const Frame& frame, char* copy) {
  const std::uint64_t version = frame.version();
  return !Frame::is_latched(version) && frame.copy_page(version, copy, Form::kAny);
}

Lsn peek_lsn(const Frame& frame) {
  const io::RacyReads racy;
  return page_lsn(frame.data());
}

}  // namespace

WriteBatch::WriteBatch(PageStore& store, const log::Log& log, std::size_t capacity)
    : store_(store),
      log_(log),
      capacity_(capacity),
      copies_(std::make_unique_for_overwrite<char[]>((capacity + kPagesInRun - 1) * kPageBytes)) {}

void WriteBatch::give_up() {
  for (Frame* frame : frames_) {
    frame->undo_write();
    frame->unclaim();
  }
}

WriteBatch::Outcome WriteBatch::add(Frame& frame, Lsn limit) {
  CHECK(!is_full(), "a page is added to a full batch");
  return add_regardless(frame, limit);
}

WriteBatch::Outcome WriteBatch::add_regardless(Frame& frame, Lsn limit) {
  if (frame.page() == kNoPage) {
    return Outcome::kClean;
  }
  if (!frame.try_claim()) {
    return Outcome::kBusy;
  }
  const Outcome outcome = copy_claimed(frame, limit, &copies_[frames_.size() * kPageBytes]);
  if (outcome != Outcome::kAdded) {
    frame.unclaim();
  }
  return outcome;
}

// A page that is still changing would only be written twice. After a refusal, smaller writes are
// likelier to fit.
WriteBatch::Outcome WriteBatch::add_with_run(Frames& frames, Frame& frame, Lsn limit) {
  constexpr std::size_t kFewestOthers = kPagesInRun * 3 / 4;
  constexpr std::uint64_t kLogSinceLastChange = 2 << 20;
  const Outcome outcome = add(frame, limit);
  if (outcome != Outcome::kAdded || is_version_page(images_.back().id) ||
      (refusals_ > 0 && Clock::now() < last_refusal_ + kWaryAfterRefusal)) {
    return outcome;
  }
  const std::uint64_t own = raw(images_.back().id);
  const Lsn saved = log_.saved();
  absl::InlinedVector<Frame*, kPagesInRun> others;
  for (std::uint64_t step = 1; step < kPagesInRun; ++step) {
    Frame* other = frames.find_quickly(PageId{own ^ step});
    if (other != nullptr && other->is_dirty() && peek_lsn(*other) + kLogSinceLastChange <= saved) {
      others.push_back(other);
    }
  }
  if (others.size() >= kFewestOthers) {
    std::ranges::for_each(others, [&](Frame* other) { add_regardless(*other, saved); });
  }
  return outcome;
}

// Leaves the page clean, or dirty if it has to be written whole, and then gives kClean.
WriteBatch::Outcome WriteBatch::queue_changes(Frame& frame, Lsn limit) {
  if (!frame.try_latch()) {
    if (!frame.is_held_still()) {
      return Outcome::kBusy;
    }
    frame.mark_dirty_unlatched();  // Nobody gets the latch now, and a copy needs none.
    return Outcome::kClean;
  }
  const Lsn position = page_lsn(frame.data());
  const PageId page = frame.page();
  if (position <= limit && page != kNoPage) {
    const std::string_view list = frame.take_list();
    if (!list.empty() && (position > log_.saved() || !store_.queue(page, list))) {
      frame.mark_dirty();
    }
  }
  frame.unlatch_unchanged();
  return position <= limit ? Outcome::kClean : Outcome::kTooNew;
}

WriteBatch::Outcome WriteBatch::copy_claimed(Frame& frame, Lsn limit, char* copy) {
  // A latched page may be about to take a record that is already in the log, though it looks clean.
  if (frame.is_latched()) {
    return Outcome::kBusy;
  }
  if (!frame.is_dirty() && frame.has_unstored_changes()) {
    if (const Outcome outcome = queue_changes(frame, limit); outcome != Outcome::kClean) {
      return outcome;
    }
  }
  const PageId page = frame.page();
  if (page == kNoPage || !frame.is_dirty()) {
    return Outcome::kClean;
  }
  if (peek_lsn(frame) > limit) {
    return Outcome::kTooNew;
  }
  frame.begin_write();
  const bool copied = try_copy(frame, copy);
  if (!copied || page_lsn(copy) > limit) {
    frame.undo_write();
    return copied ? Outcome::kTooNew : Outcome::kBusy;
  }
  store(copy + sizeof(Lsn), page);
  newest_ = std::max(newest_, page_lsn(copy));
  frames_.push_back(&frame);
  images_.push_back({page, copy});
  return Outcome::kAdded;
}

bool WriteBatch::write() {
  if (frames_.empty()) {
    return true;
  }
  bool written = false;
  io::stop_node_on_failure(
      [&] { written = io::try_without_waiting([this] { store_.write(images_); }); });
  if (written) {
    pages_written_ += frames_.size();
    std::ranges::for_each(frames_, &Frame::unclaim);
  } else {
    give_up();
    ++refusals_;
    last_refusal_ = Clock::now();
  }
  frames_.clear();
  images_.clear();
  newest_ = Lsn{};
  return written;
}

}  // namespace baton::pages
