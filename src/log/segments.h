// The log's files. Each holds one header block and then a fixed stretch of the log, and is named by
// the position where that stretch starts.
//
// Files ahead of the log's end are made ready, full size and already written to, so that syncing a
// batch changes no file system metadata.
//
// One thread at a time may write, one may recycle and prepare, and any may read.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "base/thread_mutex.h"
#include "io/disk.h"
#include "io/memory.h"
#include "io/remover.h"

namespace baton::log {

class Segments {
 public:
  // What write() waits for if the next file is missing and the disk has no room for it.
  enum class Awaits : bool { kRoom, kRoomOrOldFile };

  // Before write() first puts anything in a file, `on_entering` gets that segment's end.
  Segments(io::Disk& disk, std::filesystem::path dir, std::uint64_t segment_bytes,
           std::function<void(Lsn)> on_entering = {}, Awaits awaits = Awaits::kRoom);

  // Each then stands in for the other's unreadable blocks. Call before anything is read.
  void pair_with(Segments& twin) {
    twin_ = &twin;
    twin.twin_ = this;
  }

  std::uint64_t bytes_in_each() const { return bytes_; }
  Lsn segment_start(Lsn position) const { return Lsn{raw(position) / bytes_ * bytes_}; }
  Lsn segment_end(Lsn position) const { return segment_start(position) + bytes_; }
  bool has(Lsn position) const;
  bool allows(io::DiskUse use) const { return disk_.allows(use); }
  // With kRoomOrOldFile, waits until the file with `position` is there. Otherwise does nothing.
  void await_file(Lsn position);
  // Whether someone waits for an old file.
  bool needs_old_file() const {
    return awaits_ == Awaits::kRoomOrOldFile && disk_.is_out_of_room();
  }
  // The start of the first segment that is there, after the one with `position`.
  std::optional<Lsn> first_after(Lsn position) const;

  // Where the files end that follow one another, durably, from the one with `position`. It looks
  // no further than the next, so that spare ones are not promised.
  Lsn files_end(Lsn position) const;
  // Whether a file is too short for its part of [from, to), or is missing before `files_end`.
  bool lacks_part_of(Lsn from, Lsn to, Lsn files_end) const;

  // Positions and lengths are whole blocks. A missing segment reads as zeros. So does a block that
  // the disk cannot give and no twin can, and the last such is returned.
  enum class Twin : bool { kIgnored, kAsked };
  std::optional<Lsn> read(Lsn from, std::span<char> blocks, Twin twin = Twin::kAsked) const;
  // How many blocks the twin has given.
  std::uint64_t blocks_from_twin() const { return blocks_from_twin_.load(); }
  enum class Sync : bool { kNo, kYes };
  void write(Lsn from, std::span<const char> blocks, Sync sync = Sync::kYes);
  // Durably writes over old log, which the writing thread has left for good. From any thread.
  void overwrite(Lsn from, std::span<const char> blocks);
  // Syncs what an earlier process may have written to [from, to) just before it died.
  void sync(Lsn from, Lsn to) const;

  // Moves the files before `oldest` ahead of `end`, or removes them if there are enough there.
  void recycle_before(Lsn oldest, Lsn end);
  // If room is tight, removes all but a few of the files ahead. None before `files_end` goes.
  void shed_spares(Lsn end, Lsn files_end);
  // Works on one more file if few lie ahead of `end`. Returns whether it finished one. While one
  // is ready, the next is filled only a little faster than the log grows.
  bool prepare_ahead(Lsn end);
  bool is_preparing() const { return draft_ != nullptr; }
  // A commit's sync waits for whatever the disk has queued.
  static constexpr std::uint64_t kFillStepBytes = 128 << 10;

 private:
  using Path = std::filesystem::path;

  Path path_of(Lsn start) const;
  std::unique_ptr<io::File> open(Lsn start) const;
  std::unique_ptr<io::File> create_draft(const Path& path) const;
  std::unique_ptr<io::File> open_or_create(Lsn start);
  bool is_first(Lsn start) const;
  bool try_create(Lsn start);
  template <typename Bytes, typename Visit>
  void for_each_part(Lsn from, std::span<Bytes> blocks, Visit visit) const;
  bool read_from_twin(Lsn position, std::span<char> block) const;
  std::size_t count_ahead(Lsn end) const;
  bool fill_ahead(Lsn end);
  void install_ahead(const Path& file, Lsn end);

  io::Disk& disk_;
  const Path dir_;
  const std::uint64_t bytes_;
  const std::function<void(Lsn)> on_entering_;
  const Awaits awaits_;
  const Segments* twin_ = nullptr;
  mutable std::atomic<std::uint64_t> blocks_from_twin_ = 0;

  // Taken first, by whoever adds a segment or decides to. It may be held while a file waits for
  // room, and the next never is, so that reading goes on.
  mutable std::mutex adding_;
  mutable ThreadMutex mutex_;
  std::set<Lsn> present_ GUARDED_BY_LOCK(mutex_);
  Lsn last_entered_ GUARDED_BY_LOCK(mutex_){};  // The furthest segment that was written to.
  std::set<Lsn> unsynced_names_
      GUARDED_BY_LOCK(mutex_);  // Present, but perhaps not after a power cut.

  std::unique_ptr<io::File> writing_;
  Lsn writing_start_{};

  const io::Mapping zeros_{kFillStepBytes};
  std::unique_ptr<io::File> draft_;
  std::uint64_t filled_bytes_ = 0;

  io::Remover remover_;
};

}  // namespace baton::log
