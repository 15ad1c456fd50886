#include "sql/session/queries/portal.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <charconv>

#include "runtime/heap.h"
#include "runtime/task.h"
#include "sql/plan/node.h"
#include "sql/session/access/put_off_work.h"
#include "sql/session/access/row_security.h"
#include "sql/session/environment.h"

namespace baton::sql {
namespace {

constexpr std::size_t kMaxNamedPortals = 10'000;
constexpr std::size_t kFewPortals = 16;

// Its first row takes all of its work, so nobody can tell if the others are stored then.
bool ends_in_small_sort(const plan::Plan& plan) {
  constexpr double kMostRows = 1e6;
  const plan::Node& last =
      plan.root->as<plan::Limit>() != nullptr ? plan.root->input() : *plan.root;
  return !plan.is_volatile && last.as<plan::Sort>() != nullptr &&
         plan.root->estimate.rows <= kMostRows;
}

// Cursors that are being read will end and make room, and idle ones may never.
void await_room_to_keep(std::size_t bytes) {
  constexpr auto kLongestPause = std::chrono::seconds(3);
  const Deadline last = after(std::chrono::minutes(1));
  Deadline deadline = after(kLongestPause);
  while (!runtime::heap::has_room_to_keep(bytes) && Clock::now() < std::min(deadline, last)) {
    runtime::sleep_for(std::chrono::milliseconds(10), runtime::Interruptible::kYes);
    deadline = std::max(deadline, runtime::heap::last_fetch() + kLongestPause);
  }
  if (Clock::now() >= std::min(deadline, last)) {
    runtime::heap::require_room_to_keep(bytes);
  }
}

}  // namespace

void Portal::count_parameters() {
  kept_.resize(kept_.bytes() + arena.reserved_bytes() + parameters.size() * sizeof(types::Value));
  failing_on_error([] { runtime::heap::require_room_to_keep(0); });
}

void Portal::failing_on_error(absl::FunctionRef<void()> work) {
  absl::Cleanup on_error = [&] {
    close();
    has_failed_ = true;
  };
  work();
  std::move(on_error).Cancel();
}

void Portal::start_query(Environment& env, const PreparedPtr& query) {
  query_.emplace(env, *query, parameters);
  note_query(env, query->planned());
}

void Portal::start_query(Environment& env, txn::View&& view, const PlannedQueryPtr& planned) {
  query_.emplace(env, std::move(view), planned, parameters);
  note_query(env, planned);
}

void Portal::reads_from(Environment& env, const PlannedQueryPtr& planned) {
  planned_ = planned;
  if (const std::optional<PastAccess>& past = env.block.imported(); past && past->goes_back())
      [[unlikely]] {
    past_ = std::make_unique<PastAccess>(*past);
  }
  started_as_ = env.identity.actor();
  allowances_ =
      policy_allowances(env.identity, *planned->plan, env.identity.authority_of(started_as_));
}

void Portal::note_query(Environment& env, const PlannedQueryPtr& planned) {
  reads_from(env, planned);
  if (kept_.bytes() != 0) {  // Its plan, and an execution of about that size.
    kept_.resize(kept_.bytes() + 2 * planned->plan_bytes);
  }
  const bound::Command command = query_->plan().statement.command;
  // An insert's tag has an OID in it, which has been zero since PostgreSQL 12.
  tag_ = command == bound::Command::kInsert ? "INSERT 0" : command_name(command);
  count_ = command == bound::Command::kSelect ? Count::kRowsSent : Count::kRowsChanged;
  reveals_ =
      query_->plan().statement.returns_rows ? txn::Reveals::kContents : query_->plan().reveals;
  state_ = State::kStarted;
}

void Portal::start_command(std::string_view tag, std::unique_ptr<exec::RowSource> rows) {
  tag_ = tag;
  count_ = Count::kNone;
  reveals_ = txn::Reveals::kContents;
  rows_ = std::move(rows);
  if (state_ != State::kClosed) {
    state_ = rows_ ? State::kStarted : State::kDone;
  }
}

void Portal::start_transaction_command(std::string_view tag) {
  start_command(tag);
  reveals_ = txn::Reveals::kExistence;
}

void Portal::start_counted(std::string_view tag, std::unique_ptr<exec::RowSource> rows) {
  start_command(tag, std::move(rows));
  count_ = Count::kRowsSent;
}

void Portal::reauthorize(Environment& env) {
  if (planned_) {
    require_rights(env);
    keep_role(env);
    env.use_catalog(planned_->plan->catalog);  // Stored rows are printed by it too.
    if (query_ && !runtime::heap::has_plenty()) [[unlikely]] {
      economize(env);
    }
  }
}

// What a query gathers before its first row, it would hold for as long as the client takes.
void Portal::economize(Environment& env) {
  constexpr double kGatheringCost = 10'000;
  if (!scrollable_rows && ends_in_small_sort(*planned_->plan)) {
    failing_on_error([&] { store_rest(env); });
  } else if (position_ == 0 && kept_.bytes() != 0 &&
             planned_->plan->root->estimate.startup > kGatheringCost) {
    await_room_to_keep(runtime::heap::kLargeBytes);
  } else if (position_ != 0) {
    runtime::heap::note_fetch();
  }
}

void Portal::require_rights(Environment& env) {
  if (!planned_) {
    return;
  }
  const plan::Plan& plan = *planned_->plan;
  env.refresh_identity();
  std::optional<Identity::Elsewhen> elsewhen;
  if (past_) [[unlikely]] {
    past_->require_privilege(env.identity.rights().acting(past_->importer()));
    elsewhen.emplace(env.identity, true);
  }
  env.authorize(plan, started_as_);
  std::vector<bool> now =
      policy_allowances(env.identity, plan, env.identity.authority_of(started_as_));
  require_no_fewer_allowances(allowances_, now);
  allowances_ = std::move(now);
  for (const catalog::Routine* routine : plan.statement.routines) {
    if (query_ && routine->security_definer) {
      env.identity.require_still_lent(*routine, *plan.catalog);
    }
  }
  used_rights()->require(env.identity, *plan.catalog);
}

std::shared_ptr<UsedRights> Portal::used_rights() {
  if (!used_rights_) {
    used_rights_ = std::make_shared<UsedRights>(planned_ ? &planned_->plan->statement : nullptr);
  }
  return used_rights_;
}

void Portal::note_used_rights(Environment& env, absl::FunctionRef<void()> work) {
  const std::shared_ptr<UsedRights> own = used_rights();  // The work may close the portal.
  UsedRights* const outer = std::exchange(env.used_rights, own.get());
  const absl::Cleanup end = [&] { env.used_rights = outer; };
  work();
  if (outer != nullptr && outer != own.get()) {
    outer->add(*own);
  }
}

void Portal::keep_role(Environment& env) {
  if (!opener_) {
    const catalog::Oid role =
        planned_ ? env.identity.authority_of(started_as_).role().oid : env.current_role();
    opener_ = std::make_unique<Opener>(
        Opener{&env, role, env.settings.current(), env.triggers.transition_rows});
  }
}

void Portal::run_as_opener(absl::FunctionRef<void()> work) {
  if (!opener_) {
    return work();
  }
  auto& rows = opener_->env->triggers.transition_rows;
  const absl::Cleanup restore = [&rows, outer = std::exchange(rows, opener_->transition_rows)] {
    rows = outer;
  };
  Environment& env = *opener_->env;
  note_used_rights(env, [&] { run_for(env, opener_->role, *opener_->settings, work); });
}

void Portal::reads_from(Portal& cursor) {
  planned_ = cursor.planned_;
  started_as_ = cursor.started_as_;
  allowances_ = cursor.allowances_;
  used_rights_ = cursor.used_rights();
}

exec::Batch Portal::next(std::size_t limit) {
  if (state_ != State::kStarted) {
    return {};
  }
  exec::Batch batch;
  failing_on_error(
      [&] { run_as_opener([&] { batch = query_ ? query_->next(limit) : rows_->next(limit); }); });
  position_ += batch.rows;
  if (!batch) {
    end_rows();
    state_ = State::kDone;
  }
  return batch;
}

exec::Batch Portal::next_for_client(std::size_t limit) {
  if (!scrollable_rows) [[likely]] {
    return next(limit);
  }
  keep_rows(scroll_position + std::min(limit, exec::kBatchRows));
  const auto size = static_cast<std::int64_t>(scrollable_rows->size());
  if (scroll_position >= size) {
    scroll_position = size + 1;
    return {};
  }
  const exec::Batch batch =
      scrollable_rows->slice(scroll_position, std::min<std::size_t>(limit, size - scroll_position));
  scroll_position += static_cast<std::int64_t>(batch.rows);
  return batch;
}

void Portal::make_scrollable(Environment& env) {
  keep_role(env);
  scrollable_rows = std::make_unique<StoredRows>(env.engine.workspace, columns->size());
  if (!planned_ || !planned_->plan->is_volatile) {
    const runtime::heap::Growth growth;
    keep_rows(SIZE_MAX);
    failing_on_error([&] { runtime::heap::require_room_to_keep(growth.bytes()); });
  }
}

void Portal::keep_rows(std::size_t count) {
  if (std::exchange(is_keeping_rows_, true)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "a cursor cannot be moved by its own query");
  }
  const absl::Cleanup end = [&] { is_keeping_rows_ = false; };
  const auto run = [&] {
    for (; state_ == State::kStarted && scrollable_rows->size() < count; runtime::yield_point()) {
      if (const exec::Batch batch =
              next(std::min(count - scrollable_rows->size(), exec::kBatchRows))) {
        scrollable_rows->add(batch);
      }
    }
  };
  run_as_opener(run);
}

