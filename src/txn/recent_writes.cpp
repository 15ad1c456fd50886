#include "txn/recent_writes.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace baton::txn {
namespace {

// Comes before each commit's keys.
struct CommitHead {
  Lsn position;
  std::uint64_t key_bytes;
};

constexpr std::size_t kWritesBlockBytes = 32 << 10;

}  // namespace

struct RecentWrites::Block {
  explicit Block(std::size_t room)
      : capacity(room), bytes(std::make_unique_for_overwrite<char[]>(room)) {}

  alignas(kCacheLineBytes) std::atomic<std::size_t> size = 0;
  std::atomic<bool> is_full = false;  // Then `size` and `next` are final.
  Lsn last_commit{};
  const std::size_t capacity;
  const std::unique_ptr<char[]> bytes;
  std::weak_ptr<const Block> next;  // So a watch that is left behind keeps one block only.
};

void RecentWrites::start(Watch& watch, Lsn since, Lsn appended) {
  if (watch.writes_ == nullptr && watches_++ == 0) {
    whole_after_ = appended;
  }
  watch.writes_ = this;
  watch.since_ = since;
  if (blocks_.empty()) {
    add_block(0);
  }
  if (since < whole_after_) {
    watch.block_ = nullptr;
    return;
  }
  const std::shared_ptr<Block>& block = since >= appended ? blocks_.back() : blocks_.front();
  if (watch.block_ != block) {
    watch.block_ = block;
  }
  watch.offset_ = since >= appended ? block->size.load(std::memory_order_relaxed) : 0;
}

void RecentWrites::append(Lsn position, std::string_view keys) {
  if (keys.empty()) {
    return;
  }
  const CommitHead head{position, keys.size()};
  const std::size_t bytes = sizeof head + keys.size();
  if (blocks_.back()->size.load(std::memory_order_relaxed) + bytes > blocks_.back()->capacity) {
    add_block(bytes);
  }
  Block& block = *blocks_.back();
  const std::size_t offset = block.size.load(std::memory_order_relaxed);
  std::memcpy(&block.bytes[offset], &head, sizeof head);
  std::memcpy(&block.bytes[offset + sizeof head], keys.data(), keys.size());
  block.last_commit = position;
  block.size.store(offset + bytes, std::memory_order_release);
}

void RecentWrites::add_block(std::size_t least_bytes) {
  auto block = std::make_shared<Block>(std::max(least_bytes, kWritesBlockBytes));
  bytes_ += block->capacity;
  if (!blocks_.empty()) {
    blocks_.back()->next = block;
    blocks_.back()->is_full.store(true, std::memory_order_release);
  }
  blocks_.push_back(std::move(block));
  drop_old_blocks();
}

void RecentWrites::drop_old_blocks() {
  while (blocks_.size() > 1 && (blocks_.front().use_count() == 1 || bytes_ > most_bytes_)) {
    whole_after_ = std::max(whole_after_, blocks_.front()->last_commit);
    bytes_ -= blocks_.front()->capacity;
    blocks_.pop_front();
  }
}

RecentWrites::Watch::Found RecentWrites::Watch::walk(Test conflicts, Lsn through,
                                                     Place& place) const {
  for (const Block* block = block_.get(); block != nullptr; block = place.later_block.get()) {
    const bool is_full = block->is_full.load(std::memory_order_acquire);
    for (const std::size_t size = block->size.load(std::memory_order_acquire);
         place.offset < size;) {
      CommitHead head{};
      std::memcpy(&head, &block->bytes[place.offset], sizeof head);
      if (head.position > through) {
        return Found::kNothing;
      }
      if (head.position > since_ &&
          conflicts({&block->bytes[place.offset + sizeof head], head.key_bytes})) {
        return Found::kConflict;
      }
      place.offset += sizeof head + head.key_bytes;
    }
    if (!is_full) {
      return Found::kNothing;
    }
    place = {block->next.lock(), 0};
  }
  return Found::kForgotten;
}

RecentWrites::Watch::Found RecentWrites::Watch::look(Test conflicts, Lsn through) const {
  Place place{nullptr, offset_};
  return walk(conflicts, through, place);
}

RecentWrites::Watch::Found RecentWrites::Watch::pass(Test conflicts, Lsn through) {
  Place place{nullptr, offset_};
  const Found found = walk(conflicts, through, place);
  if (found == Found::kNothing) {
    offset_ = place.offset;
    if (place.later_block) {
      block_ = std::move(place.later_block);
    }
  }
  return found;
}

void RecentWrites::Watch::end() {
  if (writes_ != nullptr) {
    block_ = nullptr;
    --std::exchange(writes_, nullptr)->watches_;
  }
}

}  // namespace baton::txn
