// Many disk requests at once, with no other thread involved. Each thread has a queue of its own at
// the kernel. A worker starts and finishes requests between its fibers, and a plain thread does so
// while it waits for them.
//
// Reads land in the queue's buffers, so giving up on a batch leaves the kernel nothing of the
// caller's to write to, and memory does not grow with the number of sessions that wait.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "io/target.h"
#include "runtime/task.h"

namespace baton::io {

inline constexpr std::size_t kMostReadBytes = 16 << 10;

// Reads need no alignment. Neighbours in a batch that are also neighbours on disk are read as one.
struct Request {
  Target* file;
  std::uint64_t offset;
  std::uint32_t bytes;
  const char* to_write = nullptr;
};

// Reads that nobody waits for yet get a quarter of a full queue, unless they are a short report's.
enum class Need : bool { kNow, kSoon };

struct BatchState;

// Destroying it gives up on the reads that are left, on any thread. The files must outlive it.
class Reads {
 public:
  // Runs on the thread that made the batch, outside any fiber, and must not wait. The bytes last
  // until it returns, and are empty if the read failed.
  using OnRead = absl::AnyInvocable<void(std::size_t index, std::string_view bytes)>;

  Reads() = default;
  Reads(std::vector<Request> requests, Need need, OnRead on_read);
  Reads(Reads&& other) noexcept = default;
  Reads& operator=(Reads&& other) noexcept;
  ~Reads();

  explicit operator bool() const { return state_ != nullptr; }

  // Returns at once on another thread than the batch's own. An interrupt is thrown only once the
  // wait has lasted longer than a working disk makes it.
  void wait(runtime::Interruptible interruptible);

 private:
  std::shared_ptr<BatchState> state_;
};

// Blocks the thread, and fails as Target::write() does.
void write_all(std::span<const Request> requests);

}  // namespace baton::io
