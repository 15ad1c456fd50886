// The leaves that checks of trees have read from this node's disk, so that the check of its stored
// pages need not read them again. It takes a bit for each page. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/ids.h"
#include "base/thread_mutex.h"
#include "io/memory.h"

namespace baton::sql::check {

class LeavesRead {
 public:
  // Since the last call of the second.
  static std::shared_ptr<LeavesRead> so_far() {
    const std::scoped_lock lock(mutex_);
    return current_ = current_ ? current_ : std::make_shared<LeavesRead>();
  }
  static void start_afresh() {
    const std::scoped_lock lock(mutex_);
    current_ = nullptr;
  }

  void note(PageId page, bool is_sound) {
    if (raw(page) < kMostPages) {
      word(is_sound ? sound_ : damaged_, page) |= bit(page);
    }
  }
  bool was_sound(PageId page) const { return has(sound_, page); }
  // It may have been repaired since, but the operator should still hear of it.
  bool was_damaged(PageId page) const { return has(damaged_, page); }

 private:
  using Word = std::atomic<std::uint64_t>;
  static constexpr std::uint64_t kMostPages = std::uint64_t{1} << 30;

  static std::uint64_t bit(PageId page) { return std::uint64_t{1} << raw(page) % 64; }
  static Word& word(const io::Mapping& bits, PageId page) {
    return reinterpret_cast<Word*>(bits.data())[raw(page) / 64];
  }
  static bool has(const io::Mapping& bits, PageId page) {
    return raw(page) < kMostPages && (word(bits, page) & bit(page)) != 0;
  }

  static inline ThreadMutex mutex_;
  static inline std::shared_ptr<LeavesRead> current_ GUARDED_BY_LOCK(mutex_);

  const io::Mapping sound_{kMostPages / 8};
  const io::Mapping damaged_{kMostPages / 8};
};

}  // namespace baton::sql::check
