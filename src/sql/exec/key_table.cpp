#include "sql/exec/key_table.h"

#include <cstring>
#include <utility>

#include "runtime/task.h"

namespace baton::sql::exec {
namespace {

constexpr std::uint64_t kNullHash = 0x5851F42D4C957F2DU;
constexpr std::size_t kSlotsInCache = 1 << 15;
constexpr std::size_t kSlotsBetweenYields = 1 << 14;

template <typename Hash>
void mix_column(const Value* values, std::size_t rows, std::uint64_t* hashes, const Hash& hash) {
  for (std::size_t row = 0; row < rows; ++row) {
    hashes[row] =
        types::combine_hashes(hashes[row], values[row].is_null() ? kNullHash : hash(values[row]));
  }
}

}  // namespace

KeyTable::KeyTable(std::span<const types::Type> key_types, std::size_t payload_bytes)
    : payload_bytes_((payload_bytes + 7) / 8 * 8),
      group_bytes_(payload_bytes_ + key_types.size() * sizeof(Value)) {
  for (const types::Type type : key_types) {
    orderings_.push_back(&types::ordering_of(type.id));
  }
}

void KeyTable::hash(const Batch& keys) {
  std::uint64_t* hashes = hashes_.reserve(keys.rows);
  std::fill_n(hashes, keys.rows, 0);
  for (std::size_t column = 0; column < orderings_.size(); ++column) {
    if (orderings_[column]->kind == types::OrderKind::kInteger) {
      mix_column(keys.columns[column], keys.rows, hashes, [](Value key) { return key.as_int(); });
    } else {
      mix_column(keys.columns[column], keys.rows, hashes, orderings_[column]->hash);
    }
  }
}

// Brings in the batch's slots and then its groups, so that their cache misses overlap.
void KeyTable::prefetch(std::size_t rows) const {
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t row = 0; row < rows; ++row) {
    __builtin_prefetch(&slots_[hashes_[row] & mask]);
  }
  for (std::size_t row = 0; row < rows; ++row) {
    if (const Slot slot = slots_[hashes_[row] & mask]; slot.group != 0) {
      __builtin_prefetch(group(slot.group - 1));
      __builtin_prefetch(group(slot.group - 1) + group_bytes_ - 1);
    }
  }
}

inline bool KeyTable::has_key(const char* group, const Batch& keys, std::size_t row) const {
  const Value* key = key_of(group);
  for (std::size_t column = 0; column < orderings_.size(); ++column) {
    const Value wanted = keys.columns[column][row];
    if (!wanted.identical(key[column]) && (wanted.is_null() || key[column].is_null() ||
                                           orderings_[column]->compare(wanted, key[column]) != 0)) {
      return false;
    }
  }
  return true;
}

inline char* KeyTable::add(const Batch& keys, std::size_t row) {
  if (size_ % kChunkGroups == 0) {
    chunks_.push_back(arena_.allocate(kChunkGroups * group_bytes_));
    std::memset(chunks_.back(), 0, kChunkGroups * group_bytes_);
  }
  char* added = group(size_++);
  auto* key = reinterpret_cast<Value*>(added + payload_bytes_);
  for (std::size_t column = 0; column < orderings_.size(); ++column) {
    key[column] = keys.columns[column][row].copy_to(arena_);
  }
  added_[added_count_++] = row;
  return added;
}

template <bool kAdd>
char* const* KeyTable::look_up(const Batch& keys) {
  hash(keys);
  resize(slots_for(size_ + (kAdd ? keys.rows : 0)));
  if (slots_.size() > kSlotsInCache) {
    prefetch(keys.rows);
  }
  char** found = found_.reserve(keys.rows);
  added_.reserve(keys.rows);
  added_count_ = 0;
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t row = 0; row < keys.rows; ++row) {
    const auto hash = static_cast<std::uint32_t>(hashes_[row]);
    for (std::size_t index = hash & mask;; index = (index + 1) & mask) {
      Slot& slot = slots_[index];
      if (slot.group == 0) {
        found[row] = kAdd ? add(keys, row) : nullptr;
        if constexpr (kAdd) {
          slot = {hash, static_cast<std::uint32_t>(size_)};
        }
        break;
      }
      if (slot.hash == hash && has_key(found[row] = group(slot.group - 1), keys, row)) {
        break;
      }
    }
  }
  return found;
}

char* const* KeyTable::find(const Batch& keys) { return look_up<false>(keys); }
char* const* KeyTable::find_or_add(const Batch& keys) { return look_up<true>(keys); }

std::size_t KeyTable::slots_for(std::size_t groups) const {
  return std::max(slots_.size(), std::bit_ceil(2 * groups + 1));
}

void KeyTable::resize(std::size_t slots) {
  if (slots == slots_.size()) {
    return;
  }
  std::vector<Slot> larger(slots);
  for (std::size_t from = 0; from < slots_.size(); ++from) {
    if (slots_[from].group != 0) {
      std::size_t index = slots_[from].hash & (slots - 1);
      while (larger[index].group != 0) {
        index = (index + 1) & (slots - 1);
      }
      larger[index] = slots_[from];
    }
    if ((from + 1) % kSlotsBetweenYields == 0) {
      runtime::yield_point();
    }
  }
  slots_ = std::move(larger);
}

std::size_t KeyTable::bytes() const {
  return arena_.reserved_bytes() + slots_for(size_ + kBatchRows) * sizeof(Slot);
}

void KeyTable::clear() {
  slots_ = std::vector<Slot>();
  chunks_.clear();
  size_ = 0;
  arena_.reset();
}

}  // namespace baton::sql::exec
