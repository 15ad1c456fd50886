// What the log remembers beside its records, in one small file. Thread-safe. Every change is
// durable before it can be seen, and readers never wait for the disk.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "base/release.h"
#include "base/thread_mutex.h"
#include "io/disk.h"
#include "log/checksums.h"
#include "log/history.h"

namespace baton::log {

struct Control {
  std::uint64_t segment_bytes = 0;
  Lsn oldest = kLogStart;  // Nothing before this is kept.
  Lsn saved = kLogStart;   // Saved, and durable here: the log can never end before it.
  // An epoch is added before its first record is written, so the last may start at the log's end.
  std::vector<EpochStart> epochs;
  std::vector<EpochStart> losses;  // As in History.
  Lsn files_end{};                 // Each segment from `oldest` up to here has had its file made.
  bool is_all_saved = false;       // Each byte was saved when it came, however old `saved` is.
  Checksum checksum{};             // At `saved`.
  Marks marks = std::make_shared<const std::vector<Mark>>();  // Up to `saved`.
  ClusterVersion version = kFirstClusterVersion;

  History history_to(Lsn end) const { return History{epochs, end, losses}.before(end); }

  bool operator==(const Control&) const = default;
};

class ControlFile {
 public:
  // Reads the file, or creates it from `initial` if the folder is new. Any mirror gets a copy,
  // which stands in for a file that is gone or older.
  ControlFile(io::Disk& disk, const std::filesystem::path& dir, const Control& initial,
              const std::filesystem::path& mirror_dir = {});

  static bool is_in(io::Disk& disk, const std::filesystem::path& dir);

  // Changes nothing. Throws SqlError if the file is missing or damaged.
  static Control read(io::Disk& disk, const std::filesystem::path& dir);
  // Whether it is sound, and has a cluster version that this release does not serve at.
  static bool is_of_earlier_release(io::Disk& disk, const std::filesystem::path& dir);

  Control get() const;
  void change(const std::function<void(Control&)>& edit);
  // Writes the file again if it is damaged, and returns whether it was.
  bool mend();

 private:
  void store(const Control& control) const;

  io::Disk& disk_;
  const std::filesystem::path path_;
  const std::filesystem::path mirror_dir_;
  std::mutex change_mutex_;
  mutable ThreadMutex mutex_;
  Control control_ GUARDED_BY_LOCK(mutex_);
};

}  // namespace baton::log
