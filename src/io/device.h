// The kernel's interfaces for requests that finish later. Private to this layer. For one thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>

namespace baton::io {

class Device {
 public:
  struct Request {
    unsigned slot;  // Below the depth, and unique among the requests in flight.
    int descriptor;
    std::uint64_t offset;
    std::span<char> blocks;
    bool writes;
  };
  // The result is a count of bytes, or negative for an error.
  using OnResult = absl::FunctionRef<void(unsigned slot, std::int64_t result)>;

  virtual ~Device() = default;

  virtual void add(const Request& request) = 0;
  // Hands what was added to the kernel, and reports what has finished. With `wait`, that is at
  // least one. It makes no system call if there is nothing to hand over or to collect.
  virtual void exchange(bool wait, OnResult on_result) = 0;
  // Whether a request that finishes should ring the doorbell. It may ring all the same.
  virtual void set_ringing(bool ringing) = 0;
};

// These give null if the system forbids the interface, or has none to spare. The doorbell is an
// eventfd, or -1.
std::unique_ptr<Device> open_uring(unsigned depth, int doorbell);
std::unique_ptr<Device> open_aio(unsigned depth, int doorbell);

}  // namespace baton::io
