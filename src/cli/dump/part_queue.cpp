#include "cli/dump/part_queue.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace baton::cli {

PartQueue::PartQueue(std::vector<Part> parts, Progress& progress)
    : progress_(progress),
      parts_(std::move(parts)),
      waiting_(parts_.size()),
      unfinished_(parts_.size()) {
  std::iota(waiting_.begin(), waiting_.end(), 0);
}

std::optional<Assignment> PartQueue::take(const std::string& place, const std::stop_token& stop,
                                          Deadline deadline) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, stop, deadline, [&] { return !waiting_.empty() || unfinished_ == 0; });
  if (waiting_.empty() || stop.stop_requested()) {
    return std::nullopt;
  }
  const std::size_t number = waiting_.front();
  waiting_.pop_front();
  parts_[number].place = place;
  return Assignment{number, parts_[number]};
}

void PartQueue::finish(std::size_t number, const Digest& digest) {
  const std::scoped_lock lock(mutex_);
  parts_.at(number).digest = digest;
  progress_.finish_part();
  if (--unfinished_ == 0) {
    changed_.notify_all();
  }
}

void PartQueue::give_back(std::size_t number) {
  const std::scoped_lock lock(mutex_);
  parts_.at(number).place.clear();
  waiting_.push_front(number);
  changed_.notify_one();
}

std::set<std::string> PartQueue::adopt(const std::string& place, const FinishedParts& finished) {
  const std::scoped_lock lock(mutex_);
  std::set<std::string> adopted;
  std::erase_if(waiting_, [&](std::size_t number) {
    Part& part = parts_[number];
    const auto found = finished.find(part.file);
    if (found == finished.end()) {
      return false;
    }
    part.place = place;
    part.digest = found->second;
    adopted.insert(part.file);
    progress_.finish_part();
    return true;
  });
  unfinished_ -= adopted.size();
  if (!adopted.empty()) {
    progress_.note(
        fmt::format("{} has {} of the {} parts already", place, adopted.size(), parts_.size()));
  }
  changed_.notify_all();
  return adopted;
}

void PartQueue::drop(const std::string& place) {
  const std::scoped_lock lock(mutex_);
  if (unfinished_ > 0) {
    requeue(place);
  }
}

void PartQueue::take_back(const std::string& place) {
  const std::scoped_lock lock(mutex_);
  requeue(place);
}

void PartQueue::requeue(const std::string& place) {
  for (std::size_t number = 0; number < parts_.size(); ++number) {
    if (Part& part = parts_[number]; part.place == place) {
      if (std::exchange(part.digest, {}) != Digest{}) {
        ++unfinished_;
        progress_.redo_part();
      }
      part.place.clear();
      waiting_.push_back(number);
    }
  }
  changed_.notify_all();
}

std::size_t PartQueue::unfinished() const {
  const std::scoped_lock lock(mutex_);
  return unfinished_;
}

std::vector<Part> PartQueue::parts() const {
  const std::scoped_lock lock(mutex_);
  return parts_;
}

}  // namespace baton::cli
