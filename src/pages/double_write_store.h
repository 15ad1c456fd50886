// A page store that overwrites pages in place, for comparison with LocalStore. Each batch is first
// synced to a ring file, from which a torn page is mended at the next start.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "log/disk.h"
#include "log/memory.h"
#include "pages/page.h"
#include "pages/page_store.h"

namespace baton::pages {

class DoubleWriteStore final : public PageStore {
 public:
  DoubleWriteStore(log::Disk& disk, std::filesystem::path checkpoint_file,
                   std::filesystem::path dir);
  // Creates a new store, or mends torn pages.
  void prepare();

  bool has(PageId page) const override { return file_of(page) != nullptr; }
  std::optional<PageId> first_stored_from(PageId page) const override;
  Checkpoint last_checkpoint() const override;
  void drop_versions_before(PageId end) override;
  bool has_dropped_files() const override;
  void read(PageId page, char* out) override;
  void write(std::span<const PageImage> pages) override;
  bool commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) override;

 private:
  struct Segment {
    std::shared_ptr<log::File> file;
    std::uint64_t pages = 0;
  };

  std::shared_ptr<log::File> file_of(PageId page) const;
  void write_batch(std::span<const PageImage> pages);
  void write_in_place(PageId first, std::span<const char> pages);
  void mend();
  void sync_segments();

  log::Disk& disk_;
  const std::filesystem::path checkpoint_file_;
  const std::filesystem::path dir_;

  std::mutex write_mutex_;
  std::unique_ptr<log::File> ring_;  // Guarded by write_mutex_.
  std::size_t next_slot_ = 0;        // Guarded by write_mutex_.
  log::Mapping slot_;                // Guarded by write_mutex_.

  mutable std::mutex mutex_;
  std::map<PageId, Segment> segments_;         // Guarded by mutex_.
  PageId versions_start_ = kFirstVersionPage;  // Guarded by mutex_.
  Checkpoint checkpoint_;                      // Guarded by mutex_.
};

}  // namespace baton::pages
