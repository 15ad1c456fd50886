#include "pages/read_gate.h"

#include <algorithm>
#include <chrono>
#include <mutex>

namespace baton::pages {
namespace {

// A read has queued if it took longer than this many of the quickest, and the allowance.
constexpr int kSlowFactor = 4;
constexpr Duration kAllowance = std::chrono::microseconds(500);
constexpr double kFallForSlowRead = 0.25;

}  // namespace

ReadGate::Pass ReadGate::enter() {
  admitted_.wait(++tickets_, kNever, runtime::Interruptible::kNo);
  return Pass(this);
}

void ReadGate::leave() {
  std::unique_lock lock(lock_);
  const std::uint64_t admitted = ++finished_ + static_cast<unsigned>(limit_);
  lock.unlock();
  admitted_.advance(admitted);
}

void ReadGate::observe(Duration read_time) {
  const std::scoped_lock lock(lock_);
  quickest_ = std::min(quickest_, read_time);
  const bool queued = read_time > kSlowFactor * quickest_ + kAllowance;
  limit_ = std::clamp<double>(limit_ + (queued ? -kFallForSlowRead : 1 / limit_), kLeastReads,
                              kMostReads);
}

unsigned ReadGate::limit() const {
  const std::scoped_lock lock(lock_);
  return static_cast<unsigned>(limit_);
}

}  // namespace baton::pages
