// A statement with its parameters, ready to run or part-way through its rows. A cursor is a portal
// that SQL declared.
//
// A running query holds a view, so every portal is closed, or has its rows stored, before its
// transaction ends.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/arena.h"
#include "base/cpu.h"
#include "catalog/key_queue.h"
#include "runtime/heap_kept.h"
#include "runtime/heap_sizes.h"
#include "sql/session/access/identity.h"
#include "sql/session/access/past_access.h"
#include "sql/session/access/used_rights.h"
#include "sql/session/queries/query_run.h"
#include "sql/session/queries/stored_rows.h"
#include "sql/session/settings/settings.h"

namespace baton::sql {

class Portal final : public exec::RowSource {
 public:
  enum class State { kClosed, kReady, kStarted, kDone };

  Portal() = default;
  // For a statement inside a function, which no client can name.
  explicit Portal(PreparedPtr statement)
      : state_(State::kReady), statement_(std::move(statement)) {}

  State state() const { return state_; }
  const PreparedPtr& statement() const { return statement_; }
  // How many rows it has given.
  std::uint64_t position() const { return position_; }

  // What its tag tells the client, and its rows if it has any.
  txn::Reveals reveals() const { return reveals_; }

  const PlannedQueryPtr& planned() const { return planned_; }  // Null unless it runs a query.

  // Those that it has given, changed or copied.
  std::uint64_t rows_handled() const;

  // For a named one that has been given them. Throws 53200 if sessions keep too much.
  void count_parameters();

  // Starting it is one of these. A query takes `parameters`.
  void start_query(Environment& env, const PreparedPtr& query);
  void start_query(Environment& env, txn::View&& view, const PlannedQueryPtr& planned);
  void start_command(std::string_view tag, std::unique_ptr<exec::RowSource> rows = nullptr);
  // The same, for BEGIN, COMMIT and their kin, whose tags show no data.
  void start_transaction_command(std::string_view tag);
  // The same, for a tag that ends with the number of rows.
  void start_counted(std::string_view tag, std::unique_ptr<exec::RowSource> rows);

  // Throws 42501 if the role that started its query could not read all of it now.
  void require_rights(Environment& env);
  // The same, for a client that comes back for more rows. The query goes on as that role.
  void reauthorize(Environment& env);
  // Its rows are that plan's, which the current role has just been authorized for.
  void reads_from(Environment& env, const PlannedQueryPtr& planned);
  // For a FETCH, whose rows are then subject to the cursor's privileges.
  void reads_from(Portal& cursor);
  // For work that makes rows which may be left for a later fetch.
  void note_used_rights(Environment& env, absl::FunctionRef<void()> work);

  // Any error closes the portal.
  exec::Batch next(std::size_t limit) override;
  // The same for Execute, which moves a SCROLL cursor as FETCH does.
  exec::Batch next_for_client(std::size_t limit);
  // From now on it keeps its rows in `scrollable_rows`. A query runs to its end at once, unless
  // that could show. Then it runs as the present role, whoever comes to fetch.
  void make_scrollable(Environment& env);
  // Runs such a one until it has kept so many rows, or all.
  void keep_rows(std::size_t count);
  // Runs it to its end, and keeps the rows that are left.
  void store_rest(Environment& env);
  // `rows` is how many the client has just been sent.
  std::string tag(std::uint64_t rows) const;

  void close();
  // For a statement that ended its own transaction, and has rows all the same.
  void reopen() { state_ = State::kReady; }
  // For a closed one, whose statement is to run again.
  void rewind() {
    reopen();
    position_ = 0;
  }

  Arena arena;
  std::vector<types::Value> parameters;
  ColumnsPtr columns;
  std::vector<Format> formats;
  std::shared_ptr<const void> body;  // Of a function that opened it. Its plan may point into that.
  bool outlives_transaction = false;
  std::int64_t earlier_microseconds = 0;  // Of the Executes that left rows for a later one.
  // Of a SCROLL cursor.
  std::unique_ptr<StoredRows> scrollable_rows;
  std::int64_t scroll_position = 0;

