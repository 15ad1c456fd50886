// What is where in a data folder, and the lock that gives it to one process.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/clock.h"
#include "io/disk.h"
#include "log/log.h"
#include "pages/page_format.h"
#include "pages/page_source.h"
#include "pages/shards.h"
#include "runtime/descriptor.h"

namespace baton::pages {

inline constexpr const char* kCheckpointFile = "checkpoint";
inline constexpr const char* kPagesDir = "pages";
inline constexpr const char* kShardListFile = "shards";  // In that folder.

struct KeptPages;

// When queued changes are stored in bundles (bundler.h).
enum class Spilling : std::uint8_t {
  kWhenItPays,
  kNever,     // For comparing: it writes more, and a start reads all queues.
  kAtRandom,  // For tests: queues move to the disk and back all the time.
};

struct StorageOptions {
  std::filesystem::path dir;
  std::filesystem::path log_home;                      // If the log is to be on another device.
  std::size_t memory_bytes = 256 << 20;                // The buffer pool and the log's buffer.
  std::uint64_t checkpoint_log_bytes = 1ULL << 30;     // About the most log that recovery replays.
  Duration checkpoint_time = std::chrono::minutes(2);  // The same, in time, for a quiet log.
  std::uint64_t checkpoint_evictions = 250'000;  // The same, in changed pages that were evicted.
  std::uint64_t keep_log_bytes = 0;              // Newest log kept for absent replicas.
  std::size_t log_segment_bytes = 16 << 20;
  bool mirrors_log = false;  // For a node with no peers. Once a folder has a mirror, it is kept up.
  bool remembers_hot_pages = false;  // For a node that serves, which reads them after a start.
  io::Disk* disk = &io::system_disk();
  log::OnDamage on_damage;
  std::function<void()> before_loading;  // Once the folder is locked, and its log is in place.
  const PageFormat* format = nullptr;    // Without one, no page is packed and no change is queued.
  Packing packing = Packing::kWhenShort;
  // For tests: leaves are evicted as soon as they can be, and each gets a filter (key_filters.h).
  // Off, since nearly every use of a leaf then reads it (journal/key-filters.md).
  bool evicts_eagerly = false;
  Keeping keeping = Keeping::kEverything;
  // Only a node that keeps no pages may do without. Its folder then has just the place where its
  // log began, and it takes no checkpoints.
  bool keeps_log = true;
  PageSource* peers = nullptr;  // Needed unless it keeps everything. Damaged pages come from here.
  KeptPages* kept = nullptr;    // From the folder's last Storage. Opening empties it.
  Spilling spilling = Spilling::kWhenItPays;
  // About the most that a start reads of journals, unless the page maps are large too.
  std::uint64_t journal_bytes = 256 << 20;
};

enum class FolderState { kEmpty, kPartialCopy, kWhole };
FolderState inspect_folder(const StorageOptions& options);
// Gives up all that the folder holds, though it may be open. It is a partial copy from now on.
// Throws SqlError if it cannot be marked.
void give_up_folder(const StorageOptions& options);
// For a start, before anything that needs room.
void empty_if_given_up(const StorageOptions& options);

struct FolderBytes {
  std::uint64_t pages = 0;
  std::uint64_t log = 0;
};
FolderBytes measure_folder(const std::filesystem::path& dir);

class Folder {
 public:
  enum class Purpose : std::uint8_t {
    kOpen,     // Refuses a partial copy, and a folder that has lost its log.
    kReplace,  // Marks the folder as a partial copy, then empties it.
    kFill,     // Takes it as it is, for a copy.
  };

  // Creates the folder if it is missing. Throws SqlError if another process has it.
  Folder(const StorageOptions& options, Purpose purpose);

  io::Disk& disk() const { return *options_.disk; }
  const PageFormat* format() const { return options_.format; }
  Keeping keeping() const { return options_.keeping; }
  bool keeps_log() const { return options_.keeps_log; }
  PageSource* peers() const { return options_.peers; }
  log::LogOptions log_options() const;
  std::size_t pool_bytes() const;
  std::filesystem::path checkpoint_file() const;
  std::filesystem::path pages_dir() const;

  // For a copy (unfinished_copy.h). Reading throws SqlError if the mark has no sound note.
  void mark_unfinished(std::string_view note) const;
  std::string read_copy_note() const;
  void remove_log() const;
  void lodge_log() const;
  void empty() const;
  // Call once everything in a replaced folder is durable.
  void mark_whole() const;

 private:
  void check_can_open() const;

  StorageOptions options_;
  std::unique_ptr<io::File> lock_;
  runtime::Descriptor log_lock_;
};

}  // namespace baton::pages