void Portal::store_rest(Environment& env) {
  if (scrollable_rows) {
    return keep_rows(SIZE_MAX);
  }
  if (state_ != State::kStarted || stored_) {
    return;
  }
  auto stored = std::make_unique<StoredRows>(env.engine.workspace, columns ? columns->size() : 0,
                                             StoredRows::Spill::kIfNeeded);
  keep_role(env);
  run_as_opener([&] { stored->add_all(query_ ? *query_ : *rows_); });
  end_rows();
  rows_ = std::move(stored);
  stored_ = true;
}

std::string Portal::tag(std::uint64_t rows) const {
  std::string text = tag_;
  if (count_ != Count::kNone) {
    const fmt::format_int count(count_ == Count::kRowsSent || columns ? rows : rows_changed_);
    text.push_back(' ');
    text.append(count.data(), count.size());
  }
  return text;
}

std::uint64_t Portal::rows_handled() const {
  std::uint64_t rows = count_ == Count::kRowsChanged ? rows_changed_ : position_;
  if (count_ == Count::kNone) {
    std::from_chars(tag_.data() + (tag_.rfind(' ') + 1), tag_.data() + tag_.size(), rows);
  }
  return rows;
}

void Portal::end_rows() {
  if (query_) {
    rows_changed_ = query_->rows_changed();
    query_.reset();
  }
  rows_.reset();
}

