#include "catalog/change_notes.h"

#include "base/bytes.h"
#include "base/check.h"
#include "catalog/keys.h"
#include "txn/scan.h"

namespace baton::catalog {
namespace {

struct ChangeNote {
  TxnId writer{};
  std::uint64_t row = 0;

  std::string key() const {
    std::string bytes;
    for (const std::uint64_t number : {kChangeNotesKey, raw(writer), row}) {
      append_number(number, bytes);
    }
    return bytes;
  }
};

std::vector<ChangeNote> notes_from(TxnId first, const txn::View& view) {
  std::vector<ChangeNote> notes;
  txn::Scan scan(view.of(txn::kCatalogTree), {ChangeNote{first}.key()}, txn::Direction::kForward);
  for (auto found = scan.next(kKeptChangeNotes); !found.empty();
       found = scan.next(kKeptChangeNotes)) {
    for (const txn::Entry& entry : found) {
      const auto part = [&](std::size_t number) {
        return __builtin_bswap64(load<std::uint64_t>(&entry.key[number * sizeof(std::uint64_t)]));
      };
      notes.push_back({TxnId{part(1)}, part(2)});
    }
  }
  return notes;
}

}  // namespace

void add_change_note(txn::Transaction& transaction, std::uint64_t key) {
  CHECK(transaction.id() != TxnId{}, "a note of the catalog came before its change");
  transaction.insert(transaction.newest_view(), txn::kCatalogTree,
                     ChangeNote{transaction.id(), key}.key(), "");
}

void erase_old_change_notes(txn::Transaction& transaction) {
  if (!transaction.lock_table(kChangeNotesKey, txn::TableLock::kExclusive,
                              txn::WaitPolicy::kNoWait)) {
    return;
  }
  const txn::View view = transaction.newest_view();
  std::vector<ChangeNote> notes = notes_from(TxnId{1}, view);
  notes.resize(notes.size() - std::min(notes.size(), kKeptChangeNotes));
  // Every catalog that is read from now on has seen all that is erased.
  std::erase_if(notes,
                [&](const ChangeNote& note) { return note.writer >= view.snapshot().xmin(); });
  if (notes.empty()) {
    return;
  }
  std::string unused;
  for (const ChangeNote& note : notes) {
    const txn::Outcome outcome =
        transaction.erase(view, txn::kCatalogTree, note.key(), txn::Basis::kNewest, unused);
    CHECK(outcome == txn::Outcome::kDone, "a note of the catalog changed while it was locked");
  }
  std::string last;
  ByteWriter(last).varint(notes.back().writer);
  if (!transaction.insert(view, txn::kCatalogTree, ChangeNote().key(), last)) {
    const txn::Outcome outcome = transaction.update(view, txn::kCatalogTree, ChangeNote().key(),
                                                    last, txn::Basis::kNewest, unused);
    CHECK(outcome == txn::Outcome::kDone, "a note of the catalog changed while it was locked");
  }
}

std::optional<std::vector<std::uint64_t>> keys_changed_since(const txn::Snapshot& earlier,
                                                             const txn::View& view) {
  if (std::string last; view.of(txn::kCatalogTree).read(ChangeNote().key(), last) &&
                        ByteReader(last).varint<TxnId>() >= earlier.xmin()) {
    return std::nullopt;
  }
  std::vector<std::uint64_t> keys;
  for (const ChangeNote& note : notes_from(earlier.xmin(), view)) {
    if (!earlier.finished(note.writer)) {
      keys.push_back(note.row);
    }
  }
  return keys;
}

}  // namespace baton::catalog
