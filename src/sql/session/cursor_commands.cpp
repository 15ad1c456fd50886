// DECLARE, FETCH, MOVE and CLOSE. Cursors only go forward.
#include <algorithm>
#include <limits>

#include "sql/session/commands.h"

namespace baton::sql {
namespace {

constexpr std::uint64_t kAllRows = std::numeric_limits<std::int64_t>::max();

// A number of a cursor's next rows.
class FetchedRows final : public exec::RowSource {
 public:
  FetchedRows(PortalPtr cursor, std::uint64_t count) : cursor_(std::move(cursor)), left_(count) {}

  exec::Batch next(std::size_t limit) override {
    const exec::Batch batch = left_ == 0 ? exec::Batch{} : cursor_->next(std::min(limit, left_));
    left_ -= batch.rows;
    return batch;
  }

  std::uint64_t skip() {
    std::uint64_t skipped = 0;
    while (const exec::Batch batch = next(exec::kBatchRows)) {
      skipped += batch.rows;
    }
    return skipped;
  }

 private:
  PortalPtr cursor_;
  std::uint64_t left_;
};

struct Motion {
  std::uint64_t skip = 0;
  std::uint64_t take = 0;
};

Motion motion_of(const ast::Fetch& fetch, std::uint64_t position) {
  using Direction = ast::Fetch::Direction;
  const std::int64_t count = fetch.count.value_or(kAllRows);
  if (fetch.direction == Direction::kForward && count > 0) {
    return {0, static_cast<std::uint64_t>(count)};
  }
  if (fetch.direction == Direction::kRelative && count > 0) {
    return {static_cast<std::uint64_t>(count) - 1, 1};
  }
  if (fetch.direction == Direction::kAbsolute && std::cmp_greater(count, position)) {
    return {count - position - 1, 1};
  }
  if (count == 0 && position == 0) {
    return {};
  }
  throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "cursor can only scan forward");
}

}  // namespace

void start(Environment& env, Portal& portal, const ast::DeclareCursor& declare) {
  if (declare.scroll) {
    throw unsupported("DECLARE SCROLL CURSOR");
  }
  if (!declare.hold) {
    env.block.require_block("DECLARE CURSOR");
  }
  const PreparedPtr& query = portal.statement()->inner();
  const PortalPtr cursor = env.portals.open(declare.name, query);
  for (const types::Value parameter : portal.parameters) {
    cursor->parameters.push_back(parameter.copy_to(cursor->arena));
  }
  cursor->start_query(env, query);
  // Changes must be whole before another statement runs, however few rows are fetched.
  if (cursor->is_writing() && declare.query->locking.empty()) {
    cursor->store_rest(env);
  }
  cursor->columns = query->columns();
  cursor->formats = {declare.binary ? Format::kBinary : Format::kText};
  cursor->outlives_transaction = declare.hold;
  portal.start_command("DECLARE CURSOR");
}

void start(Environment& env, Portal& portal, const ast::Fetch& fetch) {
  const PortalPtr cursor = env.portals.get(fetch.cursor, "cursor");
  if (!cursor->statement()->is_query() || cursor->state() == Portal::State::kReady) {
    throw unsupported("FETCH from a portal that is not a running query");
  }
  const Motion motion = motion_of(fetch, cursor->position());
  FetchedRows(cursor, motion.skip).skip();
  auto rows = std::make_unique<FetchedRows>(cursor, motion.take);
  if (fetch.move) {
    portal.start_command(fmt::format("MOVE {}", rows->skip()));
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
    env.portals.get(close.name, "cursor");
    env.portals.close(close.name);
  }
  portal.start_command(close.name.empty() ? "CLOSE CURSOR ALL" : "CLOSE CURSOR");
}

}  // namespace baton::sql