void Portal::close() {
  end_rows();
  planned_.reset();
  stored_ = false;
  has_failed_ = false;
  scrollable_rows.reset();
  opener_.reset();
  used_rights_.reset();
  past_.reset();
  body.reset();
  state_ = State::kClosed;
}

const PortalPtr& Portals::open(std::string_view name, const PreparedPtr& statement) {
  const PortalPtr* slot = &unnamed_;
  if (!name.empty()) {
    if (find_open(name) != nullptr) {
      throw SqlError(sqlstate::kDuplicateCursor, "cursor \"{}\" already exists", name);
    }
    if (named_.size() >= kFewPortals) {  // Their rows are counted only once the session is idle.
      runtime::heap::require_ease();
    }
    runtime::heap::Kept kept(sizeof(Portal) + name.size());
    if (named_.size() == kMaxNamedPortals) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "cannot have more than {} cursors",
                     kMaxNamedPortals);
    }
    slot = &named_.insert_or_assign(std::string(name), std::make_shared<Portal>()).first->second;
    (*slot)->kept_ = std::move(kept);
    if (!growth_) {
      growth_.emplace();
    }
  }
  Portal& portal = **slot;
  portal.close();
  portal.arena.reset();
  portal.parameters.clear();
  portal.formats.clear();
  portal.columns.reset();
  portal.statement_ = statement;
  portal.position_ = 0;
  portal.earlier_microseconds = 0;
  portal.number_ = ++opened_;
  portal.state_ = Portal::State::kReady;
  return *slot;
}

