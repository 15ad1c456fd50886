#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace baton::io {

// Direct I/O needs addresses, offsets and lengths that are multiples of this.
inline constexpr std::size_t kBlockBytes = 4096;
inline constexpr std::uint32_t kSectorBytes = 512;

constexpr std::uint64_t round_down_to_block(std::uint64_t bytes) {
  return bytes / kBlockBytes * kBlockBytes;
}
constexpr std::uint64_t round_up_to_block(std::uint64_t bytes) {
  return round_down_to_block(bytes + kBlockBytes - 1);
}

// A file, as batches of requests see it. Buffers, offsets and lengths are whole blocks, unless it
// takes sectors.
class Target {
 public:
  virtual ~Target() = default;

  // These block, and throw SqlError. Whatever lies past the end of the file reads as zeros.
  virtual void read(std::uint64_t offset, std::span<char> blocks) = 0;
  virtual void write(std::uint64_t offset, std::span<const char> blocks) = 0;

  // Whether a read's offset and length need only be whole sectors. It makes no system call.
  virtual bool can_read_sectors() const { return false; }
  // Whether a write's offset and length need only be whole sectors.
  virtual bool can_write_sectors() const { return false; }

  // For the kernel's queues. A simulated file has none, and gives -1.
  virtual int descriptor() const { return -1; }
  // A batch's read from such a file is made when this says so, which lets tests reorder them.
  virtual bool is_ready_to_read() { return true; }
};

}  // namespace baton::io
