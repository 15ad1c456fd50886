#include "txn/locked_keys.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <random>

#include "runtime/task.h"

namespace baton::txn {
namespace {

constexpr std::size_t kMostNewest = 200;
constexpr std::size_t kNewestBytes = 8 << 10;

constexpr std::size_t kBucketBytes = 4096;
constexpr std::size_t kBucketRecords = 128;
constexpr std::size_t kFirstBuckets = 8;
// A table is full when one bucket is, which leaves about 96 keys in each.
constexpr std::size_t kFilterBytesForEachBucket = 384;

// A key has one bit in each word of one cache line.
class Bits {
 public:
  Bits(const io::Mapping& filter, LockedKeys::Hash key)
      : words_(reinterpret_cast<std::uint64_t*>(filter.data()) +
               key.first % (filter.size() / kCacheLineBytes) * kWords),
        choices_(key.second) {}

  void set() const {
    for (std::size_t index = 0; index < kWords; ++index) {
      std::atomic_ref(words_[index]).fetch_or(mask(index), std::memory_order_relaxed);
    }
  }
  bool are_set() const {
    for (std::size_t index = 0; index < kWords; ++index) {
      if ((std::atomic_ref(words_[index]).load(std::memory_order_relaxed) & mask(index)) == 0) {
        return false;
      }
    }
    return true;
  }

 private:
  static constexpr std::size_t kWords = kCacheLineBytes / sizeof(std::uint64_t);

  std::uint64_t mask(std::size_t index) const {
    return std::uint64_t{1} << (choices_ >> (6 * index) & 63);
  }

  std::uint64_t* words_;
  std::uint64_t choices_;
};

}  // namespace

LockedKeys::Hash LockedKeys::hash_of(std::string_view key, std::uint64_t kind) {
  static const std::uint64_t seed = std::random_device()();
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(key.data(), key.size(), seed ^ XXH3_64bits(&kind, sizeof kind));
  return {hash.high64, hash.low64};
}

LockedKeys::LockedKeys(LockBudget& budget, const std::filesystem::path& folder)
    : budget_(budget), folder_(folder), charged_bytes_(kNewestBytes) {
  budget_.take(charged_bytes_);
}

LockedKeys::~LockedKeys() { budget_.give_back(charged_bytes_); }

void LockedKeys::add(Hash key, std::uint64_t number) {
  const std::scoped_lock guard(lock_);
  newest_.try_emplace(key, number);
  end_ = number + 1;
}

void LockedKeys::make_room() {
  if (newest_.size() < kMostNewest) {
    return;
  }
  if (!file_) {
    file_.emplace(folder_);
  }
  file_end_ = end_;
  runtime::run_blocking([&] {
    file_->require_room(newest_.size() * kBucketBytes);
    for (const auto& [key, number] : newest_) {
      if (!is_in_file(key)) {
        store(key, number);
      }
    }
  });
  const std::scoped_lock guard(lock_);
  newest_.clear();
}

void LockedKeys::store(Hash key, std::uint64_t number) {
  static_assert(kBucketRecords * kStoredBytes == kBucketBytes);
  const auto bucket = [&] { return key.first % tables_.back().fills.size(); };
  if (tables_.empty() || tables_.back().fills[bucket()] == kBucketRecords) {
    add_table();
  }
  Table& table = tables_.back();
  std::atomic<std::uint8_t>& fill = table.fills[bucket()];
  const Record record{key.first, key.second, number};
  const std::string_view block(reinterpret_cast<const char*>(&record), sizeof record);
  file_->write((table.first_bucket + bucket()) * kBucketBytes + fill * kStoredBytes, {&block, 1});
  ++fill;
  if (table.filter) {
    Bits(*table.filter, key).set();
  }
}

// The last quarter of the budget is left for entries.
void LockedKeys::add_table() {
  const std::size_t buckets = tables_.empty() ? kFirstBuckets : 2 * tables_.back().fills.size();
  std::list<Table> added;
  Table& table = added.emplace_back();
  table.first_bucket = buckets - kFirstBuckets;
  table.fills = std::vector<std::atomic<std::uint8_t>>(buckets);
  std::size_t bytes = buckets * kFilterBytesForEachBucket;
  if (budget_.used() + bytes <= budget_.limit() / 4 * 3) {
    table.filter.emplace(bytes);
  }
  bytes = buckets + (table.filter ? bytes : 0);
  budget_.take(bytes);
  charged_bytes_ += bytes;
  const std::scoped_lock guard(lock_);
  tables_.splice(tables_.end(), added);
}

void LockedKeys::forget(std::uint64_t number, std::uint64_t next) {
  const std::scoped_lock guard(lock_);
  absl::erase_if(newest_, [&](const auto& key) { return key.second >= number; });
  if (number < file_end_) {
    while (!forgotten_.empty() && forgotten_.back().first >= number) {
      forgotten_.pop_back();
    }
    forgotten_.push_back({number, next});
    file_end_ = number;
  }
  end_ = std::min(end_, number);
}

bool LockedKeys::is_forgotten(std::uint64_t number) const {
  const auto later = std::ranges::upper_bound(forgotten_, number, {}, &Numbers::first);
  return later != forgotten_.begin() && number < std::prev(later)->end;
}

bool LockedKeys::is_in_file(Hash key) const {
  return std::ranges::any_of(tables_, [&](const Table& table) {
    if (table.filter && !Bits(*table.filter, key).are_set()) {
      return false;
    }
    const std::size_t bucket = key.first % table.fills.size();
    static const std::vector<std::size_t> lengths(kBucketRecords, sizeof(Record));
    std::array<Record, kBucketBytes / sizeof(Record) + 1> room;
    const std::span records(room.data(), table.fills[bucket].load());
    file_->read((table.first_bucket + bucket) * kBucketBytes, {lengths.data(), records.size()},
                {reinterpret_cast<char*>(room.data()), records.size() * kStoredBytes});
    return std::ranges::any_of(records, [&](const Record& record) {
      return Hash(record.high, record.low) == key && !is_forgotten(record.number);
    });
  });
}

bool LockedKeys::contains(Hash key) const {
  const std::scoped_lock guard(lock_);
  return newest_.contains(key) || is_in_file(key);
}

}  // namespace baton::txn
