#include "sql/exec/key_table.h"

#include <cstring>
#include <utility>

#include "runtime/task.h"
#include "sql/exec/packing.h"
#include "sql/exec/prefetch.h"

namespace baton::sql::exec {
namespace {

constexpr std::size_t kSlotsInCache = 1 << 15;
constexpr std::size_t kSlotsBetweenYields = 1 << 14;

constexpr std::size_t kShortBytes = 8;

constexpr std::uint64_t kInexact = std::uint64_t{1} << 63;

// Each `code` function gives a number that identifies a value, or else a hash with kInexact set.
[[gnu::always_inline]] inline std::uint64_t string_code(std::string_view bytes) {
  if (bytes.size() < kShortBytes) {
    return short_word(bytes) << 3 | bytes.size();
  }
  return kInexact | (bytes.size() <= 2 * kShortBytes
                         ? types::combine_hashes(
                               types::hash_int(load<std::int64_t>(bytes.data())) + bytes.size(),
                               load<std::uint64_t>(bytes.end() - kShortBytes))
                         : types::hash_bytes(bytes));
}

// Codes of currencies and countries are the commonest such keys.
constexpr auto kPaddedCode = [](Value key) -> std::uint64_t {
  if (const std::string_view bytes = key.as_bytes(); bytes.size() / 2 == 1 && bytes.back() != ' ') {
    const std::uint64_t last = load<std::uint8_t>(&bytes.back());
    return (load<std::uint16_t>(bytes.data()) | (bytes.size() == 3 ? last << 16 : 0)) << 3 |
           bytes.size();
  }
  return string_code(types::without_padding(key));
};

inline bool is_same(Value left, Value right) {
  if (left.has_bytes() && right.has_bytes() && left.as_bytes().size() <= kShortBytes) {
    return left.as_bytes().size() == right.as_bytes().size() &&
           short_word(left.as_bytes()) == short_word(right.as_bytes());
  }
  return left.identical(right);
}

// Every step can be undone, and kInexact ends up as the lowest bit.
std::uint64_t scramble(std::uint64_t code) {
  const auto fold = [](std::uint64_t word) { return word ^ (word >> 33 << 1); };
  return fold(fold(std::rotl(code, 1)) * 0x9E3779B97F4A7C15U);
}

// Gives the column its own bits in each row's code, for as long as every column fits in its share.
template <bool kIsFirst, bool kIsLast, typename Code>
void add_column(const Value* values, std::span<std::uint64_t> codes, int bits,
                const Code& code_of) {
  const std::uint64_t null = (std::uint64_t{1} << bits) - 1;
  for (std::uint64_t& kept : codes) {
    const Value value = *values++;
    const std::uint64_t own = value.is_null() ? null : code_of(value);
    std::uint64_t code = kIsFirst ? 0 : kept;
    if (code < kInexact && (own < null || value.is_null())) [[likely]] {
      code = code * (null + 1) + own;
    } else {
      code = types::combine_hashes(code, own) | kInexact;
    }
    kept = kIsLast ? scramble(code) : code;
  }
}

}  // namespace

KeyHasher::KeyHasher(std::span<const types::Type> key_types) {
  for (const types::Type type : key_types) {
    orderings_.push_back(&types::ordering_of(type.id));
  }
}

[[gnu::flatten]] const std::uint64_t* KeyHasher::hash(const Batch& keys) {
  static const types::Ordering& padded = types::ordering_of(types::TypeId::kBpchar);
  const std::span hashes(hashes_.reserve(keys.rows), keys.rows);
  std::ranges::fill(hashes.first(orderings_.empty() ? keys.rows : 0), 0);
  for (std::size_t column = 0; column < orderings_.size(); ++column) {
    const types::Ordering& ordering = *orderings_[column];
    const auto add = [&](const auto& code_of) {
      const Value* values = keys.columns[column];
      const auto bits = static_cast<int>(63 / orderings_.size());
      if (column + 1 == orderings_.size()) {
        column == 0 ? add_column<true, true>(values, hashes, bits, code_of)
                    : add_column<false, true>(values, hashes, bits, code_of);
      } else {
        column == 0 ? add_column<true, false>(values, hashes, bits, code_of)
                    : add_column<false, false>(values, hashes, bits, code_of);
      }
    };
    if (ordering.kind == types::OrderKind::kInteger) {
      add([](Value key) { return key.as_int(); });
    } else if (ordering.kind == types::OrderKind::kBytes) {
      add([](Value key) { return string_code(key.as_bytes()); });
    } else if (&ordering == &padded) {
      add(kPaddedCode);
    } else {
      add([&](Value key) { return ordering.hash(key) | kInexact; });
    }
  }
  return hashes.data();
}

KeyTable::KeyTable(std::span<const types::Type> key_types, std::size_t payload_bytes)
    : hasher_(key_types),
      payload_bytes_((payload_bytes + 7) / 8 * 8),
      group_bytes_(payload_bytes_ + key_types.size() * sizeof(Value)) {
  for (std::size_t column = 0; column < key_types.size(); ++column) {
    if (key_types[column].id == types::TypeId::kRecord) {
      record_columns_.push_back(column);
    }
  }
}

// Unlike records have unlike hashes, and so would pass for unequal. Comparing them throws 42804.
void KeyTable::require_like_records(const Batch& keys) const {
  for (const std::size_t column : record_columns_) {
    Value model;
    for (std::size_t i = 0; i < std::min(size_, kChunkGroups) && model.is_null(); ++i) {
      model = key_of(group(i))[column];
    }
    for (const Value record : std::span(keys.columns[column], model.is_null() ? 0 : keys.rows)) {
      if (!record.is_null()) {
        hasher_.orderings()[column]->compare(model, record);
      }
    }
  }
}

// Lets the cache misses of a batch's slots overlap.
void KeyTable::prefetch_slots(std::size_t rows) const {
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t row = 0; row < rows; ++row) {
    prefetch(&slots_[home(hashes()[row], mask)]);
  }
}

