#include <libaio.h>

#include <cerrno>
#include <vector>

#include "base/check.h"
#include "io/device.h"

namespace baton::io {
namespace {

class Aio final : public Device {
 public:
  Aio(io_context_t context, unsigned depth, int doorbell)
      : context_(context), doorbell_(doorbell), requests_(depth), results_(depth) {}
  Aio(const Aio&) = delete;
  Aio& operator=(const Aio&) = delete;
  ~Aio() override { io_destroy(context_); }

  void add(const Request& request) override {
    iocb* entry = added_.emplace_back(&requests_[request.slot]);
    (request.writes ? io_prep_pwrite : io_prep_pread)(
        entry, request.descriptor, request.blocks.data(), request.blocks.size(), request.offset);
    if (doorbell_ >= 0) {
      io_set_eventfd(entry, doorbell_);
    }
  }

  void exchange(bool wait, OnResult on_result) override {
    // The kernel stops at a request that it refuses, and names the error when that one is first.
    for (std::span<iocb*> left(added_); !left.empty();) {
      const int taken = io_submit(context_, left.size(), left.data());
      if (taken <= 0) {
        on_result(left.front() - requests_.data(), -EIO);
        wait = false;
      }
      left = left.subspan(std::max(taken, 1));
    }
    added_.clear();
    // With no time to wait, libaio looks at the kernel's ring and makes no call if that is empty.
    timespec no_time{};
    const int count = io_getevents(context_, wait ? 1 : 0, results_.size(), results_.data(),
                                   wait ? nullptr : &no_time);
    CHECK(count >= 0 || count == -EINTR, "io_getevents failed with error {}", -count);
    for (const io_event& result : std::span(results_).first(std::max(count, 0))) {
      on_result(result.obj - requests_.data(), static_cast<std::int64_t>(result.res));
    }
  }

  void set_ringing(bool /*ringing*/) override {}

 private:
  io_context_t context_;
  const int doorbell_;
  std::vector<iocb> requests_;  // By slot.
  std::vector<iocb*> added_;
  std::vector<io_event> results_;
};

}  // namespace

std::unique_ptr<Device> open_aio(unsigned depth, int doorbell) {
  io_context_t context{};
  return io_setup(depth, &context) == 0 ? std::make_unique<Aio>(context, depth, doorbell) : nullptr;
}

}  // namespace baton::io
