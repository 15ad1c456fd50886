#include <liburing.h>

#include <atomic>
#include <cerrno>
#include <mutex>

#include "base/check.h"
#include "io/device.h"

namespace baton::io {
namespace {

// The kernel then finishes requests only when this thread asks, and never interrupts it for that.
// Linux before 6.1 refuses these, and is served by AIO.
constexpr unsigned kSetup =
    IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;

// liburing maps rings by raw system calls, so ThreadSanitizer cannot see that a new ring's address
// was an ended thread's. This orders the two for it.
std::mutex mapping_mutex;

bool map_ring(unsigned depth, io_uring& ring) {
  const std::scoped_lock lock(mapping_mutex);
  return io_uring_queue_init(depth, &ring, kSetup) == 0;
}

class Uring final : public Device {
 public:
  Uring(unsigned depth, int doorbell)
      : is_open_(map_ring(depth, ring_)),
        is_usable_(is_open_ && (doorbell < 0 || io_uring_register_eventfd(&ring_, doorbell) == 0)) {
  }
  Uring(const Uring&) = delete;
  Uring& operator=(const Uring&) = delete;
  ~Uring() override {
    if (is_open_) {
      const std::scoped_lock lock(mapping_mutex);
      io_uring_queue_exit(&ring_);
    }
  }

  bool is_usable() const { return is_usable_; }

  void add(const Request& request) override {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_rw(request.writes ? IORING_OP_WRITE : IORING_OP_READ, entry, request.descriptor,
                     request.blocks.data(), request.blocks.size(), request.offset);
    entry->user_data = request.slot;
  }

  void exchange(bool wait, OnResult on_result) override {
    const bool has_results = (std::atomic_ref(*ring_.sq.kflags).load() & IORING_SQ_TASKRUN) != 0;
    if (wait || has_results || io_uring_sq_ready(&ring_) > 0) {
      const int result =
          wait ? io_uring_submit_and_wait(&ring_, 1) : io_uring_submit_and_get_events(&ring_);
      CHECK(result >= 0 || result == -EINTR || result == -EAGAIN, "io_uring failed with error {}",
            -result);
    }
    for (unsigned ready = io_uring_cq_ready(&ring_); ready > 0; --ready) {
      const io_uring_cqe entry = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
      io_uring_cq_advance(&ring_, 1);
      on_result(entry.user_data, entry.res);
    }
  }

  // Sequentially consistent, so a result either rings or is seen by the exchange that follows.
  void set_ringing(bool ringing) override {
    const unsigned flags = ringing ? 0 : IORING_CQ_EVENTFD_DISABLED;
    if (*ring_.cq.kflags != flags) {
      std::atomic_ref(*ring_.cq.kflags).store(flags);
    }
  }

 private:
  io_uring ring_{};
  const bool is_open_;
  const bool is_usable_;
};

}  // namespace

std::unique_ptr<Device> open_uring(unsigned depth, int doorbell) {
  auto device = std::make_unique<Uring>(depth, doorbell);
  return device->is_usable() ? std::move(device) : nullptr;
}

}  // namespace baton::io
