// The keys that one transaction has locked in bulk. One thread changes it,
// and any may ask.
//
// A key is known by 128 bits of hash. The newest few are in memory, and the others in hash tables
// in a temporary file, each twice the size of the last. While the budget allows, a table has a
// Bloom filter, at four bytes a key. A filter only saves a read: a key counts only if it is found.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <list>
#include <optional>
#include <string_view>
#include <vector>

#include "base/spin_lock.h"
#include "io/memory.h"
#include "io/temporary_file.h"
#include "txn/lock_budget.h"

namespace baton::txn {

class LockedKeys {
 public:
  using Hash = std::pair<std::uint64_t, std::uint64_t>;
  // The same key with another `kind` is another.
  static Hash hash_of(std::string_view key, std::uint64_t kind);

  LockedKeys(LockBudget& budget, const std::filesystem::path& folder);
  ~LockedKeys();

  // Never waits. `number` rises with each of the transaction's locks.
  void add(Hash key, std::uint64_t number);
  // Call between adds, with no latch held. Moves keys to the file, if enough have gathered.
  void make_room();
  bool has_from(std::uint64_t number) const { return number < end_; }
  // Forgets the keys from `number` on. Later ones have `next` or more.
  void forget(std::uint64_t number, std::uint64_t next);

  // May block the thread for a read of the file, which is nearly always in the kernel's cache.
  bool contains(Hash key) const;

 private:
  struct Record {
    std::uint64_t high;
    std::uint64_t low;
    std::uint64_t number;
  };
  static constexpr std::size_t kStoredBytes = sizeof(Record) + io::TemporaryFile::kChecksumBytes;
  struct Table {
    std::uint64_t first_bucket;
    std::vector<std::atomic<std::uint8_t>> fills;  // Records in each bucket.
    std::optional<io::Mapping> filter;
  };
  struct Numbers {
    std::uint64_t first;
    std::uint64_t end;
  };

  bool is_in_file(Hash key) const;
  bool is_forgotten(std::uint64_t number) const;
  void store(Hash key, std::uint64_t number);
  void add_table();

  LockBudget& budget_;
  const std::filesystem::path& folder_;
  std::size_t charged_bytes_ = 0;
  std::uint64_t end_ = 0;       // Of the numbers that it may have.
  std::uint64_t file_end_ = 0;  // The same, for the file.
  std::optional<io::TemporaryFile> file_;

  // Held to change these three, and by other threads to read them.
  mutable SpinLock lock_;
  absl::flat_hash_map<Hash, std::uint64_t> newest_;
  std::list<Table> tables_;
  std::vector<Numbers> forgotten_;  // Rising. Their records stay in the file.
};

}  // namespace baton::txn
