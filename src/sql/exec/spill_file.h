// The temporary files of queries, which always give way to the node's own data.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "io/temporary_file.h"
#include "sql/exec/workspace.h"

namespace baton::sql::exec {

// One block.
struct Extent {
  std::uint64_t offset = 0;
  std::size_t bytes = 0;
};

// A file with no name, which only this object ever reads. Thread-safe.
class SpillFile {
 public:
  // Throws 53000 if the node is short of descriptors.
  explicit SpillFile(Workspace& workspace);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Throws 53400 past the workspace's limit, and 53100 if it would leave the disk too little.
  Extent append(std::string_view block) { return {append({&block, 1}), block.size()}; }
  // Gives the offset of the first.
  std::uint64_t append(std::span<const std::string_view> blocks);
  // The two halves of that, for a caller that writes its places again (see TemporaryFile::write).
  std::uint64_t extend(std::size_t bytes);
  void write(std::uint64_t offset, std::span<const std::string_view> blocks);
  // How far the offset moves over this many blocks, with this many bytes among them.
  static std::size_t stored_bytes(std::size_t blocks, std::size_t bytes) {
    return bytes + blocks * io::TemporaryFile::kChecksumBytes;
  }

  // Only whole blocks can be read. Throws XX001 if the disk gives back anything else.
  // The disk starts on the `next` block meanwhile, if one is named.
  void read(Extent extent, std::string& block, Extent next = {}) const {
    read(extent.offset, {&extent.bytes, 1}, block, next);
  }
  // Joins blocks that were appended together.
  void read(std::uint64_t offset, std::span<const std::size_t> lengths, std::string& joined,
            Extent next = {}) const;
  void read(std::uint64_t offset, std::span<const std::size_t> lengths, std::span<char> room,
            Extent next = {}) const;

  // Empties the process's largest file, whose query then fails with 53100 if it uses it again.
  // Returns false if there was none. It blocks the thread.
  static bool sacrifice_largest();

 private:
  void require_room(std::size_t bytes) const;
  void write_behind(Extent extent) const;
  void require_whole() const;

  Workspace& workspace_;
  io::TemporaryFile file_;
  std::atomic<std::uint64_t> size_ = 0;
  std::atomic<bool> is_sacrificed_ = false;
};

}  // namespace baton::sql::exec
