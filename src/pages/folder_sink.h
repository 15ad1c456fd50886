// The receiving end of a copy of a data folder (copy_chunks.h). It replaces the folder's log and
// pages; other files stay. No Storage may be open on it. It blocks, so use it from a plain thread.
//
// From its first change until the last chunk is in, the folder is FolderState::kPartialCopy, across
// a crash too.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <optional>
#include <string>
#include <string_view>

#include "base/work_line.h"
#include "pages/local_store.h"
#include "pages/unfinished_copy.h"

namespace baton::pages {

struct CopyProgress {
  std::uint64_t total_bytes = 0;  // Of the source's pages.
  std::uint64_t bytes_left = 0;
  std::uint64_t bytes_sent = 0;  // Of pages, by this source.
  std::optional<Duration> time_left;
};

// Writes pages that have come from elsewhere, with their queues. Thread-safe.
void store_copied_pages(const Folder& folder, LocalStore& store, const ChunkPool& queue_memory,
                        std::span<const StoredPage> copied);
// Adds to what stored pages have queued. Thread-safe for different pages.
void store_copied_changes(const Folder& folder, LocalStore& store, const ChunkPool& queue_memory,
                          std::span<const StoredPage> changed);

class FolderSink {
 public:
  // Sends a message to the source. Without it, the folder is emptied first.
  using Tell = std::function<void(std::string_view)>;
  explicit FolderSink(const StorageOptions& options, Tell tell = {});
  ~FolderSink() { is_ending_ = true; }

  // Returns true after the last chunk: destroy the sink, and open the folder. Throws SqlError
  // (XX001) if a chunk is damaged or out of order.
  bool accept(std::string_view chunk);
  const CopyProgress& progress() const { return progress_; }

 private:
  template <typename Result>
  Result await(std::future<Result>& work);
  void open(const StorageOptions& options);
  bool try_to_keep_pages(const StorageOptions& options);
  void start(ByteReader& in);
  void resume();
  void begin_slice(ByteReader& in);
  void end_slice();
  void renew_journal(PageId page);
  void erase_until(PageId end, std::string_view kept_bits = {});
  void start_fingerprints(PageId from);
  std::string take_fingerprints(PageId first);
  void add_pages(ByteReader& in);
  void write_pages(std::string_view items);
  void commit();
  void finish(Lsn end);

  const Tell tell_;
  std::optional<UnfinishedCopy> copy_;
  ChunkPool queue_memory_{nullptr};
  Tally tally_;
  std::optional<LocalStore> store_;
  CopyOffer offer_;
  Checkpoint checkpoint_;
  std::uint64_t chunks_ = 0;
  PageId next_page_{};  // After the slice that is arriving.
  bool replaces_pages_ = false;
  std::uint64_t sent_at_commit_ = 0;
  Deadline commit_due_ = kNever;
  Deadline note_due_;
  CopyProgress progress_;
  std::optional<std::pair<Deadline, std::uint64_t>> first_progress_;

  std::atomic<bool> is_ending_ = false;
  PageId fingerprinted_{};
  std::future<std::string> fingerprints_;  // These two are last, so that they end first.
  WorkLine<void> writing_;
};

}  // namespace baton::pages
