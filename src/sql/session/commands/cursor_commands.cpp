// DECLARE, FETCH, MOVE and CLOSE. A cursor runs its query as rows are fetched, and only goes
// forward. A SCROLL cursor keeps the rows that it has given.
#include "sql/session/commands/cursor_commands.h"

#include <algorithm>
#include <limits>

#include "sql/session/commands/commands.h"

namespace baton::sql {
namespace {

using Direction = ast::Fetch::Direction;

// More than any result has, and small enough to add to a position.
constexpr std::int64_t kAllRows = std::numeric_limits<std::int64_t>::max() / 4;

std::int64_t count_of(const ast::Fetch& fetch) {
  const std::int64_t count = std::clamp(fetch.count.value_or(kAllRows), -kAllRows, kAllRows);
  return fetch.direction == Direction::kBackward ? -count : count;
}

bool takes_every_row(const ast::Fetch& fetch) {
  return fetch.direction == Direction::kForward || fetch.direction == Direction::kBackward;
}

std::uint64_t drain(exec::RowSource& rows) {
  std::uint64_t count = 0;
  while (const exec::Batch batch = rows.next(exec::kBatchRows)) {
    count += batch.rows;
  }
  return count;
}

// A number of a cursor's next rows.
class NextRows final : public exec::RowSource {
 public:
  NextRows(PortalPtr cursor, std::uint64_t count) : cursor_(std::move(cursor)), left_(count) {}

  exec::Batch next(std::size_t limit) override {
    const exec::Batch batch = left_ == 0 ? exec::Batch{} : cursor_->next(std::min(limit, left_));
    left_ -= batch.rows;
    return batch;
  }

 private:
  PortalPtr cursor_;
  std::uint64_t left_;
};

bool stays(const ast::Fetch& fetch) {
  return fetch.direction != Direction::kAbsolute && count_of(fetch) == 0;
}

// For a cursor without SCROLL.
bool is_on_a_row(const Portal& cursor) {
  return cursor.position() != 0 && cursor.state() != Portal::State::kDone;
}

std::unique_ptr<exec::RowSource> advance(const PortalPtr& cursor, const ast::Fetch& fetch) {
  const auto position = static_cast<std::int64_t>(cursor->position());
  const std::int64_t distance =
      count_of(fetch) - (fetch.direction == Direction::kAbsolute ? position : 0);
  if (distance < 0 || (distance == 0 && (stays(fetch) ? is_on_a_row(*cursor) : position != 0))) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward")
        .with_hint("Declare it with SCROLL option to enable backward scan.");
  }
  const std::int64_t taken =
      takes_every_row(fetch) ? distance : std::min<std::int64_t>(distance, 1);
  NextRows skipped(cursor, distance - taken);
  drain(skipped);
  return std::make_unique<NextRows>(cursor, taken);
}

void check_declaration(Environment& env, const ast::DeclareCursor& declare) {
  if (!declare.hold) {
    env.block.require_block("DECLARE CURSOR");
  }
  if (changes_rows(*declare.query)) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "DECLARE CURSOR must not contain data-modifying statements in WITH");
  }
  if ((declare.hold || declare.scroll) && !declare.query->locking.empty()) {
    throw unsupported("a WITH HOLD or SCROLL cursor that locks rows");
  }
}

}  // namespace

// Rows are numbered from one, and a cursor can also stand before the first or after the last.
std::unique_ptr<StoredRows> scroll(Environment& env, Portal& cursor, const ast::Fetch& fetch) {
  const std::int64_t count = count_of(fetch);
  const std::int64_t from = cursor.scroll_position;
  const bool is_relative = fetch.direction != Direction::kAbsolute;
  cursor.keep_rows(is_relative ? std::max<std::int64_t>(from + count, 0)
                   : count < 0 ? kAllRows
                               : count);
  StoredRows& all = *cursor.scrollable_rows;
  const auto end = static_cast<std::int64_t>(all.size()) + 1;
  const std::int64_t origin = is_relative ? from : count < 0 ? end : 0;
  const std::int64_t to = std::clamp<std::int64_t>(origin + count, 0, end);
  const std::int64_t step = to < from ? -1 : 1;
  auto rows = std::make_unique<StoredRows>(env.engine.workspace, cursor.columns->size());
  for (std::int64_t row = takes_every_row(fetch) && to != from ? from + step : to; row != to + step;
       row += step) {
    if (row != 0 && row != end) {
      rows->add(all.slice(row - 1, 1));
    }
    if (row % exec::kBatchRows == 0) {
      runtime::yield_point();
    }
  }
  cursor.scroll_position = to;
  return rows;
}

void start(Environment& env, Portal& portal, const ast::DeclareCursor& declare) {
  check_declaration(env, declare);
  const PreparedPtr& query = portal.statement()->inner();
  const PortalPtr cursor = env.portals.open(declare.name, query);
  for (const types::Value parameter : portal.parameters) {
    cursor->parameters.push_back(parameter.copy_to(cursor->arena));
  }
  cursor->count_parameters();
  cursor->start_query(env, query);
  cursor->columns = query->columns();
  cursor->formats = {declare.binary ? Format::kBinary : Format::kText};
  cursor->outlives_transaction = declare.hold;
  if (declare.scroll) {
    cursor->make_scrollable(env);
  }
  portal.start_command("DECLARE CURSOR");
}

void start(Environment& env, Portal& portal, const ast::Fetch& fetch) {
  const PortalPtr cursor = env.portals.get(fetch.cursor, "cursor");
  if (!cursor->statement()->is_query() || cursor->state() == Portal::State::kReady) {
    throw unsupported("FETCH from a portal that is not a running query");
  }
  cursor->reauthorize(env);
  portal.reads_from(*cursor);
  if (fetch.move && stays(fetch) && !cursor->scrollable_rows) {
    portal.start_command(is_on_a_row(*cursor) ? "MOVE 1" : "MOVE 0");
    return;
  }
  auto rows = cursor->scrollable_rows ? scroll(env, *cursor, fetch) : advance(cursor, fetch);
  if (fetch.move) {
    portal.start_command(fmt::format("MOVE {}", drain(*rows)));
    return;
  }
  // In the extended protocol, Bind's formats overrule the cursor's.
  if (!portal.statement()->declared_types()) {
    portal.formats = cursor->formats;
  }
  portal.start_counted("FETCH", std::move(rows));
}

void start(Environment& env, Portal& portal, const ast::CloseCursor& close) {
  if (close.name.empty()) {
    env.portals.close_opened_after(0);
  } else {
    if (!env.portals.has_failed(close.name)) {
      env.portals.get(close.name, "cursor");
    }
    env.portals.close(close.name);
  }
  portal.start_command(close.name.empty() ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
}

}  // namespace baton::sql
