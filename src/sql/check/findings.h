#pragma once

#include <fmt/core.h>

#include <mutex>
#include <string>
#include <vector>

namespace baton::sql::check {

// What is wrong, in sentences for an operator. They name pages and keys, but show no other data.
class Findings {
 public:
  static constexpr std::size_t kMostListed = 100;

  // Only this is thread-safe.
  void add(std::string finding) {
    const std::scoped_lock lock(mutex_);
    if (++count_ <= kMostListed) {
      listed_.push_back(std::move(finding));
    }
  }

  bool is_empty() const { return count_ == 0; }
  void clear() {
    count_ = 0;
    listed_.clear();
  }

  std::vector<std::string> list() && {
    if (count_ > kMostListed) {
      listed_.push_back(fmt::format("and {} more", count_ - kMostListed));
    }
    return std::move(listed_);
  }

 private:
  std::mutex mutex_;
  std::size_t count_ = 0;
  std::vector<std::string> listed_;
};

}  // namespace baton::sql::check
