// Inserts, updates and deletes one table's rows, and keeps its indexes, large values, NOT NULL,
// CHECK, unique and foreign-key constraints, fires its triggers, and tells change streams. Not
// thread-safe.
//
// Make one for a plan and reuse it across statements: it keeps its buffers, so a row allocates
// nothing. The caller holds Session::lock_for_write on the table. After an error, the transaction
// must roll back at least the statement.
//
// The writer of a partitioned table writes to its partitions, one of which is the current one: that
// of the last row, or the one that turn_to() named. Entries are the current partition's.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "catalog/batch_encoder.h"
#include "catalog/catalog.h"
#include "catalog/row_expression.h"
#include "catalog/statement_writes.h"
#include "catalog/write_context.h"
#include "types/value.h"

namespace baton::catalog {

// Takes the entries that a row needs. Tree 0 is the table's, and the rest are its other indexes'.
class EntrySink {
 public:
  virtual ~EntrySink() = default;
  virtual void add(std::size_t tree, const txn::Entry& entry) = 0;
};

class RowRouter;

// What the tombstone of a row that left for another partition gives as its new key.
inline constexpr std::string_view kMovedToOtherPartition;

class TableWriter {
 public:
  // `assigned` is the columns that update() sets. The catalog, compiler and `writes` must outlive
  // the writer. For a partition, `target` may be the table above it that the statement names.
  TableWriter(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler,
              std::span<const ColumnPosition> assigned = {},
              const StatementWrites& writes = StatementWrites::unknown(),
              const Table* target = nullptr);
  TableWriter(TableWriter&&) noexcept;
  ~TableWriter();

  // The table or current partition.
  const Table& holder() const;
  void turn_to(const WriteContext& context, const Table& holder);
  // The tree that has the rows, among the EntrySink's, for this one's entries.
  std::size_t rows_tree_of(std::size_t tree) const;
  std::size_t partitions_met() const;

  // `row` has a value for each column position, already cast to the column's type and modifier.
  // Dropped columns' values are ignored, and generated ones' unless the context keeps them.
  void insert(const WriteContext& context, std::span<const types::Value> row);

  // The same, but it may leave the row's entries to `later`, to be given to write_entries() before
  // finish(). A table's entries go before its indexes'.
  void insert_later(const WriteContext& context, std::span<const types::Value> row,
                    EntrySink& later);
  // Inserts many rows at once, given a column for each position, if the table has no index or rule
  // that needs them one by one. Otherwise it writes nothing and returns false.
  bool try_append(const WriteContext& context, BatchEncoder& encoder,
                  std::span<const types::Argument> columns, std::size_t rows);
  // Fastest with rising keys. `written` goes up with each entry, so it tells which one failed.
  void write_entries(const WriteContext& context, std::size_t tree,
                     std::span<const txn::Entry> entries, std::size_t& written);

  // For ON CONFLICT. If the row collides in one of the `arbiters` (its readable unique indexes),
  // this writes nothing, sets `conflicting_row_key` and returns false. That row is committed or our
  // own, and may be newer than the view. `row` then has its generated columns, until the next call,
  // and what BEFORE triggers gave it. A retry does not fire those again. In a partitioned table, no
  // arbiters stand for all the unique indexes of the row's partition.
  bool try_insert(const WriteContext& context, std::span<types::Value> row,
                  std::span<const Index* const> arbiters, std::string& conflicting_row_key,
                  bool is_retry = false);

  // `old` is the entry that the caller read, and `values` are for the assigned columns, in order.
  // Outcomes, `basis` and `newest` are Transaction::update's. Unless the outcome is kDone nothing
  // was written. `old` must not point into `newest`. With either basis, a row that the statement
  // has changed already gives kSelfModified.
  [[nodiscard]] txn::Outcome update(const WriteContext& context, const txn::Entry& old,
                                    std::span<const types::Value> values, txn::Basis basis,
                                    std::string& newest);
  // Writes nothing, but throws what update() would for `old`, which the context's view sees, with
  // the `earlier` values (assigned_values.h) given to it. Returns those with this update's added,
  // or nothing if it would have to look at other rows, or run a check that may vary. Only for a
  // table that is not partitioned, and has no triggers or users' functions.
  std::optional<std::string> rehearse_update(const WriteContext& context, const txn::Entry& old,
                                             std::string_view earlier,
                                             std::span<const types::Value> values);
  // It may leave the row's index entries to `later`, for erase_entries() before finish().
  [[nodiscard]] txn::Outcome erase(const WriteContext& context, const txn::Entry& old,
                                   txn::Basis basis, std::string& newest,
                                   EntrySink* later = nullptr);
  // Whether triggers decide a row's values. If so, after allow_moves(), update() writes nothing
  // for a row that they leave out of the partition's bounds, and row_to_move() gives that row.
  bool has_triggers_before_update() const;
  void allow_moves();
  std::span<const types::Value> row_to_move() const;
  // Erases a row that an update takes to another partition. The new row is in this one's positions.
  struct Move {
    const Table& destination;
    std::span<const types::Value> row;
  };
  [[nodiscard]] txn::Outcome move_out(const WriteContext& context, const txn::Entry& old,
                                      const Move& move, txn::Basis basis, std::string& newest);
  // Whether another of the statement's writers has changed the row since the caller locked it. Any
  // expression can do that, by reading a data-changing WITH. The row's large values may be gone.
  bool is_overtaken(const txn::View& view, std::string_view key) const;
  // Fastest with rising keys, whose leaves it fetches together.
  void erase_entries(const WriteContext& context, std::size_t tree,
                     std::span<const std::string_view> keys);

  // What the last write, or attempt, computed for a generated column, or took from a trigger. Null
  // if the column has the value that it had or was given.
  const types::Value* written_value(ColumnPosition column) const;
  // Whether a trigger kept the last row from being changed, though the call succeeded.
  bool was_skipped() const;

  // Call before each kind of change that a statement may make, for its triggers.
  void begin(const WriteContext& context, ChangeKind kind);
  // Call first with what other actions of a MERGE assign, for triggers with UPDATE OF.
  void count_as_assigned(std::span<const ColumnPosition> columns);

  // Call at the end of every statement, with all its writers. Checks keys, and runs actions and
  // AFTER triggers. What an action's changes call for in turn waits behind all that was due before
  // it, as in PostgreSQL.
  static void finish(std::span<TableWriter* const> writers, const WriteContext& context);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;  // It has one of the two.
  std::unique_ptr<RowRouter> router_;
};

}  // namespace baton::catalog
