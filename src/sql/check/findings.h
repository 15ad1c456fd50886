#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

namespace baton::sql::check {

// What is wrong, in sentences for an operator. They name pages and keys, but show no other data.
class Findings {
 public:
  static constexpr std::size_t kMostListed = 100;

  void add(std::string finding) {
    if (++count_ <= kMostListed) {
      listed_.push_back(std::move(finding));
    }
  }

  std::size_t count() const { return count_; }

  std::vector<std::string> list() && {
    if (count_ > kMostListed) {
      listed_.push_back(fmt::format("and {} more", count_ - kMostListed));
    }
    return std::move(listed_);
  }

 private:
  std::size_t count_ = 0;
  std::vector<std::string> listed_;
};

}  // namespace baton::sql::check
