// How a statement's writers end it. Each changed row has a turn (deferred_checks.h), in which its
// checks, actions and AFTER triggers run. Rows that follow each other share one where that cannot
// show.
#include <algorithm>

#include "catalog/deferrable_key.h"
#include "catalog/row_router.h"
#include "catalog/table_writer_impl.h"

namespace baton::catalog {
namespace {

constexpr int kMaxActionDepth = 500;

}  // namespace

void TableWriter::Impl::queue_turn(Turns& turns, int depth) {
  std::uint64_t first = KeyQueue::kNever;
  for (ChildAction& child : children_) {
    first = std::min(first, child.next_turn());
  }
  for (ParentCheck& parent : parents_) {
    first = std::min(first, parent.next_turn());
  }
  for (KeyQueue& entries : set_aside_) {
    first = std::min(first, entries.next_turn());
  }
  if (first != KeyQueue::kNever) {
    turns.try_emplace(first, Turn{this, depth});
  }
}

bool TableWriter::Impl::needs_a_turn_for_each_row() const {
  return children_interfere_ || writes_.actions_run_user_code() ||
         std::ranges::any_of(parents_, &ParentCheck::is_contested);
}

// The partitions that one statement deletes from, or adds to, count as one table.
std::uint64_t TableWriter::Impl::first_turn_of_another(const Turns& turns) const {
  const auto other = std::ranges::find_if(turns, [&](const auto& turn) {
    const Impl& writer = *turn.second.writer;
    return is_shared_ || &writer.target_ != &target_ || !assigned_.empty() ||
           !writer.assigned_.empty();
  });
  return other != turns.end() ? other->first : KeyQueue::kNever;
}

void TableWriter::Impl::take_turns(const WriteContext& context, std::uint64_t last, int depth,
                                   bool may_be_outdated, Turns& later) {
  if (depth > kMaxActionDepth) {
    throw SqlError(sqlstate::kStatementTooComplex,
                   "foreign key actions are nested more than {} levels deep", kMaxActionDepth);
  }
  for (ChildAction& child : children_) {
    if (TableWriter* changed = child.act_through(context, last)) {
      changed->impl_->queue_turn(later, depth + 1);
    }
  }
  for (ParentCheck& parent : parents_) {
    parent.check_through(context, last, may_be_outdated || depth > 0 || is_acted_on_);
  }
  for (std::size_t i = 0; i < set_aside_.size(); ++i) {
    if (set_aside_[i].has_due(last)) {
      const txn::View view =
          context.transaction().begin_statement(txn::Transaction::Intent::kWrite);
      const WriteContext checking{context.session, view, context.arena, context.printing};
      DeferrableKey(checking, table_, indexes_[i].index()).verify(catalog_, set_aside_[i], last);
      set_aside_[i].clear_if_empty();
    }
  }
}

void TableWriter::Impl::take_all_turns(const WriteContext& context, Turns& turns) {
  Session& session = context.session;
  const auto next_trigger = [&] {
    return session.has_triggers() ? session.triggers().next_turn() : KeyQueue::kNever;
  };
  for (bool has_run_user_code = false; !turns.empty();) {
    const auto [first, turn] = *turns.begin();
    turns.erase(turns.begin());
    if (next_trigger() <= first) {
      session.triggers().fire_through(first);
      has_run_user_code = true;
    }
    Impl& writer = *turn.writer;
    has_run_user_code |= writer.writes_.actions_run_user_code() && !writer.children_.empty();
    const std::uint64_t last =
        writer.needs_a_turn_for_each_row()
            ? first
            : std::min(next_trigger(), writer.first_turn_of_another(turns)) - 1;
    writer.take_turns(context, last, turn.depth, has_run_user_code, turns);
    writer.queue_turn(turns, turn.depth);
  }
}

void TableWriter::finish(std::span<TableWriter* const> writers, const WriteContext& context) {
  Impl::Turns turns;
  bool may_have_triggers = false;
  for (TableWriter* writer : writers) {
    may_have_triggers |= writer->router_ || writer->impl_->has_triggers();
    if (writer->impl_) {
      writer->impl_->queue_turn(turns, 0);
      continue;
    }
    for (TableWriter* of_partition : writer->router_->take_used()) {
      of_partition->impl_->queue_turn(turns, 0);
    }
  }
  if (!turns.empty()) {
    Impl::take_all_turns(context, turns);
    may_have_triggers = true;  // Those of an action's table.
  }
  if (may_have_triggers && context.session.has_triggers()) {
    context.session.triggers().end_statement();
  }
}

}  // namespace baton::catalog
