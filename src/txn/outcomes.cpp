#include "txn/outcomes.h"

#include "tree/descent.h"
#include "tree/latched_entry.h"
#include "txn/core.h"
#include "txn/counter_keys.h"

// The entry under the prefix alone has the first ID that is vouched for.

namespace baton::txn {
namespace {

constexpr std::uint64_t kBlocks = kIdsInRing / kIdsInBlock;

struct Block {
  std::uint64_t number = 0;
  std::array<std::uint8_t, kIdsInBlock / 8> bits{};

  static std::uint64_t number_of(TxnId id) { return raw(id) / kIdsInBlock; }
  static std::uint8_t mask_of(TxnId id) { return 1U << raw(id) % 8; }
  std::uint8_t& byte_of(TxnId id) { return bits.at(raw(id) % kIdsInBlock / 8); }
};

std::string key_of(TxnId id) {
  std::string key(kOutcomePrefix);
  ByteWriter(key).fixed(__builtin_bswap32(Block::number_of(id) % kBlocks));
  return key;
}

template <typename T>
std::optional<T> read(Core& core, std::string_view key) {
  tree::Stamp stamp;
  std::string value;
  return tree::read_entry(core.forest, kCounterTree, key, stamp, value)
             ? std::optional(load<T>(value.data()))
             : std::nullopt;
}

// `change` gets the value, or a new one, and returns whether to store it.
template <typename T, typename Change>
void update(Core& core, std::string_view key, Change change) {
  tree::PageChange pages(core.forest);
  auto entry = tree::LatchedEntry::find(core.forest, kCounterTree, key, sizeof(T)).value();
  T value = entry.exists() ? load<T>(entry.value().data()) : T{};
  if (change(value)) {
    std::move(entry).put(pages, {}, {reinterpret_cast<const char*>(&value), sizeof value});
    pages.commit();
  }
}

}  // namespace

void mark_as_aborted(Core& core, TxnId id) {
  update<Block>(core, key_of(id), [&](Block& block) {
    if (block.number < Block::number_of(id)) {
      block = {Block::number_of(id)};
    }
    block.byte_of(id) |= Block::mask_of(id);
    return block.number == Block::number_of(id);
  });
}

void vouch_for_marks(Core& core, TxnId id) {
  if (id < core.marks_vouched_from) {
    update<TxnId>(core, kOutcomePrefix, [&](TxnId& first) {
      const TxnId before = std::exchange(first, id);
      return before == TxnId{} || id < before;
    });
    core.marks_vouched_from = id;
  }
}

Fate fate_of(Core& core, const Snapshot& snapshot, TxnId id) {
  if (!snapshot.finished(id)) {
    return snapshot.is_stranded(id) ? Fate::kAborted : Fate::kInProgress;
  }
  for (const auto& [first, last, after_loss] : core.order.skipped()) {
    if (first <= id && id <= last) {
      return after_loss ? Fate::kAborted
                        : Fate::kUnknown;  // A dumped cluster's may have committed.
    }
  }
  Block block = read<Block>(core, key_of(id)).value_or(Block{});
  if (block.number == Block::number_of(id) && (block.byte_of(id) & Block::mask_of(id)) != 0) {
    return Fate::kAborted;
  }
  const std::optional<TxnId> first = read<TxnId>(core, kOutcomePrefix);
  return first && id >= *first && id > snapshot.last_unmarked &&
                 block.number <= Block::number_of(id)
             ? Fate::kCommitted
             : Fate::kUnknown;
}

}  // namespace baton::txn