const PortalPtr* Portals::find_open(std::string_view name) const {
  const PortalPtr* slot = &unnamed_;
  if (!name.empty()) {
    const auto found = named_.find(name);
    slot = found != named_.end() ? &found->second : nullptr;
  }
  return slot != nullptr && (*slot)->state() != Portal::State::kClosed ? slot : nullptr;
}

bool Portals::any_of_this_transaction(absl::FunctionRef<bool(const plan::Plan&)> test) const {
  return std::ranges::any_of(named_, [&](const auto& named) {
    const Portal& portal = *named.second;
    return portal.state() != Portal::State::kClosed &&
           portal.number_ > opened_before_transaction_ && portal.planned() &&
           test(*portal.planned()->plan);
  });
}

const Portal* Portals::find(std::string_view name) const {
  const PortalPtr* slot = find_open(name);
  return slot != nullptr ? slot->get() : nullptr;
}

const PortalPtr& Portals::get(std::string_view name, std::string_view noun) const {
  const PortalPtr* slot = find_open(name);
  if (slot == nullptr && has_failed(name)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" cannot be run", name);
  }
  if (slot == nullptr) {
    throw SqlError(sqlstate::kInvalidCursorName, "{} \"{}\" does not exist", noun, name);
  }
  return *slot;
}

bool Portals::has_failed(std::string_view name) const {
  const auto found = named_.find(name);
  return found != named_.end() && found->second->has_failed_;
}

void Portals::close(std::string_view name) {
  if (has_failed(name)) {
    named_.find(name)->second->close();
  }
  if (const PortalPtr* slot = find_open(name)) {
    if ((*slot)->is_keeping_rows_) {
      throw SqlError(SqlState{"24000"}, "cannot drop active portal \"{}\"", name);
    }
    (*slot)->close();
    named_.erase(std::string(name));
  }
}

void Portals::close_opened_after(std::uint64_t opened) {
  if (unnamed_->number_ > opened) {
    unnamed_->close();
  }
  for (const auto& [name, portal] : named_) {
    if (portal->number_ > opened) {
      portal->close();
    }
  }
  forget_closed();
}

void Portals::prepare_to_commit() {
  unnamed_->close();
  for (const auto& [name, portal] : named_) {
    portal->outlives_transaction ? portal->store_rest(env_) : portal->close();
  }
  for (const auto& [name, portal] : named_) {  // Its functions may have opened more.
    if (!portal->outlives_transaction) {
      portal->close();
    }
  }
  forget_closed();
}

void Portals::forget_closed() {
  std::erase_if(named_, [](const auto& entry) {
    return entry.second->state() == Portal::State::kClosed && !entry.second->has_failed_;
  });
}

void Portals::trim() {
  if (growth_) [[unlikely]] {
    const bool holds_rows = std::ranges::any_of(named_, [](const auto& entry) {
      return entry.second->state() == Portal::State::kStarted || entry.second->scrollable_rows;
    });
    kept_by_queries_.resize(holds_rows ? growth_->bytes() : 0);
    if (!holds_rows) {
      growth_.reset();
    }
  }
  if (unnamed_->state() == Portal::State::kClosed) {
    unnamed_->statement_.reset();
    unnamed_->arena.reset();
  }
}

}  // namespace baton::sql