 private:
  friend class Portals;
  enum class Count { kNone, kRowsSent, kRowsChanged };

  struct Opener {
    Environment* env;
    catalog::Oid role;
    SettingsPtr settings;
    std::shared_ptr<catalog::KeyQueue> transition_rows;
  };

  void note_query(Environment& env, const PlannedQueryPtr& planned);
  std::shared_ptr<UsedRights> used_rights();
  void keep_role(Environment& env);
  void run_as_opener(absl::FunctionRef<void()> work);
  void failing_on_error(absl::FunctionRef<void()> work);
  void economize(Environment& env);
  void end_rows();

  State state_ = State::kClosed;
  std::uint64_t number_ = 0;  // In order of opening, or of starting if it has started.
  PreparedPtr statement_;
  runtime::heap::Kept kept_;  // If it has a name.
  std::optional<QueryRun> query_;
  PlannedQueryPtr planned_;  // Outlasts `query_`, as its stored rows do.
  Actor started_as_;
  std::vector<bool> allowances_;             // Its policy_allowances(), when last asked.
  std::unique_ptr<const PastAccess> past_;   // Of its import, which a held cursor outlives.
  std::shared_ptr<UsedRights> used_rights_;  // A FETCH has its cursor's.
  std::unique_ptr<exec::RowSource> rows_;
  bool stored_ = false;
  bool has_failed_ = false;  // An error closed it, so its owner has yet to.
  bool is_keeping_rows_ = false;
  std::unique_ptr<Opener> opener_;  // Once its rows have been put off.
  std::uint64_t position_ = 0;
  std::string tag_;
  Count count_ = Count::kNone;
  std::uint64_t rows_changed_ = 0;
  txn::Reveals reveals_ = txn::Reveals::kContents;
};

// Shared, because a statement such as COMMIT closes the very portal that runs it.
using PortalPtr = std::shared_ptr<Portal>;

class Portals {
 public:
  explicit Portals(Environment& env) : env_(env) {}

  // Replaces the unnamed portal. Throws 42P03 if another name is taken.
  const PortalPtr& open(std::string_view name, const PreparedPtr& statement);
  // Throws 34000, calling it `noun`.
  const PortalPtr& get(std::string_view name, std::string_view noun) const;
  const Portal* find(std::string_view name) const;
  bool has_failed(std::string_view name) const;
  void close(std::string_view name);
  const auto& named() const { return named_; }
  // Tries the plan of each named one that this transaction has opened, and not closed.
  bool any_of_this_transaction(absl::FunctionRef<bool(const plan::Plan&)> test) const;

  std::uint64_t mark() const { return opened_; }
  void rollback_to(std::uint64_t mark) { close_opened_after(mark); }
  // Its view and locks date from now, so it goes with any savepoint that is older.
  void note_start(Portal& portal) { portal.number_ = ++opened_; }
  void close_opened_after(std::uint64_t opened);
  void close_uncommitted() { close_opened_after(opened_before_transaction_); }
  void prepare_to_commit();
  // A FOR loop is a cursor with no name. Each that is in progress lists here what makes it
  // independent of the transaction, which is called before a procedure ends that.
  std::vector<absl::FunctionRef<void()>> loops;
  void end_transaction(bool /*committed*/) { opened_before_transaction_ = opened_; }

  // Lets go of what the unnamed portal last held, and counts what the others will keep while idle.
  void trim();
  void prefetch() const {
    prefetch_bytes(reinterpret_cast<const char*>(unnamed_.get()), sizeof(Portal));
  }

 private:
  const PortalPtr* find_open(std::string_view name) const;
  void forget_closed();

  Environment& env_;
  PortalPtr unnamed_ = std::make_shared<Portal>();  // Reused, so that Bind allocates nothing.
  std::map<std::string, PortalPtr, std::less<>> named_;
  std::uint64_t opened_ = 0;
  std::uint64_t opened_before_transaction_ = 0;
  std::optional<runtime::heap::Growth> growth_;  // Since the oldest unfinished one was opened.
  runtime::heap::Kept kept_by_queries_;
};

}  // namespace baton::sql
