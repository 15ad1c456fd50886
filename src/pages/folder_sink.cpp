#include "pages/folder_sink.h"

#include <spdlog/spdlog.h>

#include <array>
#include <vector>

#include "base/error.h"
#include "base/parallel.h"
#include "pages/changes.h"
#include "pages/holdings.h"
#include "runtime/thread.h"

namespace baton::pages {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCopyWriters = 8;
constexpr std::size_t kPagesFingerprintedAtOnce = 128;
// A commit frees the blocks of replaced pages, so a file grows by little more than this.
constexpr std::uint64_t kMostReplacedBytes = 32 << 20;
// What has been committed is not sent again, even if its slice is unfinished.
constexpr Duration kCopyCommitInterval = 5s;
// Of the pool. An open node lets its queues grow about so far, and the rest are merged here.
constexpr double kCopiedQueuesShare = 0.45;

bool has_queued_enough(const Folder& folder, const ChunkPool& queue_memory) {
  return static_cast<double>(queue_memory.used_bytes()) >=
         kCopiedQueuesShare * static_cast<double>(folder.pool_bytes());
}

}  // namespace

// Tells the source meanwhile that this end is alive.
template <typename Result>
Result FolderSink::await(std::future<Result>& work) {
  while (tell_ && work.wait_for(1s) != std::future_status::ready) {
    tell_({});
  }
  return work.get();
}

FolderSink::FolderSink(const StorageOptions& options, Tell tell)
    : tell_(std::move(tell)),
      writing_(kCopyWriters, [] { runtime::describe_thread("copy writer"); }) {
  std::future<void> opening = std::async(std::launch::async, [&] { open(options); });
  await(opening);
  if (tell_) {
    tell_(offer_.encode());
  }
}

void FolderSink::open(const StorageOptions& options) {
  copy_.emplace(options);
  if (!tell_ || !try_to_keep_pages(options)) {
    copy_->erase();
    write_shard_list(copy_->folder(), ShardSet::kNone);
    store_.emplace(copy_->folder(), queue_memory_, tally_);
  }
}

// Files that are patched have more gaps than new ones.
bool FolderSink::try_to_keep_pages(const StorageOptions& options) {
  std::optional<CopyOffer::Unfinished> unfinished = copy_->describe();
  if (!copy_->has_usable_pages() || options.keeping != Keeping::kEverything ||
      !options.disk->allows(io::DiskUse::kSlack) ||
      (!unfinished && options.disk->measure_free(0) < measure_folder(options.dir).pages / 4)) {
    return false;
  }
  try {
    store_.emplace(copy_->folder(), queue_memory_, tally_, LocalStore::DamagedSlices::kLeaveOut);
  } catch (const SqlError& error) {
    spdlog::info("this node's pages cannot be used again: {}", error.message);
    return false;
  }
  if (unfinished && !store_->has_left_slices_out() &&
      store_->last_checkpoint().redo == unfinished->redo) {
    offer_.unfinished = std::move(unfinished);
  }
  for (auto page = store_->first_stored_from({}); page && !is_version_page(*page);
       page = store_->first_stored_from(slice_end(*page))) {
    offer_.slices.insert(slice_start(*page));
  }
  return true;
}

bool FolderSink::accept(std::string_view chunk) {
  ByteReader in = open_chunk(chunks_, chunk);
  ++chunks_;
  const auto kind = in.fixed<CopyChunk>();
  if (kind == CopyChunk::kDamage) {
    throw SqlError(sqlstate::kDataCorrupted, "the node cannot be copied: {}", in.rest())
        .with_hint("baton check names the table. Dump what can be read, and drop it.");
  }
  const bool has_started = commit_due_ != kNever;
  if (kind == CopyChunk::kState && !has_started) {
    checkpoint_.state += in.rest();
  } else if (kind == CopyChunk::kStart && !has_started) {
    start(in);
  } else if (kind == CopyChunk::kResume && !has_started && offer_.unfinished) {
    resume();
  } else if (kind == CopyChunk::kSlice && has_started) {
    begin_slice(in);
  } else if (kind == CopyChunk::kPages && has_started) {
    add_pages(in);
  } else if (kind == CopyChunk::kLog && has_started) {
    const auto from = in.varint<Lsn>();
    copy_->log().append_bytes(from, decompress_log(in.rest()));
  } else if (kind == CopyChunk::kMark && has_started) {
    end_slice();
  } else if (kind == CopyChunk::kEnd && has_started) {
    finish(in.varint<Lsn>());
  } else {
    throw_bad_chunk();
  }
  return kind == CopyChunk::kEnd;
}

