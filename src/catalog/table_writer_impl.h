// The inside of TableWriter, which the files table_*.cpp share.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>
#include <vector>

#include "catalog/child_action.h"
#include "catalog/column_set.h"
#include "catalog/generated_columns.h"
#include "catalog/index_entries.h"
#include "catalog/newer_rules.h"
#include "catalog/parent_check.h"
#include "catalog/partitions.h"
#include "catalog/row_reader.h"
#include "catalog/row_writer.h"
#include "catalog/table_writer.h"
#include "catalog/triggers.h"
#include "catalog/violations.h"

namespace baton::catalog {

class TableWriter::Impl {
 public:
  using Row = std::span<const types::Value>;

  struct Turn {
    Impl* writer;
    int depth;  // How many actions led to it.
  };
  // Each writer that has checks or actions left, by the first turn of those.
  using Turns = std::map<std::uint64_t, Turn>;

  Impl(const Catalog& catalog, const Table& table, ExpressionCompiler& compiler, Columns assigned,
       const StatementWrites& writes, const Table& target);

  void insert(const WriteContext& context, Row row);
  void insert_later(const WriteContext& context, Row row, EntrySink& later);
  bool try_append(const WriteContext& context, BatchEncoder& encoder,
                  std::span<const types::Argument> columns, std::size_t rows);
  void write_entries(const WriteContext& context, std::size_t tree,
                     std::span<const txn::Entry> entries, std::size_t& written);
  bool try_insert(const WriteContext& context, Row row, std::span<const Index* const> arbiters,
                  std::string& conflicting_row_key, bool is_retry);
  txn::Outcome update(const WriteContext& context, const txn::Entry& old, Row values,
                      txn::Basis basis, std::string& newest) {
    return triggers_ ? update_with_triggers(context, old, values, basis, newest)
                     : update_row(context, old, values, basis, newest);
  }
  txn::Outcome erase(const WriteContext& context, const txn::Entry& old, txn::Basis basis,
                     std::string& newest, EntrySink* later, const Move* move = nullptr) {
    return triggers_ ? erase_with_triggers(context, old, basis, newest, move)
                     : erase_row(context, old, basis, newest, later, move);
  }
  std::optional<std::string> rehearse_update(const WriteContext& context, const txn::Entry& old,
                                             std::string_view earlier, Row values);
  void erase_entries(const WriteContext& context, std::size_t tree,
                     std::span<const std::string_view> keys);
  bool is_overtaken(const txn::View& view, std::string_view key) const {
    require_no_later_change(view, key);
    return is_shared_ && view.of(table_.tree).has_changed(key);
  }
  const Table& table() const { return table_; }
  GeneratedColumns& generated() { return generated_; }
  void begin(const WriteContext& context, ChangeKind kind);
  bool has_triggers() const { return triggers_ != nullptr; }
  bool has_triggers_before_update() const {
    return triggers_ && triggers_->runs_before(kUpdateChange);
  }
  void count_as_assigned(Columns columns) {
    if (triggers_) {
      triggers_->count_as_assigned(columns);
    }
  }
  void allow_moves() { allows_moves_ = true; }
  Row row_to_move() const { return must_move_ ? triggered_row() : Row(); }
  bool skipped() const { return skipped_; }
  const types::Value* written_value(ColumnPosition column) const;
  std::span<const types::Value> triggered_row() const { return triggers_->new_row(); }
  void queue_turn(Turns& turns, int depth);
  static void take_all_turns(const WriteContext& context, Turns& turns);

 private:
  struct CompiledCheck {
    const Check* check;
    std::unique_ptr<RowExpression> expression;  // Compiled when first run.
  };

  // The indexes and constraints that one kind of change has to keep, and the columns that they
  // read.
  struct Duties {
    std::vector<IndexEntries*> indexes;
    std::vector<CompiledCheck*> checks;
    std::vector<ParentCheck*> parents;
    std::vector<ChildAction*> children;
    std::vector<ColumnPosition> keys;  // Assigned columns that a foreign key could name.
    bool may_move = false;             // The primary key is assigned.
    bool checks_bounds = false;        // So is a partition key.
    std::optional<RowReader> reader;   // Nothing if they read no column.
  };

  Violations violations(const WriteContext& context) const {
    return {catalog_, table_, context.printing};
  }
  bool may_hold_back() const {
    return can_hold_back_ && !is_shared_ && !writes_.runs_user_code() && !triggers_;
  }
  Duties plan_update();
  Duties plan_erase();

  static LargeValueSource source_for(const WriteContext& context, txn::Basis basis) {
    return {basis, context.view, context.transaction()};
  }
  txn::Outcome update_row(const WriteContext& context, const txn::Entry& old, Row values,
                          txn::Basis basis, std::string& newest);
  txn::Outcome erase_row(const WriteContext& context, const txn::Entry& old, txn::Basis basis,
                         std::string& newest, EntrySink* later, const Move* move);

  // table_turns.cpp
  bool needs_a_turn_for_each_row() const;
  std::uint64_t first_turn_of_another(const Turns& turns) const;
  void take_turns(const WriteContext& context, std::uint64_t last, int depth, bool may_be_outdated,
                  Turns& later);

