// The in-memory part of sorting: records ordered by the bytes of their keys.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/arena.h"
#include "base/bytes.h"

namespace baton::sql::exec {

// Carries sixteen bytes of the key, so that most of a sort never visits the records.
class SortEntry {
 public:
  // Copies the record into the arena.
  SortEntry(std::string_view key, std::string_view value, Arena& arena);

  std::string_view key() const { return {record_ + kHeaderBytes, load<std::uint32_t>(record_)}; }
  std::string_view value() const { return {key().end(), load<std::uint32_t>(record_ + 4)}; }
  void prefetch() const { __builtin_prefetch(record_); }

  // Only for entries whose keys agree before the bytes that they carry.
  friend bool operator<(const SortEntry& left, const SortEntry& right) {
    if (left.words_[0] != right.words_[0]) {
      return left.words_[0] < right.words_[0];
    }
    return left.words_[1] != right.words_[1] ? left.words_[1] < right.words_[1]
                                             : left.key() < right.key();
  }

 private:
  friend class RadixSort;
  static constexpr std::size_t kHeaderBytes = 8;

  void carry_from(std::size_t offset);

  std::uint64_t words_[2];  // Big-endian, padded with zeros.
  const char* record_;
};

// Includes yield points. Afterwards the entries can no longer be compared.
void radix_sort(std::span<SortEntry> entries);

}  // namespace baton::sql::exec
