#include "txn/slot_table.h"

#include <algorithm>
#include <mutex>

namespace baton::txn {
namespace {

constexpr std::uint64_t kTemporary = 1;
constexpr std::uint64_t kLent = 2;
constexpr std::uint64_t kHasEvidence = 4;

}  // namespace

void Slot::encode(ByteWriter& out) const {
  out.sized(name).varint(id).varint(restart).varint(confirmed).varint(lost);
  out.varint((temporary ? kTemporary : 0) | (lent ? kLent : 0) | kHasEvidence);
  out.varint(delivered).varint(cleared);
}

Slot Slot::decode(ByteReader& in) {
  Slot slot{std::string(in.sized()), in.varint<Lsn>(), in.varint<Lsn>(), in.varint<Lsn>(),
            in.varint<bool>()};
  const std::uint64_t flags = in.varint();
  slot.temporary = (flags & kTemporary) != 0;
  slot.lent = (flags & kLent) != 0;
  if ((flags & kHasEvidence) != 0) {
    slot.delivered = in.varint<Lsn>();
    slot.cleared = in.varint<Lsn>();
  }
  return slot;
}

SlotTable::SlotTable(log::Log& log, std::string_view encoded) : log_(log) {
  for (ByteReader in(encoded); !in.done();) {
    const Slot slot = Slot::decode(in);
    slots_[slot.key()] = slot;
  }
  keep_log();
}

std::vector<Slot> SlotTable::list() {
  const std::scoped_lock lock(mutex_);
  std::vector<Slot> slots;
  slots.reserve(slots_.size());
  for (const auto& [key, slot] : slots_) {
    slots.push_back(slot);
  }
  return slots;
}

std::optional<Slot> SlotTable::find(std::string_view name, bool temporary) {
  const std::scoped_lock lock(mutex_);
  const auto found = slots_.find({std::string(name), temporary});
  return found != slots_.end() ? std::optional(found->second) : std::nullopt;
}

Slot SlotTable::add(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const Lsn end = log_.appended();
  log_.keep_for_consumers(std::min(end, log_.kept_for_consumers().value_or(end)));
  log_change({.name = name}, false);
  return slots_.at({name, false});
}

Slot SlotTable::add_temporary(const std::string& name, Lsn restart) {
  const Slot slot{.name = name, .id = restart, .restart = restart, .temporary = true};
  put(slot);
  return slot;
}

void SlotTable::put(const Slot& slot) {
  const std::scoped_lock lock(mutex_);
  log_change(slot, false);
}

void SlotTable::erase(const Slot& slot) {
  const std::scoped_lock lock(mutex_);
  log_change(slot, true);
}

void SlotTable::log_change(const Slot& slot, bool erased) {
  if (!slot.temporary) {
    std::string payload;
    ByteWriter out(payload);
    slot.encode(out.varint(erased));
    changed_at_ = log_.append(log::RecordType::kSlot, payload);
  }
  apply(slot, erased, changed_at_);
}

void SlotTable::replay(const log::Record& record) {
  ByteReader in(record.payload);
  const bool erased = in.varint<bool>();
  const std::scoped_lock lock(mutex_);
  apply(Slot::decode(in), erased, record.end);
}

void SlotTable::apply(Slot slot, bool erased, Lsn position) {
  if (slot.id == Lsn{}) {
    slot.id = slot.restart = position;
  }
  if (erased) {
    slots_.erase(slot.key());
  } else {
    slots_[slot.key()] = slot;
  }
  keep_log();
}

void SlotTable::keep_log() {
  std::optional<Lsn> from = log_.saved() < changed_at_ ? log_.kept_for_consumers() : std::nullopt;
  for (const auto& [key, slot] : slots_) {
    if (!slot.lost) {
      from = std::min(slot.restart, from.value_or(slot.restart));
    }
  }
  log_.keep_for_consumers(from);
}

bool SlotTable::await_saved(Deadline deadline) {
  std::unique_lock lock(mutex_);
  const Lsn position = changed_at_;
  lock.unlock();
  const bool saved = log_.wait_saved(position, deadline, runtime::Interruptible::kYes);
  release_log();
  return saved;
}

void SlotTable::release_log() {
  const std::scoped_lock lock(mutex_);
  keep_log();
}

SlotTable::Frozen SlotTable::freeze() {
  Frozen frozen{std::unique_lock(mutex_)};
  ByteWriter out(frozen.encoded);
  for (const auto& [key, slot] : slots_) {
    if (!slot.temporary) {
      slot.encode(out);
    }
  }
  return frozen;
}

}  // namespace baton::txn
