// Counts what a session keeps between its statements, such as savepoints and prepared statements.
// Taking turns (heap.h) frees none of that, so it is refused before it leaves statements no room.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

namespace baton::runtime::heap {

// So many bytes, counted for the task that first resizes it. Any thread may destroy it.
class Kept {
 public:
  Kept() = default;
  // Throws as require_room_to_keep() does.
  explicit Kept(std::size_t bytes);
  Kept(const Kept& other) { resize(other.bytes_); }
  Kept(Kept&& other) noexcept
      : total_(std::move(other.total_)), bytes_(std::exchange(other.bytes_, 0)) {}
  Kept& operator=(Kept other) noexcept {
    total_.swap(other.total_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Kept() { resize(0); }

  std::size_t bytes() const { return bytes_; }
  // Never refuses.
  void resize(std::size_t bytes) {
    if (bytes != bytes_) {
      change(bytes);
    }
  }

 private:
  void change(std::size_t bytes);

  std::shared_ptr<std::atomic<std::int64_t>> total_;  // Of its task.
  std::size_t bytes_ = 0;
};

// False if what sessions keep has nearly filled the heap, unless the calling task would
// still keep next to nothing with so much more.
bool has_room_to_keep(std::size_t bytes);
// Throws 53200 unless it has.
void require_room_to_keep(std::size_t bytes);

}  // namespace baton::runtime::heap
