#include "pages/folder_source.h"

#include <spdlog/spdlog.h>

#include "base/compression.h"
#include "base/error.h"
#include "base/forms.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "log/frame.h"
#include "runtime/thread.h"

namespace baton::pages {
namespace {

constexpr std::size_t kFullChunkBytes = kUsualCopyChunkBytes * 5 / 4;
constexpr std::size_t kMostPagesInChunk = 1024;
// The sink waits for 30 s, and this may be waited twice.
constexpr Duration kCopyWaitLimit = std::chrono::seconds(10);

// The first mark in the position's segment, which every node has. The position itself if this log
// does not reach back so far.
Lsn common_mark_before(log::Log& log, Lsn position, std::uint64_t segment_bytes) {
  const Lsn least = std::max(Lsn{raw(position) / segment_bytes * segment_bytes}, log.oldest());
  while (position > least) {
    const std::vector<log::Mark> earlier = log.last_marks_up_to(Lsn{raw(position) - 1});
    if (earlier.empty() || earlier.front().position < least) {
      break;
    }
    position = earlier.front().position;
  }
  return position;
}

}  // namespace

FolderSource::FolderSource(Storage& storage, Hear hear)
    : storage_(storage),
      hear_(std::move(hear)),
      reading_(kMostNeighbourReaders, [] { runtime::describe_thread("folder copy"); }) {
  CopyOffer offer = hear_ ? CopyOffer::decode(this->hear()) : CopyOffer{};
  offered_ = std::move(offer.slices);
  if (!offer.unfinished || !try_resume(*offer.unfinished)) {
    start(storage.store_.keeping() == Keeping::kEverything, LogFrom::kCommonMark);
  }
}

FolderSource::FolderSource(Storage& storage, OnlyLog /*only_log*/)
    : storage_(storage), reading_(0, nullptr) {
  start(false, LogFrom::kWhatIsNeeded);
}

FolderSource::FolderSource(Storage& storage, Hear hear, const std::function<Checkpoint()>& capture)
    : storage_(storage), hear_(std::move(hear)), stage_(Stage::kEnd), reading_(0, nullptr) {
  this->hear();  // It has nothing to offer.
  const Checkpoint now = capture();
  hold_ = storage.log().hold(now.redo);
  if (!hold_) {
    log::throw_missing_log(now.redo);
  }
  if (!storage.log().wait_saved(now.redo, after(kCopyWaitLimit), runtime::Interruptible::kNo)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "this node's log is not being saved");
  }
  next_position_ = now.redo;
  add_start(false, now);
}

// An empty message says that the sink is still at work.
std::string_view FolderSource::hear() {
  std::string_view message;
  while (message.empty()) {
    message = hear_();
  }
  return message;
}

bool FolderSource::try_resume(const CopyOffer::Unfinished& copy) {
  log::Log& log = storage_.log();
  const Lsn end = copy.log.history.end;
  const auto is_new_enough = [&] { return storage_.last_checkpoint().redo >= copy.redo; };
  std::optional<log::Hold> hold = log.hold(std::min(end, log.saved()));
  const log::History history = log.history();
  if (log::shared_prefix(history, copy.log.history) == std::min(history.end, end)) {
    log.wait_saved(end, after(kCopyWaitLimit), runtime::Interruptible::kNo);
  }
  if (!hold || !copy.log.is_prefix_of(log)) {
    return false;
  }
  if (!is_new_enough() && !(storage_.checkpoint_now(after(kCopyWaitLimit)) && is_new_enough())) {
    return false;
  }
  hold_ = std::move(hold);
  next_page_ = copy.next;
  next_position_ = end;
  add_chunk(CopyChunk::kResume);
  return true;
}