void FolderSink::start(ByteReader& in) {
  if (in.fixed<bool>() != (copy_->folder().keeping() == Keeping::kEverything)) {
    throw SqlError(sqlstate::kConfigFileError,
                   "setting \"cluster.page_copies\" must be the same on every node");
  }
  checkpoint_.redo = in.varint<Lsn>();
  const auto first = in.varint<Lsn>();
  const log::History history{log::read_epochs(in), first, log::read_epochs(in)};
  copy_->start_again();
  store_->forget_versions();
  store_->prepare();
  const auto checksum = in.fixed<log::Checksum>();
  const auto version = in.fixed<ClusterVersion>();
  require_supported(version);
  copy_->create_log(history, checksum, log::read_marks(in));
  copy_->log().raise_version(version);
  commit_due_ = after(kCopyCommitInterval);
}

void FolderSink::resume() {
  checkpoint_ = store_->last_checkpoint();
  next_page_ = offer_.unfinished.value().next;
  store_->prepare();
  commit_due_ = after(kCopyCommitInterval);
}

void FolderSink::begin_slice(ByteReader& in) {
  const auto first = in.varint<PageId>();
  const std::string_view bits = in.bytes(pages_in_slice(first) / 8);
  if (first < next_page_ || first != slice_start(first)) {
    throw_bad_chunk();
  }
  replaces_pages_ = offer_.slices.contains(first);
  if (replaces_pages_) {
    if (!fingerprints_.valid() || fingerprinted_ != first) {
      start_fingerprints(first);
    }
    tell_(await(fingerprints_));
    start_fingerprints(slice_end(first));
  }
  erase_until(first);
  erase_until(slice_end(first), bits);
}

void FolderSink::end_slice() {
  if (replaces_pages_) {
    renew_journal(PageId{raw(next_page_) - 1});
  }
  // A commit empties the pipeline at both ends, so large slices that come quickly share one.
  const bool is_flowing = progress_.bytes_sent > sent_at_commit_ + 2 * kMostReplacedBytes;
  if (tell_ && (!is_flowing || Clock::now() >= note_due_)) {
    commit();
    copy_->note(next_page_, checkpoint_.redo);
    note_due_ = commit_due_;
  }
}

// Or it would give its old queue back to a page that comes to have an old checksum.
void FolderSink::renew_journal(PageId page) { store_->locate(page).slice->renew_journal(); }

void FolderSink::erase_until(PageId end, std::string_view kept_bits) {
  for (auto page = store_->first_stored_from(next_page_); page && *page < end;
       page = store_->first_stored_from(successor(*page))) {
    const std::size_t index = raw(*page) - raw(next_page_);
    if (kept_bits.empty() || (kept_bits[index / 8] >> index % 8 & 1) == 0) {
      store_->erase(*page);
      renew_journal(*page);
    }
  }
  next_page_ = end;
}

void FolderSink::start_fingerprints(PageId from) {
  if (const auto slice = offer_.slices.lower_bound(from); slice != offer_.slices.end()) {
    fingerprinted_ = *slice;
    fingerprints_ = std::async(std::launch::async, &FolderSink::take_fingerprints, this, *slice);
  }
}

