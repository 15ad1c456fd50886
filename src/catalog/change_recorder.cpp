#include "catalog/change_recorder.h"

#include "catalog/generated_columns.h"
#include "catalog/logged_names.h"
#include "txn/store.h"

#include <algorithm>
#include <array>

namespace baton::catalog {
namespace {

using types::Value;

constexpr std::size_t kKeptBufferBytes = 16 << 10;

SqlError lacks_identity(const Table& table, ChangeKind kind) {
  const bool updates = kind == kUpdateChange;
  return SqlError(sqlstate::kObjectNotInPrerequisiteState,
                  "cannot {} table \"{}\" because it does not have a replica identity and "
                  "publishes {}",
                  updates ? "update" : "delete from", table.name, updates ? "updates" : "deletes")
      .with_hint("Give the table a primary key, or set REPLICA IDENTITY with ALTER TABLE.");
}

// NULL for a column that only the key holds.
Cell cell_outside_key(const Slot& slot, std::string_view row) {
  return slot.place == Slot::Place::kVariable ? slot.load_variable(row.data())
         : slot.place == Slot::Place::kFixed  ? Cell{slot.load_fixed(row.data())}
                                              : Cell{slot.missing};
}

void record_alteration(txn::Transaction& transaction, const Catalog& catalog, const Table& table,
                       std::uint8_t kind, std::string_view rest) {
  if (published_kinds(table) != 0) {
    const txn::ChangeShapePtr shape = StreamShape::describe(catalog, table);
    std::string change;
    ByteWriter(change).fixed(kind).fixed(shape->id).bytes(rest);
    transaction.name_shape(shape);
    transaction.log_message(change);
  }
}

}  // namespace

ChangeRecorder::ChangeRecorder(const Catalog& catalog, const Table& table)
    : table_(table),
      shape_(StreamShape::describe(catalog, table)),
      kinds_(published_kinds(table)),
      columns_(logged_columns(catalog, table)),
      identity_(identity_columns(catalog, table)),
      layouts_(table) {}

void ChangeRecorder::insert(const WriteContext& context, const txn::Entry& row,
                            const LargeValueChanges& large_values, std::string_view side) {
  if (start(context, kInsertChange)) {
    add_new_row(context, row, large_values, side);
    finish(context);
  }
}

void ChangeRecorder::update(const WriteContext& context, const txn::Entry& old,
                            LargeValueSource source, const txn::Entry& row,
                            const LargeValueChanges& large_values) {
  if (!start(context, kUpdateChange)) {
    return;
  }
  const bool with_old_row = needs_old_row(old, row);
  ByteWriter(change_).varint(with_old_row);
  if (with_old_row) {
    add_old_row(context, old, source);
  }
  // Consumers get a value that is apart even if it has not changed, as they would if it were not.
  std::string_view side = large_values.side_entry();
  if (side.empty() && has_side_entry(layouts_.of(row.value), row.value)) {
    side = source.read_side(table_.large_value_tree, old.key, context.arena);
  }
  add_new_row(context, row, large_values, side);
  finish(context);
}

void ChangeRecorder::erase(const WriteContext& context, const txn::Entry& old,
                           LargeValueSource source) {
  if (start(context, kDeleteChange)) {
    add_old_row(context, old, source);
    finish(context);
  }
}

bool ChangeRecorder::start(const WriteContext& context, ChangeKind kind) {
  if ((kinds_ & kind) == 0) {
    return false;
  }
  if (kind != kInsertChange && identity_.empty() &&
      table_.replica_identity != ReplicaIdentity::kFull) {
    throw lacks_identity(table_, kind);
  }
  context.transaction().name_shape(shape_);
  change_.clear();
  ByteWriter(change_).fixed(kind).fixed(shape_->id);
  return true;
}

void ChangeRecorder::finish(const WriteContext& context) {
  context.transaction().log_change(change_);
  if (change_.capacity() > kKeptBufferBytes) [[unlikely]] {
    std::string().swap(change_);
  }
}

// The new row names itself, unless its key has changed or is one of the values that it leaves out.
// 2.5 and 2.50 are one key here, but need not be to a consumer.
bool ChangeRecorder::needs_old_row(const txn::Entry& old, const txn::Entry& row) {
  if (table_.replica_identity != ReplicaIdentity::kDefault ||
      table_.declared_primary_key() == nullptr || table_.declared_primary_key()->is_deferrable() ||
      old.key != row.key) {
    return true;
  }
  return std::ranges::any_of(identity_, [&](ColumnPosition position) {
    const Cell cell = cell_outside_key(layouts_.of(row.value).slots[position], row.value);
    const Cell was = cell_outside_key(layouts_.of(old.value).slots[position], old.value);
    return cell.large || was.large || !cell.value.identical(was.value);
  });
}

void ChangeRecorder::add_old_row(const WriteContext& context, const txn::Entry& old,
                                 LargeValueSource source) {
  const RowLayout& layout = layouts_.of(old.value);
  std::string_view side;
  for (const ColumnPosition position : identity_) {
    const std::size_t start = change_.size();
    if (const auto large = add_unless_large(layout.slots[position], old, context.arena);
        large && large->empty()) {
      side =
          side.empty() ? source.read_side(table_.large_value_tree, old.key, context.arena) : side;
      add_bytes(side_value(side, position));
    } else if (large) {
      add_bytes(source.read(table_.large_value_tree, *large, context.arena));
    }
    add_labels(context, position, start);
  }
}

void ChangeRecorder::add_new_row(const WriteContext& context, const txn::Entry& row,
                                 const LargeValueChanges& large_values, std::string_view side) {
  const RowLayout& layout = layouts_.of(row.value);
  for (const ColumnPosition position : columns_) {
    const std::size_t start = change_.size();
    if (const auto large = add_unless_large(layout.slots[position], row, context.arena);
        large && large->empty()) {
      add_bytes(side_value(side, position));
    } else if (large) {
      const std::optional<std::string_view> bytes = large_values.find_added(*large);
      bytes ? add_bytes(*bytes) : change_.push_back(kUnchangedCell);
    }
    add_labels(context, position, start);
  }
}

// The newest catalog has every label that a locked row can hold, under the name that it keeps until
// this transaction ends. The statement's own catalog need have neither.
void ChangeRecorder::add_labels(const WriteContext& context, ColumnPosition position,
                                std::size_t cell_start) {
  const types::Type type = table_.columns[position].type;
  const Oid enum_type = raw(types::enum_of(type.id));
  if (enum_type == kNoOid && !holds_object_names(type.id) && !types::holds_rows(type.id))
      [[likely]] {
    return;
  }
  ByteReader cell(std::string_view(change_).substr(cell_start));
  if (cell.varint() >= kBytesCell) {
    const Catalog& newest = *context.session.newest_catalog();
    const Value value = read_cell(types::Storage(type), cell.rest());
    if (enum_type != kNoOid) {
      encode_labels(*newest.find_enum(enum_type), type.id, value, change_);
    } else if (types::holds_rows(type.id)) {
      // The value lies in the change, which grows.
      for (const auto& [id, inner] : named_values_in(type.id, value.copy_to(context.arena))) {
        types::is_enum(id) ? encode_labels(*newest.find_enum(raw(id)), id, inner, change_)
                           : LoggedNames::encode(newest, id, inner, change_);
      }
    } else {
      LoggedNames::encode(newest, type.id, value, change_);
    }
  }
}

std::optional<std::string_view> ChangeRecorder::add_unless_large(const Slot& slot,
                                                                 const txn::Entry& entry,
                                                                 Arena& arena) {
  const char* row = entry.value.data();
  if (slot.place == Slot::Place::kKey) {
    add_value(slot.load_key(entry.key.data()), slot.storage, arena);
  } else if (slot.place == Slot::Place::kAbsent) {
    add_value(slot.missing, slot.storage, arena);
  } else if (slot.is_null(row)) {
    change_.push_back(kNullCell);
  } else if (slot.place == Slot::Place::kFixed) {
    add_fixed({row + slot.offset, slot.storage.width()});
  } else if (const Cell cell = slot.load_variable(row); cell.large) {
    return cell.value.as_bytes();
  } else {
    add_bytes(cell.value.as_bytes());
  }
  return std::nullopt;
}

void ChangeRecorder::add_value(Value value, const types::Storage& storage, Arena& arena) {
  if (value.is_null()) {
    change_.push_back(kNullCell);
  } else if (storage.width() == 0) {
    add_bytes(storage.encode(value, arena));
  } else {
    std::array<char, sizeof(std::uint64_t)> stored{};
    storage.store_fixed(value, stored.data());
    add_fixed({stored.data(), stored.size()});
  }
}

void ChangeRecorder::add_fixed(std::string_view bytes) {
  add_bytes(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
}

void ChangeRecorder::add_bytes(std::string_view bytes) {
  ByteWriter(change_).varint(kBytesCell + bytes.size()).bytes(bytes);
}

void record_truncation(txn::Transaction& transaction, const Catalog& catalog,
                       std::span<const Table> tables, std::uint8_t options) {
  std::string change;
  ByteWriter out(change);
  out.fixed(kTruncateChange).fixed(options);
  const std::size_t head_bytes = change.size();
  for (const Table& table : tables) {
    if ((published_kinds(table) & kTruncateChange) != 0) {
      const txn::ChangeShapePtr shape = StreamShape::describe(catalog, table);
      transaction.name_shape(shape);
      out.fixed(shape->id);
    }
  }
  if (change.size() > head_bytes) {
    transaction.log_change(change);
  }
}

Lsn end_of_log(txn::Transaction& transaction) {
  const log::Log& log = transaction.store().log();
  return log.numbering().number_of(log.appended());
}

void record_rewrite(txn::Transaction& transaction, const Catalog& catalog, const Table& table) {
  record_alteration(transaction, catalog, table, kRewriteChange, "");
}

void record_column_name(txn::Transaction& transaction, const Catalog& catalog, const Table& table,
                        const std::string& name, const std::string& old_name) {
  record_alteration(transaction, catalog, table, kColumnChange, name + '\0' + old_name);
}

void record_naming(Session& session, const Publication& publication, Naming naming) {
  txn::Transaction& transaction = session.transaction();
  std::string change;
  ByteWriter(change)
      .fixed(kNamingChange)
      .sized(publication.name)
      .varint(publication.oid)
      .varint(naming == Naming::kDropped)
      .varint(end_of_log(transaction))
      .varint(session.log_writes());
  transaction.log_message(change);
}

}  // namespace baton::catalog
