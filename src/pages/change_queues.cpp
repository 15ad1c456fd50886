#include "pages/change_queues.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/bytes.h"

// An item of a chain is one change: a byte with its page's place in the group and its length, and
// then its position and its bytes. A length that does not fit in that byte comes after it.

namespace baton::pages {
namespace {

constexpr std::size_t kChunkBytes = sizeof(Chunk::bytes);
constexpr std::size_t kPlaces = ChangeQueues::kGroupPages;
constexpr std::size_t kShortestItem = 16;  // Of those whose length fits.
constexpr std::size_t kLengthFollows = 256 / kPlaces - 1;
// A chain wastes half a chunk, so the usual one should be no shorter than this.
constexpr std::size_t kShortestChainBytes = 3 * kChunkBytes;

std::size_t chunks_for(std::size_t bytes) { return (bytes + kChunkBytes - 1) / kChunkBytes; }

void add_items(std::size_t place, std::string_view list, std::string& items) {
  for (ByteReader from(list); !from.done();) {
    const char* start = list.end() - from.remaining();
    from.varint();
    const std::string_view position(start, list.end() - from.remaining());
    const std::string_view change = from.sized();
    const std::size_t length = position.size() + change.size();
    const std::size_t code = std::min(length - kShortestItem, kLengthFollows);
    ByteWriter to(items);
    to.fixed(static_cast<std::uint8_t>(code * kPlaces + place));
    if (code == kLengthFollows) {
      to.varint(length);
    }
    to.bytes(position).bytes(change);
  }
}

struct QueueItem {
  std::size_t place;
  std::string_view body;

  static QueueItem read(ByteReader& from) {
    const std::size_t head = from.fixed<std::uint8_t>();
    const std::size_t code = head / kPlaces;
    return {head % kPlaces,
            code == kLengthFollows ? from.sized() : from.bytes(code + kShortestItem)};
  }
  void add_to(std::string& list) const {
    ByteReader from(body);
    from.varint();
    const std::string_view change = from.rest();
    ByteWriter(list).bytes(body.substr(0, body.size() - change.size())).sized(change);
  }
};

}  // namespace

ChangeQueues::~ChangeQueues() {
  chunks_.free(spare_, spare_count_);
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    free_chains(group);
  }
}

void ChangeQueues::free_chains(std::size_t group) {
  for (std::size_t number = 0; number <= groups_[group].last_chain; ++number) {
    if (Chain& each = chain(group, number); each.bytes > 0) {
      chunks_.free(each.newest, chunks_for(each.bytes));
      each = {};
    }
  }
}

std::size_t ChangeQueues::best_last_chain() const {
  const std::size_t chains = chunks_.bytes_for_a_page() * kGroupPages / kShortestChainBytes;
  return std::bit_floor(std::clamp<std::size_t>(chains, 1, kGroupPages)) - 1;
}

// Gives each chunk's part of the bytes from `first` on: its memory, its distance from `first` and
// its length.
template <typename Visit>
void ChangeQueues::visit_backwards(const Chain& chain, std::size_t first,
                                   const Visit& visit) const {
  ChunkId id = chain.newest;
  for (std::size_t end = chain.bytes; end > first; id = chunks_[id].older) {
    const std::size_t start = std::max((end - 1) / kChunkBytes * kChunkBytes, first);
    visit(&chunks_[id].bytes[start % kChunkBytes], start - first, end - start);
    end = start;
  }
}

std::string_view ChangeQueues::read(const Chain& chain, std::size_t first) const {
  thread_local std::string items;
  items.resize(std::max(items.size(), chain.bytes - first));
  visit_backwards(chain, first, [](const char* chunk, std::size_t to, std::size_t length) {
    std::memcpy(&items[to], chunk, length);
  });
  return {items.data(), chain.bytes - first};
}

void ChangeQueues::write(const Chain& chain, std::string_view last_bytes) {
  visit_backwards(chain, chain.bytes - last_bytes.size(),
                  [&](char* chunk, std::size_t from, std::size_t length) {
                    std::memcpy(chunk, &last_bytes[from], length);
                  });
}

void ChangeQueues::take_spare_chunk(Chain& chain) {
  if (spare_count_ == 0) {
    spare_ = chunks_.take_slab();
    spare_count_ = ChunkPool::kChunksInSlab;
  }
  --spare_count_;
  const ChunkId taken = spare_;
  spare_ = std::exchange(chunks_[taken].older, std::exchange(chain.newest, taken));
}

bool ChangeQueues::append(Chain& chain, std::string_view items, ChunkPool::Force force) {
  std::size_t more = chunks_for(chain.bytes + items.size()) - chunks_for(chain.bytes);
  for (; takes_slabs_ && more > 0; --more) {
    take_spare_chunk(chain);
  }
  if (more > 0 && !chunks_.grow(chain.newest, more, force)) {
    return false;
  }
  chain.bytes += items.size();
  write(chain, items);
  return true;
}

// In each new chain, too, the stored items come first.
void ChangeQueues::share_out(std::size_t group, std::size_t last_chain) {
  struct Share {
    std::string stored, fresh;
  };
  std::array<Share, kGroupPages> shares;
  for (std::size_t number = 0; number <= groups_[group].last_chain; ++number) {
    Chain old = std::exchange(chain(group, number), {});
    const std::string_view items = read(old, 0);
    for (ByteReader from(items); !from.done();) {
      const std::size_t start = items.size() - from.remaining();
      Share& share = shares[QueueItem::read(from).place & last_chain];
      (start < old.stored_bytes ? share.stored : share.fresh) +=
          items.substr(start, items.size() - from.remaining() - start);
    }
    chunks_.free(old.newest, chunks_for(old.bytes));
  }
  groups_[group].last_chain = last_chain;
  for (std::size_t number = 0; number <= last_chain; ++number) {
    Chain& made = chain(group, number);
    append(made, shares[number].stored + shares[number].fresh, ChunkPool::Force::kYes);
    made.stored_bytes = shares[number].stored.size();
  }
}

