#include "pages/folder.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "io/devices.h"
#include "io/lodged_folder.h"
#include "io/reserve.h"
#include "log/control.h"
#include "log/file_format.h"

namespace baton::pages {
namespace {

constexpr const char* kLockFile = "lock";
constexpr const char* kCopyingFile = "copying";
constexpr const char* kLogDir = io::kLogFolder;
constexpr const char* kMirrorDir = "mirror";

constexpr log::FileFormat kCopyingFormat{"BATONCPY", 1};

// With no files, a relay's followers can be only so far behind it: 8 s of the busiest payments.
std::size_t log_buffer_bytes(const StorageOptions& options) {
  return std::bit_floor(options.keeps_log
                            ? std::clamp<std::size_t>(options.memory_bytes / 16, 1 << 20, 32 << 20)
                            : std::clamp<std::size_t>(options.memory_bytes / 8, 4 << 20, 64 << 20));
}

bool is_given_up(const StorageOptions& options) {
  const std::filesystem::path mark = options.dir / kCopyingFile;
  return options.disk->exists(mark) && options.disk->open(mark, io::Disk::Create::kNo)->size() == 0;
}

}  // namespace

FolderState inspect_folder(const StorageOptions& options) {
  const auto has = [&](const char* name) { return options.disk->exists(options.dir / name); };
  if (has(kCopyingFile)) {
    return FolderState::kPartialCopy;
  }
  return has(kCheckpointFile) || has(kLogDir) || has(kMirrorDir) ? FolderState::kWhole
                                                                 : FolderState::kEmpty;
}

// The mark has no contents, since there may be no room for any.
void give_up_folder(const StorageOptions& options) {
  const auto mark =
      io::system_disk().open(options.dir / kCopyingFile, io::Disk::Create::kIfMissing);
  mark->resize(0);
  mark->sync();
  io::system_disk().sync_folder(options.dir);
}

void empty_if_given_up(const StorageOptions& options) {
  if (is_given_up(options)) {
    Folder(options, Folder::Purpose::kReplace).mark_unfinished({});
  }
}

// Files come and go meanwhile.
FolderBytes measure_folder(const std::filesystem::path& dir) {
  const auto measure = [&](const char* name) {
    std::uint64_t total = 0;
    std::error_code gone;
    for (const auto& entry : std::filesystem::directory_iterator(dir / name, gone)) {
      const std::uint64_t bytes = entry.file_size(gone);
      total += gone ? 0 : bytes;
    }
    return total;
  };
  return {.pages = measure(kPagesDir), .log = measure(kLogDir)};
}

Folder::Folder(const StorageOptions& options, Purpose purpose) : options_(options) {
  disk().create_folder(options_.dir);
  lock_ = disk().open(options_.dir / kLockFile, io::Disk::Create::kIfMissing);
  if (!lock_->try_lock()) {
    throw SqlError(sqlstate::kObjectInUse, "data folder \"{}\" is in use by a running node",
                   options_.dir.string());
  }
  io::find_lodged_folder(options_.dir / kLogDir, options_.log_home);
  log_lock_ = io::lock_lodged_folder(options_.dir / kLogDir);
  if (purpose == Purpose::kOpen) {
    check_can_open();
    lodge_log();
    log_lock_ = runtime::Descriptor();  // It may be another folder now.
    log_lock_ = io::lock_lodged_folder(options_.dir / kLogDir);
    if (options_.before_loading) {
      options_.before_loading();
    }
  } else if (purpose == Purpose::kReplace) {
    empty();
  }
}

void Folder::check_can_open() const {
  if (inspect_folder(options_) == FolderState::kPartialCopy) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "data folder \"{}\" holds an unfinished copy", options_.dir.string())
        .with_hint("Start the node in its cluster, and it finishes the copy.");
  }
  // The log is created first, so a checkpoint or a mirror without one is not a creation that was
  // cut short.
  const auto log_dir = options_.dir / kLogDir;
  if ((disk().exists(checkpoint_file()) || disk().exists(options_.dir / kMirrorDir)) &&
      !log::ControlFile::is_in(disk(), log_dir) &&
      !log::ControlFile::is_in(disk(), options_.dir / kMirrorDir)) {
    throw SqlError(sqlstate::kDataCorrupted, "data folder \"{}\" has lost its log",
                   options_.dir.string());
  }
  // With pages, it may be a full copy under the wrong settings. That is refused later, and a page
  // server keeps it either way.
  if (keeping() != Keeping::kEverything && disk().exists(checkpoint_file()) &&
      !disk().exists(pages_dir() / kShardListFile) &&
      (keeping() == Keeping::kShards || !disk().exists(pages_dir()) ||
       disk().list(pages_dir()).empty())) {
    throw SqlError(sqlstate::kDataCorrupted,
                   "data folder \"{}\" has lost its list of shards, or was made for a node that "
                   "stores every page",
                   options_.dir.string());
  }
}

void Folder::mark_unfinished(std::string_view note) const {
  kCopyingFormat.replace(disk(), options_.dir / kCopyingFile, note);
}

std::string Folder::read_copy_note() const {
  const std::filesystem::path file = options_.dir / kCopyingFile;
  return disk().exists(file) ? kCopyingFormat.read(disk(), file) : "";
}

void Folder::remove_log() const {
  disk().remove(options_.dir / kMirrorDir);
  io::remove_lodged_folder(options_.dir / kLogDir);
  disk().remove(options_.dir / kLogDir);
  disk().sync_folder(options_.dir);
}

void Folder::lodge_log() const {
  io::lodge_folder(options_.dir / kLogDir, options_.log_home);
  if (io::devices_of(options_.dir).size() == 1) {
    disk().remove(options_.dir / kLogDir / io::kReserveFile);
  }
}

void Folder::empty() const {
  if (!is_given_up(options_)) {
    mark_unfinished({});
  }
  disk().remove(checkpoint_file());
  disk().remove(pages_dir());
  remove_log();
}

void Folder::mark_whole() const {
  disk().remove(options_.dir / kCopyingFile);
  disk().sync_folder(options_.dir);
}

log::LogOptions Folder::log_options() const {
  const std::filesystem::path mirror = options_.dir / kMirrorDir;
  return {.dir = options_.dir / kLogDir,
          .mirror_dir = options_.mirrors_log || disk().exists(mirror) ? mirror : "",
          .buffer_bytes = log_buffer_bytes(options_),
          .segment_bytes = options_.log_segment_bytes,
          .keep_bytes = options_.keep_log_bytes,
          .holds_all_at_first = options_.keep_log_bytes != 0,
          // It can read no borrowed page that is newer than its replay, so that must not stop.
          .lives_on_its_files = keeping() == Keeping::kNothing && keeps_log(),
          .is_in_memory = !keeps_log(),
          // Sessions have no use for their share of the memory until recovery ends.
          .kept_for_replay_bytes = options_.memory_bytes / 3,
          .disk = options_.disk,
          .on_damage = options_.on_damage};
}

std::size_t Folder::pool_bytes() const {
  return options_.memory_bytes - std::min(options_.memory_bytes, log_buffer_bytes(options_));
}

std::filesystem::path Folder::checkpoint_file() const { return options_.dir / kCheckpointFile; }
std::filesystem::path Folder::pages_dir() const { return options_.dir / kPagesDir; }

}  // namespace baton::pages
