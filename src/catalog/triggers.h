// Decides which of a table's triggers a writer's changes fire. The layer above runs their
// functions.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/column_set.h"
#include "catalog/row_expression.h"
#include "catalog/row_reader.h"
#include "catalog/write_context.h"

namespace baton::catalog {

// A row that the change does not have is empty, as both are for a statement's trigger.
struct TriggerEvent {
  const Table& table;
  ChangeKind kind;
  std::span<const types::Value> old_row;
  std::span<const types::Value> new_row;
};

class TriggerHost {
 public:
  // Adds one to depth() while it lives. A foreign key's action counts as a trigger.
  class [[nodiscard]] Level {
   public:
    explicit Level(TriggerHost* host) : host_(host) { add(1); }
    Level(const Level&) = delete;
    Level& operator=(const Level&) = delete;
    ~Level() { add(-1); }

   private:
    void add(int levels) {
      if (host_ != nullptr) {
        host_->depth_ += levels;
      }
    }
    TriggerHost* const host_;
  };

  virtual ~TriggerHost() = default;
  int depth() const { return depth_; }

  // Its WHEN, over the old row and then the new. The context must outlive the result.
  virtual std::unique_ptr<RowExpression> compile_condition(const Table& table,
                                                           const Trigger& trigger,
                                                           const types::Context& context) = 0;
  // Runs a row's BEFORE trigger. It leaves the row to write in `new_row`, or returns false for
  // none.
  virtual bool run_before(const Trigger& trigger, const TriggerEvent& event,
                          std::span<types::Value> new_row, Arena& arena) = 0;
  virtual void queue_after(const Trigger& trigger, const TriggerEvent& event,
                           std::uint64_t turn) = 0;
  // Of the first row trigger that the statement has queued, or KeyQueue::kNever.
  virtual std::uint64_t next_turn() = 0;
  virtual void fire_through(std::uint64_t last_turn) = 0;
  // Runs or queues a statement's trigger, unless the statement has already done so.
  virtual void note_statement(const Trigger& trigger, const TriggerEvent& event) = 0;
  virtual void add_to_transition_tables(const TriggerEvent& event) = 0;
  // Runs the statement's AFTER triggers that are left.
  virtual void end_statement() = 0;
  // Whether a deferred trigger of the table has yet to run.
  virtual bool awaits(Oid table) const = 0;

 private:
  int depth_ = 0;
};

// Throws 27000 if the row has been changed by a statement that the view's own has led to.
void refuse_later_change(const txn::View& view, const Table& table, std::string_view key);

bool has_trigger_before_update(const Table& table);

// Those that an update of these columns can change: with the generated ones that read them, or all
// if a trigger comes before it.
std::vector<ColumnPosition> changeable_columns(const Table& table, Columns assigned);

// Fires those of a statement, at the start of its changes. `assigned` is for an update.
void begin_statement_triggers(TriggerHost& host, const Table& table, ChangeKind kind,
                              Columns assigned, const types::Context& context);

// For one writer, a row at a time.
class RowTriggers {
 public:
  // The statement's own triggers are those of its target: the table, or one that it is part of.
  RowTriggers(const Table& table, const Table& target, Columns assigned);

  // As TableWriter::count_as_assigned.
  void count_as_assigned(Columns columns) { merge_columns(named_, columns); }
  void begin(const WriteContext& context, ChangeKind kind);
  bool runs_before(ChangeKinds kinds) const { return (before_ & kinds) != 0; }
  bool needs_rows(ChangeKinds kinds) const { return ((before_ | after_) & kinds) != 0; }

  // Each change starts with one of these.
  void start_insert(std::span<const types::Value> row);
  void repeat_insert(std::span<const types::Value> row);  // As its BEFORE triggers left it.
  void start_update(const txn::Entry& old, LargeValueSource source,
                    std::span<const types::Value> values);
  void start_erase(const txn::Entry& old, LargeValueSource source);

  // Returns false if a trigger skips the row.
  bool fire_before(const WriteContext& context);
  // Call once the row is written, and new_row() has its generated columns.
  void fire_after(const WriteContext& context, std::uint64_t turn);

  std::span<const types::Value> old_row() const { return std::span(rows_).first(width_); }
  std::span<types::Value> new_row() { return std::span(rows_).last(width_); }
  bool has_new_row() const { return kind_ != kDeleteChange; }

 private:
  struct Candidate {
    const Trigger* trigger;
    std::unique_ptr<RowExpression> condition;  // Compiled when first run.
  };

  bool applies(Candidate& candidate, bool before, const WriteContext& context);
  TriggerEvent event();
  void add_to_transition_tables(const WriteContext& context, ChangeKind kind);

  const Table& table_;
  const Table& target_;
  const std::vector<ColumnPosition> target_columns_ = target_.live_columns();
  const std::vector<ColumnPosition> own_columns_;  // The same ones.
  const std::size_t width_;
  const std::vector<ColumnPosition> assigned_;
  std::vector<ColumnPosition> named_;  // In any of the statement's lists.
  std::vector<Candidate> candidates_;
  ChangeKinds before_ = 0;
  ChangeKinds after_ = 0;
  ChangeKinds in_transition_tables_ = 0;
  RowReader reader_;
  ChangeKind kind_ = kInsertChange;
  std::vector<types::Value> rows_;  // The old one, then the new, as a condition reads them.
  Arena inserted_;                  // Lasts through the update of a row that the new one meets.
  Arena changed_;
};

}  // namespace baton::catalog