void FolderSource::start(bool has_pages, LogFrom from) {
  log::Log& log = storage_.log();
  Checkpoint checkpoint;
  // A newer checkpoint may release the log between these steps.
  while (!hold_) {
    const Lsn oldest = log.oldest();
    if (storage_.last_checkpoint().redo < oldest) {  // The log after it is damaged.
      storage_.checkpoint_now(after(kCopyWaitLimit));
    }
    checkpoint = storage_.last_checkpoint();
    if (checkpoint.redo < oldest) {
      log::throw_damaged_log(oldest);
    }
    // While it replays, a node knows the slots as they were, and they may ask for more than it has.
    Lsn wanted = std::min(checkpoint.redo, log.kept_for_consumers().value_or(checkpoint.redo));
    if (from == LogFrom::kCommonMark) {
      wanted = common_mark_before(log, wanted, storage_.folder_.log_options().segment_bytes);
    }
    hold_ = log.hold(std::max(wanted, oldest));
    next_position_ = hold_ && wanted < oldest ? log.boundary_from(oldest, checkpoint.redo) : wanted;
  }
  add_start(has_pages, checkpoint);
}

void FolderSource::add_start(bool has_pages, const Checkpoint& checkpoint) {
  log::Log& log = storage_.log();
  redo_ = checkpoint.redo;
  const std::string_view state = checkpoint.state;
  for (std::size_t at = 0; at < state.size(); at += kUsualCopyChunkBytes) {
    add_chunk(CopyChunk::kState).bytes(state.substr(at, kUsualCopyChunkBytes));
  }
  const log::History history = log.history().before(next_position_);
  ByteWriter out = add_chunk(CopyChunk::kStart);
  out.fixed(has_pages).varint(checkpoint.redo).varint(next_position_);
  log::write_epochs(out, history.epochs);
  log::write_epochs(out, history.losses);
  out.fixed(log.mark_at(next_position_).checksum).fixed(log.version());
  if (admits(log.version(), NewForm::kInheritedMarks)) {
    log::write_marks(out, log.marks_before(next_position_));
  }
}

ByteWriter FolderSource::add_chunk(CopyChunk kind) {
  begin_chunk(kind, ready_.emplace_back());
  return ByteWriter(ready_.back());
}

bool FolderSource::next(std::string& chunk) {
  while (ready_.empty()) {
    if (damage_) {
      throw SqlError(*damage_);
    }
    if (stage_ == Stage::kDone) {
      return false;
    }
    add_more();
  }
  std::swap(chunk, ready_.front());
  if (ready_.front().capacity() >= kFullChunkBytes && spare_.size() <= reading_.size()) {
    spare_.push_back(std::move(ready_.front()));
  }
  ready_.pop_front();
  seal_chunk(chunks_++, chunk);
  return true;
}

void FolderSource::add_more() {
  if (stage_ == Stage::kSlice) {
    begin_slice();
  } else if (stage_ == Stage::kPages) {
    add_pages();
  } else if (next_position_ < due_position_) {
    add_log(due_position_);
  } else if (stage_ == Stage::kPause) {
    stage_ = Stage::kDone;
  } else if (stage_ == Stage::kMark) {
    add_chunk(CopyChunk::kMark);
    stage_ = Stage::kSlice;
  } else {
    add_chunk(CopyChunk::kEnd).varint(next_position_);
    stage_ = Stage::kDone;
  }
}

void FolderSource::end_with_log(Stage stage) {
  stage_ = stage;
  due_position_ = storage_.log().saved();
}

// A page that is first stored from now on is newer than the checkpoint, so the log makes it.
void FolderSource::begin_slice() {
  const std::optional<PageId> page = storage_.store_.first_stored_from(next_page_);
  if (!page) {
    return end_with_log(Stage::kEnd);
  }
  const PageId first = slice_start(*page);
  const LocalStore& store = storage_.local_;
  next_page_ = slice_end(first);
  pages_ = store.list_in_file_order(first);
  pages_started_ = 0;
  total_bytes_ = store.bytes_from(PageId{});
  bytes_left_ = store.bytes_from(next_page_);
  std::string bits(pages_in_slice(first) / 8, '\0');
  for (const auto& [id, extent] : pages_) {
    bits[(raw(id) - raw(first)) / 8] |= static_cast<char>(1U << raw(id) % 8);
    bytes_left_ += extent.bytes();
  }
  add_chunk(CopyChunk::kSlice).varint(first).bytes(bits);
  fingerprints_.clear();
  stage_ = Stage::kPages;
}