inline bool KeyTable::has_key(const char* group, const Batch& keys, std::size_t row) const {
  const Value* key = key_of(group);
  for (std::size_t column = 0; column < hasher_.orderings().size(); ++column) {
    const Value wanted = keys.columns[column][row];
    if (!is_same(wanted, key[column]) &&
        (wanted.is_null() || key[column].is_null() ||
         hasher_.orderings()[column]->compare(wanted, key[column]) != 0)) {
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
  for (std::size_t column = 0; column < hasher_.orderings().size(); ++column) {
    key[column] = keys.columns[column][row].copy_to(arena_);
  }
  added_[added_count_++] = row;
  return added;
}

// The first group whose hash is the row's is nearly always the right one.
KeyTable::Guesses KeyTable::guess_groups(std::size_t rows) {
  const Slot* slots = slots_.data();
  const std::size_t mask = slots_.size() - 1;
  const std::uint64_t* hashes = hasher_.hashes();
  char* const* chunks = chunks_.data();
  const std::size_t group_bytes = group_bytes_;
  char** found = found_.reserve(rows);
  bool all = true;
  std::uint64_t any_hash = 0;
  for (std::size_t row = 0; row < rows; ++row) {
    const std::uint64_t hash = hashes[row];
    any_hash |= hash;
    std::size_t index = home(hash, mask);
    while (slots[index].hash != hash && slots[index].group != 0) {
      index = (index + 1) & mask;
    }
    const std::size_t number = slots[index].group;
    all &= number != 0;
    found[row] = number != 0 ? chunks[(number - 1) / kChunkGroups] +
                                   (number - 1) % kChunkGroups * group_bytes
                             : nullptr;
    prefetch(found[row]);
  }
  return {all, KeyHasher::is_exact(any_hash)};
}

// Forgets the guesses whose keys are not plainly the rows'. Returns whether there were none.
bool KeyTable::check_guesses(const Batch& keys) {
  char** found = found_.data();
  bool all = true;
  for (std::size_t column = 0; column < hasher_.orderings().size(); ++column) {
    const Value* wanted = keys.columns[column];
    const std::size_t offset = payload_bytes_ + column * sizeof(Value);
    for (std::size_t row = 0, rows = keys.rows; row < rows; ++row) {
      if (found[row] != nullptr && !is_same(wanted[row], load<Value>(found[row] + offset))) {
        found[row] = nullptr;
        all = false;
      }
    }
  }
  return all;
}

inline char* KeyTable::search(const Batch& keys, std::size_t row, bool may_add) {
  const std::uint64_t hash = hashes()[row];
  const std::size_t mask = slots_.size() - 1;
  std::size_t index = home(hash, mask);
  for (; slots_[index].group != 0; index = (index + 1) & mask) {
    if (slots_[index].hash == hash &&
        (KeyHasher::is_exact(hash) || has_key(group(slots_[index].group - 1), keys, row))) {
      return group(slots_[index].group - 1);
    }
  }
  if (!may_add) {
    return nullptr;
  }
  char* added = add(keys, row);
  slots_[index] = {hash, static_cast<std::uint32_t>(size_)};
  return added;
}

// Where many keys are new, a guess would only have each of them searched for twice.
[[gnu::flatten]] void KeyTable::find_or_add_each(const Batch& keys) {
  char** const found = found_.reserve(keys.rows);
  for (std::size_t row = 0; row < keys.rows; ++row) {
    found[row] = search(keys, row, true);
  }
}

char* const* KeyTable::look_up(const Batch& keys, bool may_add) {
  hash(keys);
  // A second batch shows that the input is not tiny, and so that growing by steps would cost more.
  const std::size_t groups = size_ + (may_add ? keys.rows : 0);
  resize(slots_for(may_add && size_ > kChunkGroups ? std::max(groups, expected_groups_) : groups));
  if (slots_.size() > kSlotsInCache) {
    prefetch_slots(keys.rows);
  }
  added_.reserve(keys.rows);
  const bool many_were_new = std::exchange(added_count_, 0) > keys.rows / 4;
  if (may_add && many_were_new && slots_.size() <= kSlotsInCache) {
    find_or_add_each(keys);
  } else if (const Guesses guesses = guess_groups(keys.rows);
             (!guesses.all_exact && !check_guesses(keys)) || (may_add && !guesses.all_found)) {
    for (std::size_t row = 0; row < keys.rows; ++row) {
      found_[row] = found_[row] != nullptr ? found_[row] : search(keys, row, may_add);
    }
  }
  require_like_records(keys);
  return found_.data();
}

std::size_t KeyTable::slots_for(std::size_t groups) const {
  if (2 * groups < slots_.size()) {
    return slots_.size();
  }
  // A small table grows faster, since its slots cost less than moving them.
  return std::bit_ceil(2 * groups + 1) *
         (groups > kChunkGroups && 4 * groups < kSlotsInCache ? 2 : 1);
}

void KeyTable::resize(std::size_t slots) {
  if (slots == slots_.size()) {
    return;
  }
  std::vector<Slot> larger(slots);
  for (std::size_t from = 0; from < slots_.size(); ++from) {
    if (slots_[from].group != 0) {
      std::size_t index = home(slots_[from].hash, slots - 1);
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

void KeyTable::expect(double groups) {
  expected_groups_ = static_cast<std::size_t>(std::min(groups, kSlotsInCache / 4.0 - 1));
}

void KeyTable::clear() {
  if (size_ != 0) {
    expect(size_);
  }
  slots_ = std::vector<Slot>();
  chunks_.clear();
  size_ = 0;
  arena_.reset();
}

}  // namespace baton::sql::exec
