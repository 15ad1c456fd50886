#include "catalog/key_queue.h"

#include <algorithm>

#include "base/bytes.h"

namespace baton::catalog {

void KeyQueue::add(std::uint64_t turn, std::string_view key, const MakeOverflow& make_overflow) {
  if (tail_.size() >= kBlockBytes) {
    if (!overflow_) {
      overflow_ = make_overflow();
    }
    blocks_.push_back({tail_start_, overflow_->append(tail_)});
    tail_start_ += tail_.size();
    tail_.clear();
  }
  ByteWriter(tail_).varint(turn).sized(key);
}

std::string_view KeyQueue::rest_of_block() {
  if (taken_ >= tail_start_) {
    return std::string_view(tail_).substr(taken_ - tail_start_);
  }
  if (taken_ < loaded_start_ || taken_ >= loaded_start_ + loaded_.size()) {
    const auto next = std::ranges::upper_bound(blocks_, taken_, {}, &Block::start);
    const Block& block = *std::prev(next);
    overflow_->read(block.number, loaded_);
    // Going back may have cut off its last keys.
    loaded_.resize((next != blocks_.end() ? next->start : tail_start_) - block.start);
    loaded_start_ = block.start;
  }
  return std::string_view(loaded_).substr(taken_ - loaded_start_);
}

std::uint64_t KeyQueue::first_turn() { return ByteReader(rest_of_block()).varint(); }

std::string_view KeyQueue::take() {
  const std::string_view rest = rest_of_block();
  ByteReader in(rest);
  in.varint();
  const std::string_view key = in.sized();
  taken_ += rest.size() - in.remaining();
  return key;
}

void KeyQueue::go_back(Place place) {
  taken_ = place.taken;
  loaded_ = std::string();
  tail_start_ = std::min(tail_start_, place.end);
  tail_.resize(place.end - tail_start_);
  std::erase_if(blocks_, [&](const Block& block) { return block.start >= place.end; });
  if (blocks_.empty()) {
    overflow_ = nullptr;
  }
  if (place.end == 0) {
    tail_.shrink_to_fit();
    loaded_.shrink_to_fit();
  }
}

}  // namespace baton::catalog
