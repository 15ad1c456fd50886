#include "pages/change_queues.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"

// An item of a group is one change: a byte with its page's place in the group and its length, and
// then its position and its bytes. A length that does not fit in that byte comes after it.

namespace baton::pages {
namespace {

constexpr std::size_t kChunkBytes = sizeof(Chunk::bytes);
constexpr std::size_t kPlaces = ChangeQueues::kGroupPages;
constexpr std::size_t kShortestItem = 16;  // Of those whose length fits.
constexpr std::size_t kLengthFollows = 256 / kPlaces - 1;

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
    const auto position = from.varint();
    ByteWriter(list).varint(position).sized(from.rest());
  }
};

}  // namespace

ChangeQueues::~ChangeQueues() {
  for (Group& group : groups_) {
    chunks_.free(group.newest, chunks_for(group.bytes));
  }
}

// Gives each chunk's part of the bytes from `first` on: its memory, its distance from `first` and
// its length.
template <typename Visit>
void ChangeQueues::visit_backwards(const Group& group, std::size_t first,
                                   const Visit& visit) const {
  ChunkId id = group.newest;
  for (std::size_t end = group.bytes; end > first; id = chunks_[id].older) {
    const std::size_t start = std::max((end - 1) / kChunkBytes * kChunkBytes, first);
    visit(&chunks_[id].bytes[start % kChunkBytes], start - first, end - start);
    end = start;
  }
}

std::string_view ChangeQueues::read(const Group& group, std::size_t first) const {
  thread_local std::string items;
  items.resize(std::max(items.size(), group.bytes - first));
  visit_backwards(group, first, [](const char* chunk, std::size_t to, std::size_t length) {
    std::memcpy(&items[to], chunk, length);
  });
  return {items.data(), group.bytes - first};
}

void ChangeQueues::write(const Group& group, std::string_view last_bytes) {
  visit_backwards(group, group.bytes - last_bytes.size(),
                  [&](char* chunk, std::size_t from, std::size_t length) {
                    std::memcpy(chunk, &last_bytes[from], length);
                  });
}

bool ChangeQueues::add(std::size_t page, std::string_view list, ChunkPool::Force force) {
  thread_local std::string items;
  items.clear();
  add_items(page % kGroupPages, list, items);
  groups_.grow_to(page / kGroupPages + 1);
  has_news_.resize(groups_.size());
  Group& group = groups_[page / kGroupPages];
  std::uint16_t& list_bytes = group.list_bytes[page % kGroupPages];
  const std::size_t more = chunks_for(group.bytes + items.size()) - chunks_for(group.bytes);
  if (list_bytes + list.size() > kMostBytes ||
      (more > 0 && !chunks_.grow(group.newest, more, force))) {
    return false;
  }
  count_ += list_bytes == 0 && !list.empty() ? 1 : 0;
  list_bytes += list.size();
  total_bytes_ += list.size();
  group.bytes += items.size();
  has_news_[page / kGroupPages] = true;
  write(group, items);
  return true;
}

void ChangeQueues::copy(std::size_t page, std::string& out) const {
  if (bytes(page) == 0) {
    return;
  }
  for (ByteReader from(read(groups_[page / kGroupPages], 0)); !from.done();) {
    if (const QueueItem item = QueueItem::read(from); item.place == page % kGroupPages) {
      item.add_to(out);
    }
  }
}

void ChangeQueues::clear(std::size_t page) {
  if (bytes(page) == 0) {
    return;
  }
  Group& group = groups_[page / kGroupPages];
  total_bytes_ -= std::exchange(group.list_bytes[page % kGroupPages], 0);
  --count_;
  thread_local std::string kept;
  kept.clear();
  std::size_t stored_bytes = 0;
  const std::string_view items = read(group, 0);
  for (ByteReader from(items); !from.done();) {
    const std::size_t start = items.size() - from.remaining();
    if (QueueItem::read(from).place != page % kGroupPages) {
      kept += items.substr(start, items.size() - from.remaining() - start);
      stored_bytes = start < group.stored_bytes ? kept.size() : stored_bytes;
    }
  }
  chunks_.free(group.newest, chunks_for(group.bytes) - chunks_for(kept.size()));
  group.bytes = kept.size();
  group.stored_bytes = stored_bytes;
  write(group, kept);
}

void ChangeQueues::store(std::size_t first, Part part, Store to) {
  if (part == Part::kNew && !has_news_[first / kGroupPages]) {
    return;
  }
  has_news_[first / kGroupPages] = false;
  Group& group = groups_[first / kGroupPages];
  thread_local std::array<std::string, kGroupPages> lists;
  std::ranges::for_each(lists, &std::string::clear);
  for (ByteReader from(read(group, part == Part::kAll ? 0 : group.stored_bytes)); !from.done();) {
    const QueueItem item = QueueItem::read(from);
    item.add_to(lists[item.place]);
  }
  group.stored_bytes = group.bytes;
  for (std::size_t place = 0; place < kGroupPages; ++place) {
    if (!lists[place].empty()) {
      to(first + place, group.list_bytes[place] - lists[place].size(), lists[place]);
    }
  }
}

void ChangeQueues::mark_all_stored() {
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    if (has_news_[group]) {
      groups_[group].stored_bytes = groups_[group].bytes;
      has_news_[group] = false;
    }
  }
}

}  // namespace baton::pages
