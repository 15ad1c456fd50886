// Keeps clients from taking the file descriptors that the node needs. Thread-safe.
//
// The process's limit is cut into 32 shares. Each use below stops while some shares are still free,
// so the last ones are left for the log, the pages and peers. What the node has open itself is
// measured, since that grows with its data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace baton::runtime {

// The value is how many shares must be free.
enum class DescriptorUse : std::uint8_t {
  kNewSession = 14,
  kTemporaryFile = 12,
  kSlowLogin = 8,
  kNewConnection = 7,  // Far enough to be told that there is no room, or to cancel a statement.
};

// `reclaimable` of the clients' descriptors count as free.
bool has_descriptors_for(DescriptorUse use, std::size_t reclaimable = 0);

// How many callers a port other than SQL's may hold before they have proved themselves.
std::size_t most_unknown_callers();

// Call about once a second or more often, from a thread that may wait.
void measure_descriptors();

// Counts one descriptor as a client's for as long as it lives.
class ClientDescriptor {
 public:
  ClientDescriptor();
  ClientDescriptor(ClientDescriptor&& other) noexcept
      : counts_(std::exchange(other.counts_, false)) {}
  ~ClientDescriptor();

 private:
  bool counts_ = true;
};

}  // namespace baton::runtime