void FolderSource::add_pages() {
  if (offered_.erase(slice_start(PageId{raw(next_page_) - 1})) > 0) {
    fingerprints_ = hear();
  }
  while (reading_.size() < affordable_readers(storage_.pool().capacity()) &&
         pages_started_ < pages_.size()) {
    start_reading();
  }
  if (reading_.size() == 0) {
    return end_with_log(Stage::kMark);
  }
  if (const Lsn saved = storage_.log().saved(); saved > next_position_ + kUsualCopyChunkBytes) {
    add_log(saved);
  }
  try {
    std::ranges::move(reading_.take(), std::back_inserter(ready_));
  } catch (const SqlError& error) {
    if (!log::is_damage(error)) {
      throw;
    }
    spdlog::error("this node cannot be copied: {}", error.message);
    add_chunk(CopyChunk::kDamage).bytes(error.message);
    damage_ = error;
  }
  if (storage_.evictor_.has_spilled()) {
    throw SqlError(sqlstate::kAdminShutdown, "the node that is being copied is shutting down");
  }
}

void FolderSource::start_reading() {
  std::vector<PageId> pages;
  std::size_t bytes = 0;
  for (; pages_started_ < pages_.size() && bytes < kUsualCopyChunkBytes &&
         pages.size() < kMostPagesInChunk;
       ++pages_started_) {
    pages.push_back(pages_[pages_started_].page);
    bytes += pages_[pages_started_].extent.bytes();
  }
  bytes_left_ -= bytes;
  std::string spare;
  if (!spare_.empty()) {
    spare = std::move(spare_.back());
    spare_.pop_back();
  }
  reading_.add(
      [this, pages = std::move(pages), left = bytes_left_, spare = std::move(spare)]() mutable {
        return read(pages, left, std::move(spare));
      });
}

FolderSource::Chunks FolderSource::read(std::span<const PageId> pages, std::uint64_t bytes_left,
                                        std::string spare) {
  static_assert(kFullChunkBytes + 2 * kPageBytes + ChangeQueues::kMostBytes < kMaxCopyChunkBytes);
  Chunks chunks;
  const auto begin = [&] {
    begin_chunk(CopyChunk::kPages, chunks.emplace_back(std::exchange(spare, {})));
    chunks.back().reserve(kFullChunkBytes);
    ByteWriter(chunks.back()).varint(std::max(total_bytes_, bytes_left)).varint(bytes_left);
  };
  const auto add = [&](const StoredPage& page) {
    const std::size_t at = (raw(page.id) - raw(slice_start(page.id))) * sizeof(Fingerprint);
    const Fingerprint theirs =
        at < fingerprints_.size() ? load<Fingerprint>(&fingerprints_[at]) : 0;
    if (theirs != 0 && theirs == fingerprint_of(storage_.local_.format(), page)) {
      return;
    }
    if (chunks.back().size() > kFullChunkBytes) {
      begin();
    }
    write_stored_page(page, chunks.back());
  };
  begin();
  for (const PageId page : read_neighbours(storage_.local_, pages, add)) {
    const PackedPages one = read_page(storage_, page);
    add({page, one.extents.front(), one.bytes});
  }
  return chunks;
}

// The pool repairs a damaged page, and a checkpoint then stores it.
PackedPages FolderSource::read_page(Storage& storage, PageId page) {
  PackedPages one;
  try {
    storage.local_.read(page, one);
  } catch (const SqlError&) {
    schedule_point("copy.repairing");
    {
      WriteGuard good = storage.pool().write(page);
      good.mark_for_writing();
    }
    storage.checkpoint_now(after(kCopyWaitLimit));
    storage.local_.read(page, one);
  }
  return one;
}

void FolderSource::add_log(Lsn limit) {
  std::string bytes;
  storage_.log().read_bytes(next_position_, limit, kUsualCopyChunkBytes, bytes);
  std::string packed;
  compress_block(bytes, packed);
  add_chunk(CopyChunk::kLog).varint(next_position_).bytes(packed);
  next_position_ = next_position_ + bytes.size();
  hold_->advance(next_position_);
}

}  // namespace baton::pages
