// The sending end of a copy of a live node's data folder (copy_chunks.h). In a cluster with page
// servers the copy has no pages. It blocks on the disk, so use it from a plain thread.
//
// It holds the log that it has yet to send, and all after that, for as long as it lives.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/work_line.h"
#include "pages/copy_chunks.h"
#include "pages/storage.h"

namespace baton::pages {

class FolderSource {
 public:
  // Waits for the sink's next message. Without it, everything is sent.
  using Hear = std::function<std::string_view()>;
  explicit FolderSource(Storage& storage, Hear hear = {});
  // For a backup, which gets its pages apart.
  enum class OnlyLog : bool { kYes };
  FolderSource(Storage& storage, OnlyLog /*only_log*/);
  // For a node that keeps neither pages nor log. It gets only a state that `capture` gives, as
  // Storage::start_checkpoints() describes it, once that is saved. Throws SqlError if it is not
  // soon.
  FolderSource(Storage& storage, Hear hear, const std::function<Checkpoint()>& capture);

  // Replaces `chunk` with the next one. Returns false when there are no more.
  bool next(std::string& chunk);
  // Of the copy's log, once there are no more.
  Lsn end() const { return next_position_; }

  // With OnlyLog. After each call, next() gives the log that has been
  // saved so far, and after the last one the copy's end too.
  void give_only_log(bool is_last) { end_with_log(is_last ? Stage::kEnd : Stage::kPause); }
  Lsn redo() const { return redo_; }

  // With its queue merged. A damaged page is repaired, or this throws.
  static PackedPages read_page(Storage& storage, PageId page);

 private:
  enum class Stage { kSlice, kPages, kMark, kPause, kEnd, kDone };
  using Chunks = std::deque<std::string>;

  std::string_view hear();
  bool try_resume(const CopyOffer::Unfinished& copy);
  // A node's log starts at a mark (log/checksums.h) that any later primary has, or else it could
  // not show that the commits in its pages are that primary's too.
  enum class LogFrom : bool { kWhatIsNeeded, kCommonMark };
  void start(bool has_pages, LogFrom from);
  void add_start(bool has_pages, const Checkpoint& checkpoint);
  ByteWriter add_chunk(CopyChunk kind);
  void add_more();
  void begin_slice();
  void add_pages();
  void start_reading();
  Chunks read(std::span<const PageId> pages, std::uint64_t bytes_left, std::string spare);
  void add_log(Lsn limit);
  void end_with_log(Stage stage);

  Storage& storage_;
  const Hear hear_;
  std::set<PageId> offered_;
  std::optional<log::Hold> hold_;
  Stage stage_ = Stage::kSlice;
  Chunks ready_;
  Chunks spare_;  // Fresh memory would cost more than filling it.
  std::uint64_t chunks_ = 0;
  PageId next_page_{};  // After the slice that is being sent.
  Lsn redo_{};
  Lsn next_position_{};
  Lsn due_position_{};
  std::optional<SqlError> damage_;

  // Of that slice. The readers use them, and so none is running when they change.
  std::vector<Slice::Stored> pages_;
  std::string fingerprints_;
  std::uint64_t total_bytes_ = 0;

  std::size_t pages_started_ = 0;
  std::uint64_t bytes_left_ = 0;
  WorkLine<Chunks> reading_;  // Last, so that it ends first.
};

}  // namespace baton::pages
