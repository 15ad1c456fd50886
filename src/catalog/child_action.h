// The parent's side of a foreign key: what happens to the children when a key is deleted or
// changed. Keys are remembered as rows change, and dealt with in that order when the statement
// ends, or for a deferred NO ACTION at the commit.
//
// Children are read at the log's appended end. A transaction that adds a child holds kKeyShare on
// the parent, so it has ended before the parent's change goes through, and its child is seen.
// A child can change its other columns and its own key without that lock, so each is followed to
// its newest version. The search sees none of the action's changes, which could hide a child.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "catalog/action_owners.h"
#include "catalog/catalog.h"
#include "catalog/child_finder.h"
#include "catalog/child_forecast.h"
#include "catalog/parent_check.h"
#include "catalog/table_writer.h"

namespace baton::catalog {

class ChildAction {
 public:
  ChildAction(const Catalog& catalog, const Table& child, const ForeignKey& key,
              ExpressionCompiler& compiler, const Table* changed = nullptr);

  const Table& child() const { return child_; }
  const ForeignKey& key() const { return key_; }
  // The parent's columns, in the rows of the `changed` table: the parent, or a partition of it.
  std::span<const ColumnPosition> referenced() const { return referenced_; }

  // Whether an update of a parent row changes the key that children refer to.
  bool takes_key(std::span<const types::Value> before, std::span<const types::Value> after) const;

  // Whether one of the two could change a child before the other looks at it.
  bool interferes_with(const ChildAction& other) const;

  // `after` is empty if the row was deleted.
  void note(const WriteContext& context, std::uint64_t turn, std::span<const types::Value> before,
            std::span<const types::Value> after);
  // Deals with the keys of the rows up to this turn. If that changes any child, it gives the
  // writer, whose own checks and actions are then due.
  TableWriter* act_through(const WriteContext& context, std::uint64_t last_turn);
  std::uint64_t next_turn() { return noted_.next_turn(); }
  // Runs checks that note() deferred. The caller keeps `forecast` from one turn to the next.
  void verify(const WriteContext& context, KeyQueue& queued, std::uint64_t last_turn,
              std::shared_ptr<ChildForecast>& forecast);

 private:
  struct Change {
    bool erases_child() const { return action == KeyAction::kCascade && deleted; }

    KeyAction action;
    bool deleted;
    std::span<const types::Value> before;
    std::span<const types::Value> after;
  };

  // The actions for as many keys as memory takes. Each change has the number that the finder gave
  // its old key.
  struct Round {
    const txn::View& searched;
    const WriteContext& context;  // For changes, with a view of the transaction's isolation.
    ChildFinder children;
    std::vector<Change> changes;
  };

  void act(const WriteContext& context, KeyQueue& noted, std::uint64_t last_turn,
           std::shared_ptr<ChildForecast>& forecast);
  void unpack(Round& round, KeyQueue& noted, std::uint64_t last_turn);
  void require_privileges(const Round& round) const;
  // Null if the round has to search for them.
  const std::vector<std::string>* foreseen_children(const Round& round, KeyQueue& noted,
                                                    std::shared_ptr<ChildForecast>& forecast);
  // Locks the child as the action of the change `found_for` needs, and deals with its newest key.
  void act_on(Round& round, std::size_t found_for, const std::string& found_key);
  TableWriter& writer();
  void apply(const Round& round, const txn::Entry& child, const Change& change);
  types::Value new_value(const WriteContext& context, const Change& change, std::size_t i);

  const Catalog& catalog_;
  const Table& child_;
  const ForeignKey& key_;
  const Table& declarer_;  // The child, or the table whose key this partition has a copy of.
  std::vector<ColumnPosition> declared_columns_;
  ExpressionCompiler& compiler_;
  std::unique_ptr<ActionOwners> owners_;
  std::vector<ColumnPosition> referenced_;
  ParentFinder finder_;
  // An action is a statement of its own. These are made when first needed, as keys may form a
  // cycle.
  std::unique_ptr<StatementWrites> writes_;
  std::unique_ptr<TableWriter> writer_;
  std::vector<std::unique_ptr<RowExpression>> defaults_;
  std::vector<types::Value> values_;
  std::string packed_;
  KeyQueue noted_;  // For each change: whether it is a deletion, then packed values.
  std::shared_ptr<ChildForecast> forecast_;  // Only while keys are noted.
  bool changed_child_ = false;
};

}  // namespace baton::catalog
