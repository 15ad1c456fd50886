// The pages of one session's private trees. Those that were used last are in memory, and the rest
// in a file that ends with the session. Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "runtime/sync.h"

namespace baton::txn {

// A session's part of its node's memory and temporary files.
class PrivateSpace {
 public:
  struct Block {
    std::uint64_t place;
    std::string_view bytes;
  };
  static constexpr std::size_t kSlackBytes = 8;  // What read() may use beyond the block.

  virtual ~PrivateSpace() = default;

  // Sets how much memory is held, and returns whether that is within its share. Throws 53200 if the
  // part that cannot go to the file grows beyond what the node has.
  virtual bool hold(std::size_t cached_bytes, std::size_t fixed_bytes) = 0;
  virtual std::uint64_t new_place(std::size_t bytes) = 0;
  virtual void write(std::span<const Block> blocks) = 0;
  virtual void read(std::uint64_t place, char* block, std::size_t bytes) const = 0;
  virtual void free_all_places() = 0;
};

struct PrivateBuffer {
  static constexpr std::size_t kBytes = (16 << 10) - 64;

  std::uint64_t serial;  // Tells the last write to a place from an earlier one.
  std::array<char, kBytes> bytes;
  std::array<char, PrivateSpace::kSlackBytes> slack;
};

class PrivatePage;

class PrivatePages {
 public:
  explicit PrivatePages(std::unique_ptr<PrivateSpace> space) : space_(std::move(space)) {}

  // Moves pages to the file until the rest fit. Call before a change, since it may throw.
  void make_room();
  // Gives back the memory of freed pages, and the file once nothing is in it.
  void give_back();

 private:
  friend class PrivatePage;

  bool hold() REQUIRES_LOCK(mutex_);
  bool evict_some() REQUIRES_LOCK(mutex_) WITHOUT_LOCK_CHECKS;

  const std::unique_ptr<PrivateSpace> space_;
  runtime::Mutex mutex_;  // Guards the rest, and the fields of every page.
  std::list<PrivatePage*> cached_ GUARDED_BY_LOCK(mutex_);  // The least recently used is first.
  std::size_t pages_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t counted_pages_ GUARDED_BY_LOCK(mutex_) = 0;
  bool has_grown_ GUARDED_BY_LOCK(mutex_) = false;  // Since it last fitted.
  std::uint64_t last_serial_ GUARDED_BY_LOCK(mutex_) = 0;
  std::size_t places_ GUARDED_BY_LOCK(mutex_) = 0;
  std::vector<std::uint64_t> free_places_ GUARDED_BY_LOCK(mutex_);
};

class PrivatePage {
 public:
  PrivatePage(PrivatePages& pages, std::shared_ptr<PrivateBuffer> buffer);
  PrivatePage(const PrivatePage&) = delete;
  PrivatePage& operator=(const PrivatePage&) = delete;
  ~PrivatePage();

  // The page stays in memory while the result is held. What read() gave never changes.
  std::shared_ptr<const PrivateBuffer> read() { return load(); }
  std::shared_ptr<PrivateBuffer> write();

 private:
  friend class PrivatePages;

  std::shared_ptr<PrivateBuffer> load();
  void cache(std::shared_ptr<PrivateBuffer> buffer) REQUIRES_LOCK(pages_.mutex_);
  void uncache() REQUIRES_LOCK(pages_.mutex_);
  void free_place() REQUIRES_LOCK(pages_.mutex_);

  PrivatePages& pages_;
  std::shared_ptr<PrivateBuffer> buffer_;
  std::list<PrivatePage*>::iterator in_cache_;
  std::optional<std::uint64_t> place_;
  std::uint64_t serial_ = 0;  // Zero unless that place has the page as it is now.
};

}  // namespace baton::txn
