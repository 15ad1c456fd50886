// Reads a live node's stored pages for a backup: those of some shards, and of them only the ones
// that have changed since a position. It blocks, so use it from a plain thread.
//
// Each page is at least as new as the node's last checkpoint. If it has not been written since
// that position, only its queued changes are given. Slice::settle() spares reading it to find that
// out.
#pragma once

#include "base/work_line.h"
#include "pages/neighbour_reads.h"
#include "pages/storage.h"

namespace baton::pages {

struct PageSelection {
  ShardSet shards = ShardSet::kAll;
  PageId from{};  // The start of a slice.
  Lsn since{};    // Zero for all pages.
  Lsn redo{};     // Of the backup, and so the next one's `since`.
};

// Backups store these.
struct PageBatch {
  enum class Kind : std::uint8_t {
    kPages = 1,  // As write_stored_page() gives them. Changes alone have an absent extent.
    kSlice = 2,  // After a slice's pages: its first, and a bit for each that exists, given or not.
  };
  Kind kind;
  std::string_view body;  // Until the next batch.
};

class BackupPages {
 public:
  BackupPages(Storage& storage, const PageSelection& selection);

  // Nothing at the end. Throws SqlError if the node lacks one of the pages.
  std::optional<PageBatch> next();
  // Since the last call. Not all of them are given.
  std::size_t take_bytes_read() { return std::exchange(bytes_read_, 0); }

 private:
  using Batch = std::pair<PageBatch::Kind, std::string>;

  bool begin_slice();
  bool start_batch();
  std::string gather_changes();
  void start_reading();
  std::string read(std::span<const PageId> pages, std::string body);
  void require_shards() const;

  Storage& storage_;
  const PageSelection selection_;
  PageId next_slice_ = selection_.from;
  std::shared_ptr<Slice> slice_;
  std::string listing_;  // The body that will end that one.
  std::string given_;    // Its memory is used again, since fresh pages cost more than filling them.
  std::vector<Slice::Stored> unseen_;
  std::vector<Slice::Stored> unread_;  // Those of them that were not settled.
  std::size_t bytes_read_ = 0;
  WorkLine<Batch> reading_;
};

}  // namespace baton::pages