// A page that does not read well has none, and so is sent.
std::string FolderSink::take_fingerprints(PageId first) {
  std::string all(pages_in_slice(first) * sizeof(Fingerprint), '\0');
  std::vector<PageId> pages;
  std::ranges::transform(store_->list_in_file_order(first), std::back_inserter(pages),
                         &Slice::Stored::page);
  const auto take_some = [&](std::size_t, std::size_t task) {
    const auto rest = std::span(pages).subspan(task * kPagesFingerprintedAtOnce);
    read_neighbours(*store_,
                    rest.first(is_ending_ ? 0 : std::min(rest.size(), kPagesFingerprintedAtOnce)),
                    [&](const StoredPage& page) {
                      store(&all[(raw(page.id) - raw(first)) * sizeof(Fingerprint)],
                            fingerprint_of(store_->format(), page));
                    });
  };
  run_tasks(kCopyWriters, pages.size() / kPagesFingerprintedAtOnce + 1, take_some);
  return all;
}

void FolderSink::add_pages(ByteReader& in) {
  progress_.total_bytes = in.varint();
  const std::uint64_t left = progress_.bytes_left = in.varint();
  progress_.bytes_sent += in.remaining();
  const Deadline now = Clock::now();
  first_progress_ = first_progress_.value_or(std::pair(now, left));
  if (const auto [began, left_then] = *first_progress_; left < left_then) {
    progress_.time_left = std::chrono::duration_cast<Duration>(
        (now - began) * (static_cast<double>(left) / static_cast<double>(left_then - left)));
  }
  if (writing_.size() == kCopyWriters) {
    writing_.take();
  }
  writing_.add([this, items = std::string(in.rest())] { write_pages(items); });
  if ((tell_ && now >= commit_due_) ||
      (replaces_pages_ && progress_.bytes_sent > sent_at_commit_ + kMostReplacedBytes)) {
    commit();
  }
}

void FolderSink::write_pages(std::string_view items) {
  std::vector<StoredPage> pages;
  for (ByteReader from(items); !from.done();) {
    pages.push_back(read_stored_page(from));
  }
  store_copied_pages(copy_->folder(), *store_, queue_memory_, pages);
}

void store_copied_pages(const Folder& folder, LocalStore& store, const ChunkPool& queue_memory,
                        std::span<const StoredPage> copied) {
  const PageFormat* format = store.format();
  const bool merges = has_queued_enough(folder, queue_memory);
  thread_local PackedPages pages;
  pages.clear();
  std::vector<StoredPage> queued;
  for (const StoredPage& page : copied) {
    if (alignas(kCacheLineBytes) std::array<char, kPageBytes> whole;
        merges && !page.queue.empty() && page.unpack(format, whole.data())) {
      pages.add(format, page.id, whole.data());
      continue;
    }
    pages.add(page.id, page.extent, page.bytes);
    if (!page.queue.empty()) {
      queued.push_back(page);
    }
  }
  store.write(pages);
  for (const StoredPage& page : queued) {
    if (!store.queue_anyway(page.id, page.queue)) {
      throw_bad_chunk();
    }
  }
}

// A page that is not there is freed before the log's end, and any later use makes it afresh.
void store_copied_changes(const Folder& folder, LocalStore& store, const ChunkPool& queue_memory,
                          std::span<const StoredPage> changed) {
  PackedPages merged;
  for (const StoredPage& page : changed) {
    if (store.locate(page.id).extent.sectors == 0 ||
        (!has_queued_enough(folder, queue_memory) && store.queue_anyway(page.id, page.queue))) {
      continue;
    }
    alignas(kCacheLineBytes) std::array<char, kPageBytes> whole;
    store.read(page.id, whole.data());
    apply_changes(store.format(), page.queue, whole.data());
    merged.add(store.format(), page.id, whole.data());
    if (merged.bytes.size() >= kUsualCopyChunkBytes) {
      store.write(merged);
      merged.clear();
    }
  }
  store.write(merged);
}

void FolderSink::commit() {
  while (writing_.size() > 0) {
    writing_.take();
  }
  store_->commit(checkpoint_, [] { return true; });
  sent_at_commit_ = progress_.bytes_sent;
  commit_due_ = after(kCopyCommitInterval);
}

void FolderSink::finish(Lsn end) {
  log::Log& log = copy_->log();
  if (log.appended() != end) {
    throw_bad_chunk();
  }
  log.follow_saved(end);
  log.remember_saved();
  erase_until(PageId{UINT64_MAX});
  commit();
  copy_->folder().mark_whole();
}

}  // namespace baton::pages
