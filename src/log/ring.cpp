#include "log/ring.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/schedule_point.h"
#include "log/frame.h"
#include "runtime/task.h"

namespace baton::log {
namespace {

constexpr std::size_t kMinBytes = 1 << 20;
static_assert(kMinBytes >= 2 * kMaxRecordBytes + io::kBlockBytes);

}  // namespace

Ring::Ring(std::size_t bytes) : memory_(std::bit_floor(std::max(bytes, kMinBytes))) {}

void Ring::reset(Lsn end, std::string_view tail) {
  first_ = Lsn{raw(end) - tail.size()};
  put(raw(first_), tail);
  reserved_.store(raw(end));
  release_before(first_);
}

Ring::Slot& Ring::claim_slot(std::uint64_t start) {
  for (std::size_t index = runtime::thread_index();; ++index) {
    Slot& slot = slots_[index % kSlots];
    if (std::uint64_t idle = kIdle; slot.copying_from.compare_exchange_strong(idle, start)) {
      return slot;
    }
  }
}

template <typename Fill>
std::optional<Lsn> Ring::reserve_and(std::size_t bytes, Lsn latest_end, Fill fill) {
  const std::uint64_t limit = std::min(limit_.load(), raw(latest_end));
  std::uint64_t start = reserved_.load();
  Slot& slot = claim_slot(start);
  do {
    if (start + bytes > limit) {
      slot.copying_from.store(kIdle, std::memory_order_release);
      return std::nullopt;
    }
    slot.copying_from.store(start, std::memory_order_release);
  } while (!reserved_.compare_exchange_weak(start, start + bytes));
  io::optimistic_fence(std::memory_order_release);
  schedule_point("log.append.reserved");
  fill(start);
  slot.copying_from.store(kIdle, std::memory_order_release);
  return Lsn{start + bytes};
}

std::optional<Lsn> Ring::try_append(RecordType type, std::string_view payload, Lsn latest_end) {
  return reserve_and(sizeof(Frame) + payload.size(), latest_end, [&](std::uint64_t start) {
    const Frame frame = Frame::of(type, payload, Lsn{start});
    put(start, {reinterpret_cast<const char*>(&frame), sizeof frame});
    put(start + sizeof frame, payload);
  });
}

std::optional<Lsn> Ring::try_append_framed(std::string_view records) {
  return reserve_and(records.size(), Lsn{UINT64_MAX},
                     [&](std::uint64_t start) { put(start, records); });
}

Lsn Ring::filled() const {
  std::uint64_t end = reserved_.load();
  for (const Slot& slot : slots_) {
    end = std::min(end, slot.copying_from.load());
  }
  return Lsn{end};
}

void Ring::put(std::uint64_t position, std::string_view bytes) {
  const std::size_t offset = position & (capacity() - 1);
  const std::size_t before_wrap = bytes.copy(memory_.data() + offset, capacity() - offset);
  bytes.substr(before_wrap).copy(memory_.data(), capacity());
}

bool Ring::holds(Lsn from) const { return from >= first_ && reserved() <= from + capacity(); }

bool Ring::copy(Lsn from, std::span<char> out) const {
  if (!holds(from)) {
    return false;
  }
  const std::size_t offset = raw(from) & (capacity() - 1);
  const std::size_t before_wrap = std::min(out.size(), capacity() - offset);
  {
    const io::RacyReads racy;
    std::memcpy(out.data(), memory_.data() + offset, before_wrap);
    std::memcpy(out.data() + before_wrap, memory_.data(), out.size() - before_wrap);
  }
  io::optimistic_fence(std::memory_order_acquire);
  return holds(from);
}

}  // namespace baton::log