bool ChangeQueues::add(std::size_t page, std::string_view list, ChunkPool::Force force) {
  thread_local std::string items;
  items.clear();
  add_items(page % kGroupPages, list, items);
  groups_.grow_to(page / kGroupPages + 1);
  has_news_.resize(groups_.size());
  Group& group = groups_[page / kGroupPages];
  if (const std::size_t best = best_last_chain(); best != group.last_chain) [[unlikely]] {
    share_out(page / kGroupPages, best);
  }
  std::uint16_t& list_bytes = group.list_bytes[page % kGroupPages];
  if (list_bytes + list.size() > kMostBytes || !append(chain_of(page), items, force)) {
    return false;
  }
  count_ += list_bytes == 0 && !list.empty() ? 1 : 0;
  list_bytes += list.size();
  total_bytes_ += list.size();
  added_bytes_ += list.size();
  has_news_[page / kGroupPages] = true;
  return true;
}

void ChangeQueues::copy(std::size_t page, std::string& out) const {
  __builtin_prefetch(&chain(page / kGroupPages, page & best_last_chain()));
  if (bytes(page) == 0) {
    return;
  }
  for (ByteReader from(read(chain_of(page), 0)); !from.done();) {
    if (const QueueItem item = QueueItem::read(from); item.place == page % kGroupPages) {
      item.add_to(out);
    }
  }
}

void ChangeQueues::clear(std::size_t page) {
  if (bytes(page) == 0) {
    return;
  }
  total_bytes_ -= std::exchange(groups_[page / kGroupPages].list_bytes[page % kGroupPages], 0);
  --count_;
  Chain& shared = chain_of(page);
  thread_local std::string kept;
  kept.clear();
  std::size_t stored_bytes = 0;
  const std::string_view items = read(shared, 0);
  for (ByteReader from(items); !from.done();) {
    const std::size_t start = items.size() - from.remaining();
    if (QueueItem::read(from).place != page % kGroupPages) {
      kept += items.substr(start, items.size() - from.remaining() - start);
      stored_bytes = start < shared.stored_bytes ? kept.size() : stored_bytes;
    }
  }
  chunks_.free(shared.newest, chunks_for(shared.bytes) - chunks_for(kept.size()));
  shared.bytes = kept.size();
  shared.stored_bytes = stored_bytes;
  write(shared, kept);
}

void ChangeQueues::copy_group(std::size_t first, Lists& lists) const {
  std::ranges::for_each(lists, &std::string::clear);
  const std::size_t group = first / kGroupPages;
  for (std::size_t number = 0; first < end() && number <= groups_[group].last_chain; ++number) {
    for (ByteReader from(read(chain(group, number), 0)); !from.done();) {
      const QueueItem item = QueueItem::read(from);
      item.add_to(lists[item.place]);
    }
  }
}

// Forced chunks take the place of the old ones, so as not to come from the heap.
bool ChangeQueues::replace_group(std::size_t first, const Lists& lists, ChunkPool::Force force) {
  const std::size_t index = first / kGroupPages;
  groups_.grow_to(index + 1);
  has_news_.resize(groups_.size());
  if (force == ChunkPool::Force::kYes) {
    free_chains(index);
  }
  const std::size_t last_chain = best_last_chain();
  std::array<Chain, kGroupPages> made;
  thread_local std::string items;
  for (std::size_t place = 0; place < kGroupPages; ++place) {
    items.clear();
    add_items(place, lists[place], items);
    if (!append(made[place & last_chain], items, force)) {
      for (Chain& each : made) {
        chunks_.free(each.newest, chunks_for(each.bytes));
      }
      return false;
    }
  }
  free_chains(index);
  Group& group = groups_[index];
  group.last_chain = last_chain;
  for (std::size_t place = 0; place < kGroupPages; ++place) {
    if (made[place].bytes > 0) {
      chain(index, place) = made[place];
    }
    const std::size_t old = std::exchange(group.list_bytes[place], lists[place].size());
    count_ += (lists[place].empty() ? 0 : 1) - (old == 0 ? 0 : 1);
    total_bytes_ += lists[place].size() - old;
  }
  has_news_[index] = true;
  return true;
}

void ChangeQueues::store(std::size_t first, Part part, Store to) {
  if (first >= end() || (part == Part::kNew && !has_news_[first / kGroupPages])) {
    return;
  }
  has_news_[first / kGroupPages] = false;
  const Group& group = groups_[first / kGroupPages];
  thread_local Lists lists;
  std::ranges::for_each(lists, &std::string::clear);
  for (std::size_t number = 0; number <= group.last_chain; ++number) {
    Chain& each = chain(first / kGroupPages, number);
    for (ByteReader from(read(each, part == Part::kAll ? 0 : each.stored_bytes)); !from.done();) {
      const QueueItem item = QueueItem::read(from);
      item.add_to(lists[item.place]);
    }
    each.stored_bytes = each.bytes;
  }
  for (std::size_t place = 0; place < kGroupPages; ++place) {
    if (!lists[place].empty()) {
      to(first + place, group.list_bytes[place] - lists[place].size(), lists[place]);
    }
  }
}

void ChangeQueues::end_load() {
  takes_slabs_ = false;
  chunks_.free(spare_, std::exchange(spare_count_, 0));
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (std::size_t number = 0; has_news_[group] && number <= groups_[group].last_chain;
         ++number) {
      chain(group, number).stored_bytes = chain(group, number).bytes;
    }
    has_news_[group] = false;
  }
}

}  // namespace baton::pages
