#include "catalog/deferred_checks.h"

#include <algorithm>

#include "catalog/child_action.h"
#include "catalog/deferrable_key.h"
#include "catalog/parent_check.h"

namespace baton::catalog {

bool DeferredChecks::is_deferred(Oid constraint, Timing timing) const {
  const auto named = modes_.named.find(constraint);
  return named != modes_.named.end() ? named->second
                                     : modes_.all.value_or(timing == Timing::kDeferred);
}

KeyQueue& DeferredChecks::queue(const Subject& subject) {
  const auto found = std::ranges::find(queues_, subject, &Queue::subject);
  return (found != queues_.end() ? *found : queues_.emplace_back(Queue{subject})).keys;
}

bool DeferredChecks::awaits(Oid changed_table) const {
  return std::ranges::any_of(queues_, [&](const Queue& queue) {
    return queue.subject.changed_table == changed_table && !queue.keys.empty();
  });
}

bool DeferredChecks::has_due(std::uint64_t last_turn) {
  return std::ranges::any_of(queues_, [&](Queue& queue) { return queue.keys.has_due(last_turn); });
}

void DeferredChecks::run(Which which, std::uint64_t last_turn, Session& session,
                         ExpressionCompiler& compiler, const types::Context& printing) {
  const CatalogPtr catalog = session.newest_catalog();
  for (Queue& queue : queues_) {
    if (!queue.keys.has_due(last_turn)) {
      continue;
    }
    if (queue.forecast_catalog != catalog) {
      queue.forecast = nullptr;
      queue.forecast_catalog = catalog;
    }
    Arena arena;
    // A transaction that goes on must not take a key that its snapshot shows on another row.
    txn::Transaction& transaction = session.transaction();
    const txn::View view = which == Which::kAll
                               ? transaction.newest_view()
                               : transaction.begin_statement(txn::Transaction::Intent::kWrite);
    if (run(which, last_turn, queue, *catalog, {session, view, arena, printing}, compiler) &&
        queue.keys.empty()) {
      queue.keys.go_back({queue.marked, queue.marked});
      queue.forecast = nullptr;
    }
  }
}

// False if the checks stay queued. Those of a constraint that has been dropped just go.
bool DeferredChecks::run(Which which, std::uint64_t last_turn, Queue& queue, const Catalog& catalog,
                         const WriteContext& context, ExpressionCompiler& compiler) const {
  const Subject& subject = queue.subject;
  const Table* table = catalog.find_table(subject.table);
  if (table == nullptr) {
    return true;
  }
  const auto index = std::ranges::find(table->indexes, subject.constraint, &Index::constraint_oid);
  const auto key = std::ranges::find(table->foreign_keys, subject.constraint, &ForeignKey::oid);
  const bool is_unique = subject.kind == Kind::kUnique;
  if (is_unique ? index == table->indexes.end() : key == table->foreign_keys.end()) {
    return true;
  }
  if (which == Which::kImmediate &&
      defers(subject.constraint, is_unique ? index->timing : key->timing)) {
    return false;
  }
  if (is_unique) {
    DeferrableKey(context, *table, *index).verify(catalog, queue.keys, last_turn);
  } else if (subject.kind == Kind::kHasParent) {
    ParentCheck(catalog, *table, *key).verify(context, queue.keys, last_turn);
  } else {
    ChildAction(catalog, *table, *key, compiler)
        .verify(context, queue.keys, last_turn, queue.forecast);
  }
  return true;
}

DeferredChecks::Mark DeferredChecks::mark() {
  Mark mark{modes_};
  for (Queue& queue : queues_) {
    queue.marked = mark.queues.emplace_back(queue.keys.place()).end;
  }
  return mark;
}

void DeferredChecks::rollback_to(const Mark& mark) {
  modes_ = mark.modes;
  queues_.resize(mark.queues.size());
  for (std::size_t i = 0; i < queues_.size(); ++i) {
    queues_[i].marked = mark.queues[i].end;
    queues_[i].keys.go_back(mark.queues[i]);
    queues_[i].forecast = nullptr;  // Children that it did not find may be back.
  }
}

}  // namespace baton::catalog
