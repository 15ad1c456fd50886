#include "replication/acceptor.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <exception>
#include <thread>

#include "runtime/descriptor_budget.h"
#include "runtime/thread.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxConnections = 2048;
constexpr Duration kAuthenticationLimit = 5s;
constexpr Duration kLongestWaitForThread = 5s;

}  // namespace

void converse_on_thread(Channel& channel, const std::function<void()>& work) {
  channel.leave_fiber();
  std::exception_ptr error;
  runtime::Watermark done;
  std::jthread thread([&] {
    runtime::describe_thread("peer");
    try {
      work();
    } catch (...) {
      error = std::current_exception();
    }
    done.advance(1);
  });
  done.wait(1, kNever, runtime::Interruptible::kNo);
  thread.join();
  if (error) {
    std::rethrow_exception(error);
  }
}

void ThreadQuota::converse(Channel& channel, const std::function<void()>& work) {
  std::unique_lock lock(mutex_);
  for (const Deadline deadline = after(kLongestWaitForThread); free_ == 0;) {
    if (Clock::now() >= deadline) {
      throw runtime::NetworkError("too many callers are being served");
    }
    freed_.wait_until(lock, deadline);
  }
  --free_;
  lock.unlock();
  const absl::Cleanup gives_back = [&] {
    const std::scoped_lock again(mutex_);
    ++free_;
    freed_.notify_one();
  };
  converse_on_thread(channel, work);
}

Acceptor::Acceptor(runtime::Listener listener, Secret secret, std::function<void(Channel&)> serve,
                   Serves serves)
    : listener_(std::move(listener)),
      secret_(std::move(secret)),
      serve_(std::move(serve)),
      serves_(serves) {
  scheduler_.spawn([this] { accept_peers(); });
}

Acceptor::~Acceptor() { listener_.shutdown(); }

// A peer proves itself at once, so the caller who has taken longest goes.
bool Acceptor::make_room() {
  const auto is_full = [&] {
    return callers_ >= kMaxConnections || unproved_.size() >= runtime::most_unknown_callers();
  };
  if (is_full() && !unproved_.empty()) {
    Channel* const oldest = unproved_.front();
    oldest->shutdown();
    while (!unproved_.empty() && unproved_.front() == oldest) {
      runtime::sleep_for(100us);
    }
  }
  return !is_full();
}

void Acceptor::accept_peers() {
  runtime::describe_thread("peers");  // Beacons come this way, so it goes before queries.
  while (std::optional<runtime::Socket> socket = listener_.accept(kNever)) {
    if (make_room()) {
      try {
        auto channel = std::make_unique<Channel>(*std::move(socket));
        Channel* const caller = channel.get();
        scheduler_.spawn([this, channel = std::move(channel)] {
          run(*channel);
          --callers_;
        });
        ++callers_;
        unproved_.push_back(caller);
      } catch (const std::system_error& error) {
        spdlog::warn("cannot accept a peer: {}", error.what());
      }
    }
    runtime::yield_if_due();
  }
  closed_ = true;
  for (Channel* channel : channels_) {
    channel->shutdown();
  }
}

void Acceptor::run(Channel& channel) {
  channels_.insert(&channel);
  if (closed_) {
    channel.shutdown();
  }
  try {
    {
      const absl::Cleanup counts = [&] { unproved_.erase(std::ranges::find(unproved_, &channel)); };
      channel.authenticate(Channel::Side::kAcceptor, secret_, after(kAuthenticationLimit));
    }
    serves_ == Serves::kOnFiber ? serve_(channel)
                                : converse_on_thread(channel, [&] { serve_(channel); });
  } catch (const std::exception& error) {
    spdlog::debug("a peer's connection ended: {}", error.what());
  }
  channels_.erase(&channel);
}

}  // namespace baton::replication
