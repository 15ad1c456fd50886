// A file with no name, which goes through the kernel's cache and ends with this object.
// Thread-safe. Its calls block, and a failure throws SqlError.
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
  // Throws 53000 if the node is short of descriptors.
  explicit TemporaryFile(const std::filesystem::path& folder);
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  // Throws 53100 if this much more would leave the node's own data too little of the disk.
  void require_room(std::size_t bytes) const;
  void write(std::uint64_t offset, std::string_view bytes) const;
  void read(std::uint64_t offset, std::span<char> bytes) const;
  // Writes out what lies before `written`, and drops what lies before `dropped` from the cache.
  void write_behind(std::uint64_t written, std::uint64_t dropped) const;
  bool empty_out() const;

 private:
  runtime::ClientDescriptor counted_;
  runtime::Descriptor file_;
};

}  // namespace baton::io
