#include "stream/removals.h"

#include "runtime/task.h"
#include "txn/archive_slot.h"
#include "txn/slots.h"

namespace baton::stream {

Removals::Removals(txn::Store& store) : log_(store.log()) {
  std::optional<txn::Slot> oldest;
  for (const txn::SlotStatus& each : store.slots().list()) {
    const txn::Slot& slot = each.slot;
    if (slot.name != txn::kArchiveSlot && !slot.lost && slot.confirmed != Lsn{} &&
        (!oldest || slot.confirmed < oldest->confirmed)) {
      oldest = slot;
    }
  }
  if (oldest) {
    reader_.emplace(log_, oldest->restart, oldest->confirmed);
  }
}

bool Removals::include_any(std::span<const catalog::Oid> tables) {
  const Lsn limit = log_.appended();
  const std::lock_guard lock(mutex_);
  if (!reader_) {
    return false;
  }
  if (!log_.wait_saved(limit, kNever, runtime::Interruptible::kYes)) {
    throw txn::primary_unavailable();
  }
  while (reader_->read(limit, *this)) {
    runtime::yield_point();
  }
  return std::ranges::any_of(tables, [&](catalog::Oid table) { return tables_.contains(table); });
}

void Removals::change(const Commit& /*commit*/, Lsn /*position*/, std::string_view change) {
  ByteReader in(change);
  const auto kind = in.fixed<catalog::ChangeKind>();
  const auto next_table = [&] { return reader_.value().shape(in.fixed<std::uint64_t>()).oid; };
  if (kind == catalog::kTruncateChange) {
    for (in.fixed<std::uint8_t>(); !in.done();) {
      tables_.insert(next_table());
    }
  } else if (kind == catalog::kDeleteChange || kind == catalog::kUpdateChange) {
    if (const catalog::Oid table = next_table();
        kind == catalog::kDeleteChange || in.varint<bool>()) {
      tables_.insert(table);
    }
  }
}

}  // namespace baton::stream
