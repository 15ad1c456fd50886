// Writes a table's stored rows: the entry in its own tree, the record for change streams, and the
// large values and side entry in its side tree. Indexes, constraints and triggers are
// TableWriter's. Not thread-safe.
//
// The order is always the same:
//
//   1. The row is written, which locks it. If that is refused, nothing else has been touched.
//   2. The change is recorded, which is the last read of the old row's values.
//   3. The side tree is changed.
//
// No other code can take the third step for a row that exists. So whoever needs old values decodes
// them before calling update(), move() or erase(), and uses only the old row's key afterwards. Were
// the row newer than the statement's view, its large values would by then be gone, and its side
// entry would be the new one.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "catalog/change_recorder.h"
#include "catalog/row_encoder.h"

namespace baton::catalog {

class RowWriter {
 public:
  // The table must outlive the writer.
  RowWriter(const Catalog& catalog, const Table& table)
      : table_(table),
        encoder_(table),
        side_inserts_(table),
        recorder_(table.listings.empty() ? nullptr
                                         : std::make_unique<ChangeRecorder>(catalog, table)) {}

  // Each `row` below must be the last that this has encoded.
  RowEncoder& encoder() { return encoder_; }
  bool is_published() const { return recorder_ != nullptr; }

  // The first step for a new row. Returns false if its key is taken.
  bool start_insert(const WriteContext& context, const txn::Entry& row) {
    return context.transaction().insert(context.view, table_.tree, row.key, row.value);
  }
  // The other two, once the row is sure to stay: an upsert may yet take its entry back.
  // `key_was_unused` is what Transaction::found_key_unused() said after the first.
  void finish_insert(const WriteContext& context, const txn::Entry& row, bool key_was_unused) {
    if (key_was_unused) {
      encoder_.large_values_.note_unused_key();
    }
    if (recorder_) {
      recorder_->insert(context, row, encoder_.large_values(),
                        encoder_.large_values().side_entry());
    }
    encoder_.write_side_tree(context, row.key, row.key);
  }

  // Inserts new, joined rows (side_entry.h) that have rising keys and no large values. Returns how
  // many. If that is not all, the next one's key is taken, and the caller must fail the statement.
  // `written` goes up as it goes, so after an error it tells which row failed.
  std::size_t insert_all(const WriteContext& context, std::span<const txn::Entry> joined,
                         std::size_t& written);

  // Replaces `old` by `row`, which has the same key. The rest is as for Transaction::update().
  txn::Outcome update(const WriteContext& context, const txn::Entry& old, const txn::Entry& row,
                      txn::Basis basis, std::string& newest, txn::LockMode mode) {
    const txn::Outcome outcome = context.transaction().update(context.view, table_.tree, old.key,
                                                              row.value, basis, newest, mode);
    if (outcome == txn::Outcome::kDone) {
      finish_update(context, old, row, basis);
    }
    return outcome;
  }

  // Replaces `old` by `row`, which has another key. Gives nothing if that key is taken: the old row
  // is then gone, and the caller must fail the statement.
  std::optional<txn::Outcome> move(const WriteContext& context, const txn::Entry& old,
                                   const txn::Entry& row, txn::Basis basis, std::string& newest) {
    const txn::Outcome outcome =
        context.transaction().erase(context.view, table_.tree, old.key, basis, newest, row.key);
    if (outcome == txn::Outcome::kDone) {
      if (!start_insert(context, row)) {
        return std::nullopt;
      }
      finish_update(context, old, row, basis);
    }
    return outcome;
  }

  // Deletes `old`. The rest is as for Transaction::erase().
  txn::Outcome erase(const WriteContext& context, const txn::Entry& old, txn::Basis basis,
                     std::string& newest, std::optional<std::string_view> moved_to) {
    const txn::Outcome outcome =
        context.transaction().erase(context.view, table_.tree, old.key, basis, newest, moved_to);
    if (outcome == txn::Outcome::kDone) {
      if (recorder_) {
        recorder_->erase(context, old, {basis, context.view, context.transaction()});
      }
      encoder_.discard(old.value);
      encoder_.write_side_tree(context, old.key, old.key);
    }
    return outcome;
  }

 private:
  void finish_update(const WriteContext& context, const txn::Entry& old, const txn::Entry& row,
                     txn::Basis basis) {
    if (recorder_) {
      recorder_->update(context, old, {basis, context.view, context.transaction()}, row,
                        encoder_.large_values());
    }
    encoder_.write_side_tree(context, old.key, row.key);
  }

  const Table& table_;
  RowEncoder encoder_;
  SideInserts side_inserts_;
  std::unique_ptr<ChangeRecorder> recorder_;  // Null unless the table is published.
};

}  // namespace baton::catalog
