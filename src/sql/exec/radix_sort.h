// The in-memory part of sorting: records ordered by the bytes of their keys.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "base/bytes.h"
#include "sql/exec/prefetch.h"

namespace baton::sql::exec {

// Carries fifteen bytes of the key and whether more follow, so that most of a sort never visits the
// records.
class SortEntry {
 public:
  // Copies the record into the arena.
  SortEntry(std::string_view key, std::string_view value, Arena& arena);

  std::string_view key() const { return {record_ + kHeaderBytes, load<std::uint32_t>(record_)}; }
  std::string_view value() const { return {key().end(), load<std::uint32_t>(record_ + 4)}; }
  void prefetch_record() const {
    touch(record_);
    prefetch(record_ + kTypicalRecordBytes);
  }

  // Only for entries whose keys agree before the bytes that they carry.
  friend bool operator<(const SortEntry& left, const SortEntry& right) {
    if (left.words_[0] != right.words_[0]) {
      return left.words_[0] < right.words_[0];
    }
    if (left.words_[1] != right.words_[1]) {
      return left.words_[1] < right.words_[1];
    }
    return left.key_goes_on() && left.key() < right.key();
  }

 private:
  friend class RadixSort;
  static constexpr std::size_t kHeaderBytes = 8;
  static constexpr std::size_t kTypicalRecordBytes = 48;

  static constexpr std::size_t kCarriedBytes = 15;

  void carry(std::string_view rest);
  bool key_goes_on() const { return (words_[1] & 0xFF) > kCarriedBytes; }

  // Big-endian and padded with zeros. The last byte counts the key's bytes from here, up to 16.
  std::uint64_t words_[2];
  const char* record_;
};

// For a walk along entries whose records lie all over the arena.
inline void prefetch_ahead(std::span<const SortEntry> entries, std::size_t index) {
  constexpr std::size_t kBurst = 64;
  if (index % kBurst == 0) {
    for (const SortEntry& entry :
         entries.subspan(index, std::min(kBurst, entries.size() - index))) {
      entry.prefetch_record();
    }
  }
}

// Makes room as push_back() would, but with yield points: moving millions takes tens of
// milliseconds.
void grow_in_steps(std::vector<SortEntry>& entries);
inline void reserve_one_more(std::vector<SortEntry>& entries) {
  if (entries.size() == entries.capacity()) [[unlikely]] {
    grow_in_steps(entries);
  }
}

// Includes yield points. Afterwards the entries can no longer be compared.
void radix_sort(std::span<SortEntry> entries);

}  // namespace baton::sql::exec
