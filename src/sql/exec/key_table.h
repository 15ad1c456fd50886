// The hash table behind every grouping, join and membership test.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/exec/columns.h"
#include "types/ordering.h"

namespace baton::sql::exec {

// Equal keys get equal hashes, and so do keys of types that share an Ordering. A key of small
// integers and short strings gets an exact hash, which no other key has.
class KeyHasher {
 public:
  explicit KeyHasher(std::span<const types::Type> key_types);

  static bool is_exact(std::uint64_t hash) { return hash % 2 == 0; }

  // One for each row. They last until the next call.
  const std::uint64_t* hash(const Batch& keys);
  const std::uint64_t* hashes() const { return hashes_.data(); }

  const std::vector<const types::Ordering*>& orderings() const { return orderings_; }

 private:
  std::vector<const types::Ordering*> orderings_;
  Buffer<std::uint64_t> hashes_;
};

// One group for each distinct key, where NULL equals NULL. A group is its payload, which starts
// zeroed, followed by a copy of its key. Groups never move.
//
// Keys come as a batch with one column for each of the key's types.
class KeyTable {
 public:
  KeyTable(std::span<const types::Type> key_types, std::size_t payload_bytes);

  // The group of each row, or null if there is none. The array lasts until the next lookup.
  char* const* find(const Batch& keys) { return look_up(keys, false); }
  char* const* find_or_add(const Batch& keys) { return look_up(keys, true); }

  // Of the last lookup's rows: their hashes, and those that made a new group.
  const std::uint64_t* hashes() const { return hasher_.hashes(); }
  std::span<const RowIndex> added() const { return {added_.data(), added_count_}; }
  // Only sets hashes().
  void hash(const Batch& keys) { hasher_.hash(keys); }

  // Groups are numbered in the order that they were added.
  std::size_t size() const { return size_; }
  char* group(std::size_t index) const {
    return chunks_[index / kChunkGroups] + index % kChunkGroups * group_bytes_;
  }
  const Value* key_of(const char* group) const {
    return reinterpret_cast<const Value*>(group + payload_bytes_);
  }

  // For whatever the payloads point to. It is freed with the groups.
  Arena& arena() { return arena_; }
  // What it will hold once it has room for another batch of groups.
  std::size_t bytes() const;
  // Either makes it start out larger: for about that many groups, or as many as it had.
  void expect(double groups);
  void clear();

 private:
  static constexpr std::size_t kChunkGroups = 32;

  struct [[gnu::packed]] Slot {
    std::uint64_t hash = 0;
    std::uint32_t group = 0;  // Its number plus one, or zero if the slot is free.
  };
  struct Guesses {
    bool all_found;
    bool all_exact;
  };

  static std::size_t home(std::uint64_t hash, std::size_t mask) { return hash / 2 & mask; }

  char* const* look_up(const Batch& keys, bool may_add);
  void require_like_records(const Batch& keys) const;
  Guesses guess_groups(std::size_t rows);
  bool check_guesses(const Batch& keys);
  char* search(const Batch& keys, std::size_t row, bool may_add);
  void find_or_add_each(const Batch& keys);
  void prefetch_slots(std::size_t rows) const;
  bool has_key(const char* group, const Batch& keys, std::size_t row) const;
  char* add(const Batch& keys, std::size_t row);
  std::size_t slots_for(std::size_t groups) const;
  void resize(std::size_t slots);

  KeyHasher hasher_;
  std::vector<std::size_t> record_columns_;  // Those whose type does not say what fields they have.
  std::size_t payload_bytes_;
  std::size_t group_bytes_;
  std::vector<Slot> slots_;
  std::vector<char*> chunks_;
  std::size_t size_ = 0;
  std::size_t expected_groups_ = 0;
  Arena arena_;
  Buffer<char*> found_;
  Buffer<RowIndex> added_;
  std::size_t added_count_ = 0;
};

}  // namespace baton::sql::exec
