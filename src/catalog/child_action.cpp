#include "catalog/child_action.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "catalog/column_set.h"
#include "catalog/keys.h"
#include "catalog/violations.h"
#include "txn/scan.h"
#include "types/cast.h"

namespace baton::catalog {
namespace {

using types::Value;

constexpr std::size_t kScanBatch = 128;
constexpr int kMaxActionDepth = 500;

// An index whose first parts are the key's columns, in any order.
const Index* index_over(const Table& table, Columns columns) {
  const auto found = std::ranges::find_if(table.indexes, [&](const Index& index) {
    if (!index.readable || index.is_partial() || index.parts.size() < columns.size()) {
      return false;
    }
    return std::ranges::all_of(
        std::span(index.parts).first(columns.size()),
        [&](const IndexPart& part) { return part.column && contains(columns, *part.column); });
  });
  return found != table.indexes.end() ? &*found : nullptr;
}

bool refuses(KeyAction action) {
  return action == KeyAction::kNoAction || action == KeyAction::kRestrict;
}

}  // namespace

ChildAction::ChildAction(const Catalog& catalog, const Table& child, const ForeignKey& key,
                         ExpressionCompiler& compiler)
    : catalog_(catalog),
      child_(child),
      key_(key),
      compiler_(compiler),
      finder_(catalog, key),
      reader_(child, key.columns),
      defaults_(key.columns.size()) {}

bool ChildAction::takes_key(std::span<const Value> before, std::span<const Value> after) const {
  const Table& parent = catalog_.table(key_.parent);
  return std::ranges::any_of(key_.parent_columns, [&](ColumnPosition column) {
    const types::Ordering& ordering = types::ordering_of(parent.columns[column].type.id);
    return !before[column].is_null() &&
           (after[column].is_null() || ordering.compare(before[column], after[column]) != 0);
  });
}

bool ChildAction::interferes_with(const ChildAction& other) const {
  const auto only_refuses = [](const ForeignKey& key) {
    return refuses(key.on_delete) && refuses(key.on_update);
  };
  return this != &other && &child_ == &other.child_ &&
         !(only_refuses(key_) && only_refuses(other.key_));
}

void ChildAction::note(std::uint64_t row_number, std::span<const Value> before,
                       std::span<const Value> after) {
  if (gather_key(key_.parent_columns, before, values_) != 0) {
    return;
  }
  ByteWriter(noted_).varint(row_number).fixed<char>(after.empty() ? 1 : 0);
  for (const std::span<const Value> row : {before, after}) {
    for (const ColumnPosition column : row.empty() ? Columns() : Columns(key_.parent_columns)) {
      types::pack_value(row[column], noted_);
    }
  }
  check_pending_size(key_, noted_.size());
}

void ChildAction::finish(const WriteContext& context, int depth) {
  if (noted_.empty()) {
    return;
  }
  if (depth > kMaxActionDepth) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "foreign key actions are nested more than {} levels deep", kMaxActionDepth);
  }
  act_through(context, UINT64_MAX);
  noted_ = std::string();
  done_bytes_ = 0;
  if (writer_) {
    Arena scratch;
    const txn::View view = context.transaction().newest_view();
    writer_->finish({context.session, view, scratch, context.printing}, depth + 1);
  }
}

void ChildAction::act_through(const WriteContext& context, std::uint64_t last_row) {
  Arena keys;
  const Changes changes = unpack(last_row, context, keys);
  if (changes.empty()) {
    return;
  }
  Arena scratch;
  const txn::View view = context.transaction().newest_view();
  const WriteContext newest{context.session, view, scratch, context.printing};
  const Index* index = index_over(child_, key_.columns);
  for (bool complete = false; !complete;) {
    const txn::View searched = context.transaction().newest_view();
    const Pass pass{newest, searched, changes};
    complete = index != nullptr ? search_index(pass, *index) : search_table(pass);
  }
}

void ChildAction::abandon() {
  noted_.clear();
  done_bytes_ = 0;
  writer_ = nullptr;
}

std::string ChildAction::identity(std::span<const Value> values) const {
  std::string bytes;
  for (std::size_t i = 0; i < values.size(); ++i) {
    types::KeyColumn(child_.columns[key_.columns[i]].type.id, {}).append(values[i], bytes);
  }
  return bytes;
}

ChildAction::Changes ChildAction::unpack(std::uint64_t last_row, const WriteContext& context,
                                         Arena& arena) {
  const txn::View view = context.transaction().newest_view();
  Changes changes;
  ByteReader in(std::string_view(noted_).substr(done_bytes_));
  const auto take_values = [&] {
    const std::span<Value> values = arena.allocate_array<Value>(key_.columns.size());
    std::ranges::generate(values, [&] { return types::unpack_value(in); });
    return values;
  };
  for (; !in.done() && in.varint() <= last_row; done_bytes_ = noted_.size() - in.remaining()) {
    Change change{.deleted = in.fixed<char>() != 0};
    change.action = change.deleted ? key_.on_delete : key_.on_update;
    change.before = take_values();
    if (!change.deleted) {
      change.after = take_values();
    }
    // NO ACTION is content if another row has taken over the key.
    if (change.action != KeyAction::kNoAction || !finder_.exists(view, change.before)) {
      changes.emplace(identity(change.before), change);
    }
    runtime::yield_point();
  }
  return changes;
}

