// The file system as the log and the page store see it, so that tests can pass one that loses and
// tears writes. Thread-safe. Every call blocks, and a failure throws SqlError.
//
// After a power cut, each 512-byte sector of an unsynced write is either old or new, and a name is
// sure to be there, or gone, only once its folder has been synced.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/fullness.h"
#include "io/target.h"

namespace baton::io {

// Bypasses the kernel's cache. Buffers, offsets and lengths are multiples of kBlockBytes.
class File : public Target {
 public:
  virtual void write_and_sync(std::uint64_t offset, std::span<const char> blocks) = 0;
  virtual void sync() = 0;

  virtual std::uint64_t size() = 0;
  // Growing reserves the space.
  virtual void resize(std::uint64_t bytes) = 0;

  // Takes a lock that lasts until this object or its process ends. False if another has it.
  virtual bool try_lock() = 0;
};

class Disk {
 public:
  using Path = std::filesystem::path;
  enum class Create : bool { kNo, kIfMissing };

  virtual ~Disk() = default;

  virtual std::unique_ptr<File> open(const Path& file, Create create) = 0;
  virtual bool exists(const Path& path) = 0;
  virtual std::vector<std::string> list(const Path& folder) = 0;
  virtual void rename(const Path& from, const Path& to) = 0;
  // Removes a file, or a folder with all that is in it, if it exists.
  virtual void remove(const Path& path) = 0;
  // Durably, with any missing parents.
  virtual void create_folder(const Path& folder) = 0;
  virtual void sync_folder(const Path& folder) = 0;

  // These are cheap, and never wait for the disk.
  virtual bool allows(DiskUse /*use*/) const { return true; }
  bool is_out_of_room() const { return !allows(DiskUse::kWaiting); }

  static constexpr std::uint64_t kEndlessBytes = std::uint64_t{1} << 60;
  // Gives the bytes that are free now. From now on, so many of them count as taken.
  virtual std::uint64_t measure_free(std::uint64_t /*promised*/) { return kEndlessBytes; }
};

Disk& system_disk();

}  // namespace baton::io
