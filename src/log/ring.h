// The newest log, in memory. Thread-safe, apart from reset().
//
// An appender reserves its bytes with one compare-and-swap and copies them in afterwards. It names
// its start in a slot before it reserves, so whoever reads reserved() and then every slot knows a
// position below which all copying has finished. No appender waits while it has a slot.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/ids.h"
#include "base/spin_lock.h"
#include "io/memory.h"
#include "log/record.h"

namespace baton::log {

class Ring {
 public:
  // Uses the largest power of two within `bytes`, and at least 1 MiB.
  explicit Ring(std::size_t bytes);

  // Starts again with only `tail`, the bytes just before `end`.
  void reset(Lsn end, std::string_view tail);

  // Each returns the new end, or nothing if there is no room yet, or none before `latest_end`.
  std::optional<Lsn> try_append(RecordType type, std::string_view payload,
                                Lsn latest_end = Lsn{UINT64_MAX});
  std::optional<Lsn> try_append_framed(std::string_view records);

  // Lets appenders overwrite the bytes before `position`.
  void release_before(Lsn position) { limit_.store(raw(position) + memory_.size()); }

  std::size_t capacity() const { return memory_.size(); }
  Lsn reserved() const { return Lsn{reserved_.load()}; }
  // A record boundary before which every byte is in place. A later call may return a lower one.
  Lsn filled() const;

  // Copies filled bytes. Returns false if they are no longer all here.
  bool copy(Lsn from, std::span<char> out) const;
  bool holds(Lsn from) const;

 private:
  static constexpr std::uint64_t kIdle = ~std::uint64_t{0};
  static constexpr std::size_t kSlots = 32;

  struct alignas(kCacheLineBytes) Slot {
    std::atomic<std::uint64_t> copying_from = kIdle;
  };

  template <typename Fill>
  std::optional<Lsn> reserve_and(std::size_t bytes, Lsn latest_end, Fill fill);
  Slot& claim_slot(std::uint64_t start);
  void put(std::uint64_t position, std::string_view bytes);

  io::Mapping memory_;
  Lsn first_{};  // Nothing before this was ever here.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> limit_ = 0;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> reserved_ = 0;
  std::array<Slot, kSlots> slots_;
};

}  // namespace baton::log