  // table_triggers.cpp
  void require_no_later_change(const txn::View& view, std::string_view key) const {
    if (writes_.runs_user_code()) [[unlikely]] {
      refuse_later_change(view, table_, key);
    }
  }
  bool fire_before_insert(const WriteContext& context, Row& row);
  txn::Outcome lock_for_triggers(const WriteContext& context, ChangeKind kind, std::string_view key,
                                 txn::Basis basis, std::string& newest);
  txn::Outcome update_with_triggers(const WriteContext& context, const txn::Entry& old, Row values,
                                    txn::Basis basis, std::string& newest);
  txn::Entry encode_differences(const WriteContext& context, const txn::Entry& old,
                                LargeValueSource source, std::string_view key, Row values);
  txn::Outcome erase_with_triggers(const WriteContext& context, const txn::Entry& old,
                                   txn::Basis basis, std::string& newest, const Move* move);

  // Gives the row with its generated columns.
  Row prepare_new_row(const WriteContext& context, Row row);
  Row add_generated_values(const WriteContext& context, Row values);
  // Sets `before_` and `after_`, checks them, and gives the values with the generated ones.
  Row prepare_update(const WriteContext& context, const txn::Entry& old, Row values,
                     txn::Basis basis, std::string_view earlier = {});
  bool passes(CompiledCheck& check, Row row, Arena& arena);
  void check_update(const WriteContext& context, const txn::Entry& old, Row values,
                    txn::Basis basis);
  SqlError out_of_bounds(const WriteContext& context, Row row) const;
  void assign(Row values);

  void write_row(const WriteContext& context, Row row, const txn::Entry& stored);
  SqlError duplicate(const WriteContext& context, std::size_t tree, const txn::Entry& entry);
  SqlError duplicate_row(const WriteContext& context, Row row);
  txn::Entry encode_new(const WriteContext& context, Row row) {
    return rows_.encoder().encode(context, row);
  }
  void insert_row(const WriteContext& context, Row row, const txn::Entry& entry);
  void insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                    std::string_view row_key);
  void insert_entry(const WriteContext& context, IndexEntries& index, Row row,
                    const txn::Entry& entry);
  // As write_entries(), but it reads each leaf when it comes to it.
  void write_prepared(const WriteContext& context, std::size_t tree,
                      std::span<const txn::Entry> entries, std::size_t& written);
  void insert_new_rows_entry(const WriteContext& context, IndexEntries& index, Row row,
                             std::string_view row_key, bool row_key_is_unused);
  std::optional<txn::Entry> old_entry_of(const WriteContext& context, IndexEntries& index,
                                         std::string_view row_key);
  void change_tokens(const WriteContext& context, IndexEntries& index, std::string_view old_key,
                     std::string_view new_key);
  void erase_entry(const WriteContext& context, IndexEntries& index, const txn::Entry& entry);
  void finish_insert(const WriteContext& context, Row row, const txn::Entry& stored,
                     bool row_key_is_unused);
  std::optional<std::string_view> claim(const WriteContext& context, const Index& arbiter, Row row,
                                        const txn::Entry& stored);
  txn::Outcome write_update(const WriteContext& context, const txn::Entry& old,
                            const txn::Entry& changed, txn::Basis basis, std::string& newest);
  void follow_update(const WriteContext& context, std::string_view old_key,
                     std::string_view new_key, bool moves_own_row);

  const Catalog& catalog_;
  const Table& table_;
  const Table& target_;
  const StatementWrites& writes_;
  const bool is_shared_;
  ExpressionCompiler& compiler_;
  const std::vector<ColumnPosition> assigned_;
  const Index* primary_key_;
  const bool can_hold_back_;
  RowWriter rows_;
  GeneratedColumns generated_;
  std::unique_ptr<RowTriggers> triggers_;  // Null unless it has any.
  bool skipped_ = false;
  bool allows_moves_ = false;
  bool must_move_ = false;
  std::size_t lock_for_triggers_ = 0;  // Its number, if the last row needed a new one.
  bool has_triggered_row_ = false;     // The triggers have the last row's new values.
  std::vector<ColumnPosition> required_;
  std::vector<const Index*> postponed_keys_;  // No row may be given a value for these.
  std::vector<Check> domain_checks_;
  std::vector<IndexEntries> indexes_;  // The secondary ones.
  std::vector<CompiledCheck> checks_;
  NewerRules newer_rules_{catalog_, table_, compiler_};
  std::optional<PartitionCheck> bounds_;
  std::vector<ParentCheck> parents_;
  std::vector<ChildAction> children_;
  bool children_interfere_ = false;
  bool is_acted_on_ = false;         // An action of the statement may change this table's rows.
  std::vector<KeyQueue> set_aside_;  // For each of `indexes_`, if one is deferrable.
  std::uint64_t turn_ = 0;           // Of the last row.
  std::optional<Duties> update_;
  std::optional<Duties> erase_;

  std::vector<types::Value> before_;
  std::vector<types::Value> after_;
  std::vector<types::Value> completed_;
  std::string old_entry_;
  std::string new_entry_;
  std::string found_;
  std::uint64_t misses_seen_ = 0;  // The node's, when entries were last written.
};

}  // namespace baton::catalog
