// A file with no name, which goes through the kernel's cache and ends with this object.
// Thread-safe. Its calls block, and a failure throws SqlError.
//
// Invariant: a read gives what was written there, or throws. The kernel may lose a page that it
// fails to write back, and says so late or never. So bytes go in and come out only as whole blocks,
// each stored with a checksum of its contents, its place and this file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>

#include "runtime/descriptor.h"
#include "runtime/descriptor_budget.h"

namespace baton::io {

class TemporaryFile {
 public:
  static constexpr std::size_t kChecksumBytes = 8;  // What a block takes beyond its own bytes.

  // Throws 53000 if the node is short of descriptors.
  explicit TemporaryFile(const std::filesystem::path& folder);
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  // Throws 53100 if this much more would leave the node's own data too little of the disk.
  void require_room(std::size_t bytes) const;
  // Stores the blocks one after another. Whoever writes a place again must tell the new block
  // from the old one, which the kernel may give instead.
  void write(std::uint64_t offset, std::span<const std::string_view> blocks) const;
  // Reads neighbouring blocks of these lengths. `room` is as long as they are with their checksums,
  // and their bytes end up at its front. Throws XX001 if one is not what was written.
  void read(std::uint64_t offset, std::span<const std::size_t> lengths, std::span<char> room) const;
  // Has the kernel start to read these bytes into its cache, and does not wait for them.
  void read_ahead(std::uint64_t offset, std::size_t bytes) const;
  // Writes out what lies before `written`, and drops what lies before `dropped` from the cache.
  void write_behind(std::uint64_t written, std::uint64_t dropped) const;
  bool empty_out() const;

 private:
  std::uint64_t checksum(std::uint64_t offset, std::string_view block) const;

  const std::filesystem::path folder_;
  const std::uint64_t salt_;
  runtime::ClientDescriptor counted_;
  runtime::Descriptor file_;
};

}  // namespace baton::io