bool ChildAction::search_index(const Pass& pass, const Index& index) {
  bool complete = true;
  RangeBuilder ranges;
  std::vector<Value> prefix(key_.columns.size());
  txn::Scan scan(pass.view, index.tree, {"", ""}, txn::Direction::kForward);
  for (const auto& [unused, change] : pass.changes) {
    for (std::size_t i = 0; i < prefix.size(); ++i) {
      const auto column = std::ranges::find(key_.columns, *index.parts[i].column);
      prefix[i] = change.before[column - key_.columns.begin()];
    }
    scan.restart(ranges.build(index, prefix, std::nullopt, std::nullopt));
    for (auto found = scan.next(kScanBatch); !found.empty(); found = scan.next(kScanBatch)) {
      for (const txn::Entry& entry : found) {
        complete &=
            act_on(pass, std::string(index.is_primary() ? entry.key : row_key_of(index, entry)));
      }
    }
  }
  return complete;
}

bool ChildAction::search_table(const Pass& pass) {
  bool complete = true;
  txn::Scan scan(pass.view, child_.tree, {}, txn::Direction::kForward);
  for (auto found = scan.next(kScanBatch); !found.empty(); found = scan.next(kScanBatch)) {
    for (const txn::Entry& entry : found) {
      if (change_for(entry, pass.view, pass) != nullptr) {
        complete &= act_on(pass, std::string(entry.key));
      }
    }
    pass.context.arena.reset();
  }
  return complete;
}

const ChildAction::Change* ChildAction::change_for(const txn::Entry& child, LargeValueSource source,
                                                   const Pass& pass) {
  values_.resize(key_.columns.size());
  reader_.read(child, source, pass.context.arena, values_.data());
  const auto found = pass.changes.find(identity(values_));
  return found != pass.changes.end() ? &found->second : nullptr;
}

bool ChildAction::act_on(const Pass& pass, const std::string& row_key) {
  const txn::LockMode mode = refuses(key_.on_delete) && refuses(key_.on_update)
                                 ? txn::LockMode::kShare
                                 : txn::LockMode::kNoKeyUpdate;
  txn::Transaction& transaction = pass.context.transaction();
  const auto lock = [&](const txn::View& view, std::string& value) {
    return transaction.lock(view, child_.tree, row_key, mode, txn::WaitPolicy::kWait,
                            txn::Basis::kView, value);
  };
  std::string newest;
  const txn::Outcome outcome = lock(pass.view, newest);
  if (outcome == txn::Outcome::kGone || outcome == txn::Outcome::kMoved) {
    return false;
  }
  // A child that has been given another noted key stays there.
  if (std::string unused; lock(pass.context.view, unused) != txn::Outcome::kSelfModified) {
    const txn::Entry child{row_key, newest};
    if (const Change* change = change_for(child, transaction, pass)) {
      apply(pass.context, child, *change);
    }
    pass.context.arena.reset();
  }
  return true;
}

void ChildAction::apply(const WriteContext& context, const txn::Entry& child,
                        const Change& change) {
  const auto still_referenced = [&] {
    return Violations(catalog_, child_, context.printing).still_referenced(key_, change.before);
  };
  if (refuses(change.action)) {
    throw still_referenced();
  }
  if (!writer_) {
    writer_ = std::make_unique<TableWriter>(catalog_, child_, compiler_, key_.columns);
  }
  std::string unused;
  txn::Transaction& transaction = context.transaction();
  if (transaction.isolation() == txn::Isolation::kRepeatableRead) {
    // Throws 40001 if the child is newer than the snapshot, which changing it would reveal.
    transaction.lock(transaction.begin_statement(txn::Transaction::Intent::kWrite), child_.tree,
                     child.key, txn::LockMode::kNoKeyUpdate, txn::WaitPolicy::kWait,
                     txn::Basis::kView, unused);
  }
  txn::Outcome outcome{};
  if (change.action == KeyAction::kCascade && change.deleted) {
    outcome = writer_->erase(context, child, txn::Basis::kNewest, unused);
  } else {
    for (std::size_t i = 0; i < values_.size(); ++i) {
      values_[i] = new_value(context, change, i);
    }
    if (change.action == KeyAction::kSetDefault && identity(values_) == identity(change.before)) {
      throw still_referenced();
    }
    outcome = writer_->update(context, child, values_, txn::Basis::kNewest, unused);
  }
  CHECK(outcome == txn::Outcome::kDone, "a locked row of table {} changed", child_.oid);
}

Value ChildAction::new_value(const WriteContext& context, const Change& change, std::size_t i) {
  const Column& column = child_.columns[key_.columns[i]];
  if (change.action == KeyAction::kCascade) {
    types::Context casting = context.printing;
    casting.arena = &context.arena;
    const types::Type from = catalog_.table(key_.parent).columns[key_.parent_columns[i]].type;
    return types::cast_value(change.after[i], from, column.type, types::CastContext::kAssignment,
                             casting);
  }
  if (change.action == KeyAction::kSetNull || column.default_sql.empty()) {
    return Value::null();
  }
  if (!defaults_[i]) {
    defaults_[i] = compiler_.compile(child_, column.default_sql, column.type);
  }
  return defaults_[i]->evaluate({}, context.arena);
}

}  // namespace baton::catalog
