#include "paging/outbox.h"

#include <chrono>

namespace baton::paging {
namespace {

constexpr std::size_t kPagesWorthSending = 16;
constexpr Duration kLongestGathering = std::chrono::microseconds(300);

}  // namespace

void Outbox::Owed::add(const Question& question) {
  constexpr std::size_t kBytesOfAnyQuestion = 192;
  pages += question.count_pages();
  bytes += kBytesOfAnyQuestion + question.wish.size() + question.more_pages.size() * sizeof(PageId);
}

bool Outbox::await_room_for_questions(Deadline deadline) {
  std::unique_lock lock(mutex_);
  return drained_.wait_until(lock, deadline, [this]() REQUIRES_LOCK(mutex_) {
    return closed_ || unanswered_.bytes < kMostBytesOfQuestions;
  });
}

// Some were answered before this came, so the set is emptied now and then.
void Outbox::withdraw(std::uint64_t ticket) {
  constexpr std::size_t kMostWithdrawn = 16384;
  const std::scoped_lock lock(mutex_);
  if (withdrawn_.size() == kMostWithdrawn) {
    withdrawn_.clear();
  }
  withdrawn_.insert(ticket);
  any_withdrawn_ = true;
}

bool Outbox::is_withdrawn(std::uint64_t ticket) {
  if (!any_withdrawn_) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  return withdrawn_.contains(ticket);
}

void Outbox::expect(Owed owed) {
  const std::scoped_lock lock(mutex_);
  unanswered_.pages += owed.pages;
  unanswered_.bytes += owed.bytes;
}

void Outbox::put(std::string answers, Owed owed) {
  std::unique_lock lock(mutex_);
  const bool was_worth_sending = !ready_.empty() && is_worth_sending();
  ready_bytes_ += answers.size();
  is_full_ = ready_bytes_ >= kMostBytesOfAnswers;
  ready_pages_ += owed.pages;
  ready_.push_back({std::move(answers), owed});
  const bool wakes = ready_.size() == 1 || (!was_worth_sending && is_worth_sending());
  lock.unlock();
  if (wakes) {
    filled_.notify_one();
  }
}

// A packet costs more than a page, so an answer waits a moment for others that are on their way.
bool Outbox::is_worth_sending() const {
  return ready_pages_ >= kPagesWorthSending || ready_pages_ == unanswered_.pages;
}

std::optional<std::string> Outbox::take() {
  std::unique_lock lock(mutex_);
  filled_.wait(lock, [this]() REQUIRES_LOCK(mutex_) { return closed_ || !ready_.empty(); });
  filled_.wait_for(lock, kLongestGathering,
                   [this]() REQUIRES_LOCK(mutex_) { return closed_ || is_worth_sending(); });
  if (closed_) {
    return std::nullopt;
  }
  std::string message;
  for (; !ready_.empty() && message.size() < kMessageBytes; ready_.pop_front()) {
    auto& [bytes, owed] = ready_.front();
    ready_bytes_ -= bytes.size();
    message.empty() ? message.swap(bytes) : void(message += bytes);
    ready_pages_ -= owed.pages;
    unanswered_.pages -= owed.pages;
    unanswered_.bytes -= owed.bytes;
  }
  if (unanswered_.pages == 0 && any_withdrawn_) {
    withdrawn_ = {};
    any_withdrawn_ = false;
  }
  const bool has_room_again = ready_bytes_ < kMostBytesOfAnswers && is_full_.exchange(false);
  drained_.notify_one();
  lock.unlock();
  if (has_room_again) {
    has_room_again_();
  }
  return message;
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
