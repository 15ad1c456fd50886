#include "paging/outbox.h"

#include <chrono>

namespace baton::paging {
namespace {

constexpr std::size_t kPagesWorthSending = 16;
constexpr Duration kLongestGathering = std::chrono::microseconds(300);

}  // namespace

bool Outbox::make_room(std::size_t count) {
  std::unique_lock lock(mutex_);
  drained_.wait(
      lock, [this]() REQUIRES_LOCK(mutex_) { return closed_ || unanswered_ < kMostUnanswered; });
  unanswered_ += count;
  return !closed_;
}

void Outbox::put(std::string answers, std::size_t count) {
  const std::scoped_lock lock(mutex_);
  ready_.push_back({std::move(answers), count});
  ready_count_ += count;
  if (ready_.size() == 1 || is_worth_sending()) {
    filled_.notify_one();
  }
}

// A packet costs more than a page, so an answer waits a moment for others that are on their way.
bool Outbox::is_worth_sending() const {
  return ready_count_ >= kPagesWorthSending || ready_count_ == unanswered_;
}

std::optional<std::string> Outbox::take() {
  std::unique_lock lock(mutex_);
  filled_.wait(lock, [this]() REQUIRES_LOCK(mutex_) { return closed_ || !ready_.empty(); });
  filled_.wait_for(lock, kLongestGathering,
                   [this]() REQUIRES_LOCK(mutex_) { return closed_ || is_worth_sending(); });
  std::string message;
  for (; !ready_.empty() && message.size() < kMessageBytes; ready_.pop_front()) {
    Answers& next = ready_.front();
    message = message.empty() ? std::move(next.bytes) : std::move(message) + next.bytes;
    ready_count_ -= next.count;
    unanswered_ -= next.count;
  }
  drained_.notify_one();
  return closed_ ? std::nullopt : std::optional(std::move(message));
}

void Outbox::close() {
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  filled_.notify_one();
  drained_.notify_one();
}

log::Mark Outbox::last_proof() {
  const std::scoped_lock lock(mutex_);
  return last_proof_;
}

void Outbox::set_last_proof(log::Mark proof) {
  const std::scoped_lock lock(mutex_);
  last_proof_ = proof;
}

}  // namespace baton::paging
