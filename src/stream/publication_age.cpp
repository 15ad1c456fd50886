#include "stream/publication_age.h"

#include "catalog/shape_rows.h"
#include "runtime/task.h"
#include "txn/records.h"
#include "txn/slots.h"
#include "txn/store.h"

namespace baton::stream {
namespace {

bool has_passed_commit(log::Log& log, const txn::Slot& slot, TxnId id) {
  log::Reader reader(log, slot.restart);
  for (std::span<const log::Record> records;; runtime::yield_point()) {
    runtime::run_blocking([&] { records = reader.next(std::min(slot.confirmed, log.saved())); });
    const bool has_it = std::ranges::any_of(records, [&](const log::Record& record) {
      return record.type == log::RecordType::kCommit && txn::decode_ending(record).id == id;
    });
    if (has_it || records.empty()) {
      return has_it;
    }
  }
}

}  // namespace

// Other writers were waited for, but the transaction that grew it may have written before it did.
bool is_older_than_slot(catalog::Session& session, std::string_view publication,
                        std::string_view slot) {
  txn::Store& store = session.transaction().store();
  const catalog::Publication found =
      session.newest_catalog()->resolve_publication(std::string(publication));
  const log::Numbering& numbering = store.log().numbering();
  for (const auto& each : store.slots().list()) {
    if (each.slot.name == slot && !each.slot.lost && found.grown_at != Lsn{}) {
      return found.grown_at <= numbering.number_of(each.slot.restart) ||
             (found.grown_at <= numbering.number_of(each.slot.confirmed) &&
              has_passed_commit(store.log(), each.slot, catalog::last_writer_of(store, found.oid)));
    }
  }
  return false;
}

}  // namespace baton::stream
