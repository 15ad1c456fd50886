// Copies a live node's data folder to another node, as a sequence of opaque, checksummed chunks:
// a checkpoint, the stored pages, then the saved log that recovery and change streams need, with
// its epoch history. In a cluster with page servers it has no pages.
// Both ends block on the disk, so use them from plain threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "pages/storage.h"

namespace baton::pages {

inline constexpr std::size_t kMaxCopyChunkBytes = 2 << 20;

// Holds the log that the copy needs, and the log after it, for as long as it lives.
class FolderSource {
 public:
  explicit FolderSource(Storage& storage);

  // Replaces `chunk` with the next one. Returns false when there are no more.
  bool next(std::string& chunk);
  // Of the copy's log, once there are no more.
  Lsn end() const { return end_; }

 private:
  enum class Stage { kState, kStart, kPages, kLog, kDone };

  void write_state(ByteWriter& out);
  void write_start(ByteWriter& out);
  void write_pages(ByteWriter& out);
  PackedPages read_page(PageId page);
  bool start_reading();
  void write_log(std::string& chunk);

  Storage& storage_;
  Checkpoint checkpoint_;
  std::optional<log::Hold> hold_;
  Stage stage_ = Stage::kState;
  std::uint64_t chunks_ = 0;
  PageId next_page_{};
  Lsn next_position_{};
  Lsn end_{};
  std::optional<SqlError> damage_;  // Once the receiver has been told of it.
  std::deque<std::future<std::string>> reading_;
};

// Replaces whatever log and pages the folder had; other files stay. No Storage may be open on it.
// Until the last chunk is in, the folder is FolderState::kPartialCopy, across a crash too.
class FolderSink {
 public:
  explicit FolderSink(const StorageOptions& options);

  // Returns true after the last chunk: destroy the sink, and open the folder. Throws SqlError
  // (XX001) if a chunk is damaged or out of order.
  bool accept(std::string_view chunk);

 private:
  void start(ByteReader& in);
  void add_pages(ByteReader& in);
  void await_writes(std::size_t most_left);
  void finish(Lsn end);
  log::Log& log();

  Folder folder_;
  ChunkPool no_chunks_{nullptr};
  Tally tally_;
  LocalStore store_;
  std::optional<log::Log> log_;
  Checkpoint checkpoint_;
  std::uint64_t chunks_ = 0;
  std::deque<std::future<void>> writing_;  // Last, so that they end first.
};

}  // namespace baton::pages
