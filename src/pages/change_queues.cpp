#include "pages/change_queues.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace baton::pages {
namespace {

constexpr std::size_t kChunkBytes = sizeof(Chunk::bytes);

std::size_t chunks_for(std::size_t bytes) { return (bytes + kChunkBytes - 1) / kChunkBytes; }

}  // namespace

ChangeQueues::~ChangeQueues() {
  for (const Queue& queue : queues_) {
    chunks_.free(queue.newest);
  }
}

// Gives each chunk's part of the bytes from `first` on: its memory, its distance from `first` and
// its length.
template <typename Visit>
void ChangeQueues::visit_backwards(const Queue& queue, std::size_t first,
                                   const Visit& visit) const {
  ChunkId id = queue.newest;
  for (std::size_t end = queue.bytes; end > first; id = chunks_[id].older) {
    const std::size_t start = std::max((end - 1) / kChunkBytes * kChunkBytes, first);
    visit(&chunks_[id].bytes[start % kChunkBytes], start - first, end - start);
    end = start;
  }
}

bool ChangeQueues::add(std::size_t page, std::string_view list, ChunkPool::Force force) {
  queues_.grow_to(page + 1);
  Queue& queue = queues_[page];
  const std::size_t before = queue.bytes;
  const std::size_t more = chunks_for(before + list.size()) - chunks_for(before);
  if (before + list.size() > kMostBytes || (more > 0 && !chunks_.grow(queue.newest, more, force))) {
    return false;
  }
  queue.bytes += list.size();
  total_bytes_ += list.size();
  count_ += before == 0 ? 1 : 0;
  visit_backwards(queue, before, [&](char* chunk, std::size_t from, std::size_t length) {
    std::memcpy(chunk, &list[from], length);
  });
  return true;
}

void ChangeQueues::copy(std::size_t page, std::size_t first, std::string& out) const {
  if (bytes(page) > first) {
    const std::size_t start = out.size();
    out.resize(start + bytes(page) - first);
    visit_backwards(queues_[page], first,
                    [&](const char* chunk, std::size_t to, std::size_t length) {
                      std::memcpy(&out[start + to], chunk, length);
                    });
  }
}

void ChangeQueues::clear(std::size_t page) {
  if (bytes(page) > 0) {
    total_bytes_ -= bytes(page);
    --count_;
    chunks_.free(std::exchange(queues_[page], {}).newest);
  }
}

}  // namespace baton::pages
