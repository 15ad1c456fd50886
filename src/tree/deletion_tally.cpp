#include "tree/deletion_tally.h"

#include <algorithm>
#include <mutex>

#include "base/bytes.h"

namespace baton::tree {
namespace {

constexpr std::size_t kMostEncodedMarks = 256;

}  // namespace

DeletionTally::DeletionTally(std::string_view encoded) {
  if (encoded.empty()) {
    return;
  }
  ByteReader from(encoded);
  total_ = from.varint();
  for (marks_.clear(); !from.done();) {
    marks_.push_back({from.varint(), from.varint()});
  }
}

std::string DeletionTally::encode() const {
  std::string bytes;
  ByteWriter to(bytes);
  const std::scoped_lock lock(lock_);
  to.varint(total_.load());
  const std::size_t stride = marks_.size() / kMostEncodedMarks + 1;
  for (std::size_t index = 0; index < marks_.size(); index += stride) {
    to.varint(marks_[index].page).varint(marks_[index].total);
  }
  return bytes;
}

void DeletionTally::note_opening(std::uint64_t page) {
  const std::scoped_lock lock(lock_);
  const Mark mark{page, total_};
  if (mark.page > marks_.back().page && mark.total > marks_.back().total) {
    marks_.push_back(mark);
  }
}

auto DeletionTally::mark_of(std::uint64_t page) const -> std::deque<Mark>::const_iterator {
  return std::prev(std::ranges::upper_bound(marks_, page, {}, &Mark::page));
}

void DeletionTally::forget_before(std::uint64_t page) {
  const std::scoped_lock lock(lock_);
  marks_.erase(marks_.begin(), mark_of(page));
  marks_.front().page = 0;
}

std::uint64_t DeletionTally::bytes_since(std::uint64_t page) const {
  const std::scoped_lock lock(lock_);
  return total_ - mark_of(page)->total;
}

}  // namespace baton::tree
