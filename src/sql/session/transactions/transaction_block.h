// A session's transactions as SQL sees them: implicit or between BEGIN and COMMIT, with named
// savepoints, modes, and a failed state that only a rollback leaves.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/heap_kept.h"
#include "runtime/task.h"
#include "sql/ast/statement.h"
#include "sql/session/access/past_access.h"
#include "sql/session/transactions/carried_rows.h"
#include "sql/session/transactions/own_changes.h"
#include "sql/session/transactions/transaction_parts.h"

namespace baton::sql {

class Environment;

// The values are those of ReadyForQuery.
enum class TransactionStatus : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

class TransactionBlock {
 public:
  // A savepoint with no name, for a block with handlers. It is released as it ends.
  class [[nodiscard]] Subtransaction {
   public:
    explicit Subtransaction(TransactionBlock& block) : block_(&block) { block.push_savepoint({}); }
    Subtransaction(const Subtransaction&) = delete;
    Subtransaction& operator=(const Subtransaction&) = delete;
    ~Subtransaction();

    // Also releases it. Returns false if the transaction cannot go on.
    bool roll_back();

   private:
    TransactionBlock* block_;
  };

  explicit TransactionBlock(Environment& env);

  TransactionStatus status() const { return status_; }
  bool is_active() const { return active_; }
  Isolation isolation() const { return modes_.isolation; }
  bool is_read_only() const { return modes_.read_only; }
  // The node may have been promoted since.
  bool began_on_replica() const { return modes_.began_on_replica; }
  bool is_deferrable() const { return modes_.deferrable; }
  // Of this session's last commit that wrote anything.
  Lsn last_commit() const { return last_commit_; }

  // Call as each step begins. Starts an implicit transaction if none is open.
  void ensure_started() {
    if (!active_ && status_ == TransactionStatus::kIdle) {
      start(default_modes());
    }
  }
  // Several statements that arrive as one text behave much as a block.
  void mark_as_script() { in_script_ = true; }
  void count_statement() { ++statements_; }
  // From here on the modes and the snapshot are fixed.
  void mark_as_queried() { queried_ = true; }

  // Returns the command tag.
  std::string_view run(const ast::Transaction& statement);
  void set_modes(const ast::TransactionModes& modes);
  void commit_if_implicit();
  // Call at the end of an exchange with the client.
  void pay_cleanup_if_idle();
  // Whether the transaction is only that of the running statement, which may then end it.
  bool is_one_statement() const { return status_ == TransactionStatus::kIdle && !in_script_; }
  // For a procedure's COMMIT and ROLLBACK. It starts the next.
  void end_inside_procedure(bool commits, bool chain);
  // With a limit, a whole rollback that then still waits for a page goes on in the background.
  void fail(std::optional<Duration> limit = std::nullopt);
  // A new transaction_timeout counts from now.
  void follow_settings();

  // The result expires if a rollback to a savepoint goes back past this moment.
  std::weak_ptr<const void> present_work();

  // For StatementRetry. The mark goes when the transaction ends.
  void mark_statement();
  bool has_statement_mark() const { return statement_mark_.has_value(); }
  void undo_statement();
  void forget_statement_mark() { statement_mark_.reset(); }

  // For a schema change's attempt. The result puts back every part but the rows and locks.
  std::function<void()> mark_attempt();

  void import_snapshot(std::string_view token);
  std::string export_snapshot(const txn::View& view);
  const std::optional<PastAccess>& imported() const { return imported_; }

  // Each takes the command's name for its message.
  void require_writable(std::string_view command) const;
  void require_block(std::string_view command) const;
  void warn_unless_block(std::string_view command) const;
  void require_alone(std::string_view command) const;

  // These last until a transaction ends outside any function.
  OwnChanges own_changes;
  CarriedRows carried_rows;

 private:
  struct Modes {
    Isolation isolation = Isolation::kReadCommitted;
    bool read_only = false;
    bool deferrable = false;
    bool began_on_replica = false;
  };
  struct Savepoint {
    std::string name;
    TransactionParts::Mark parts;
    bool read_only;
    runtime::heap::Kept kept;
    std::size_t earlier_work;
  };

  Modes default_modes() const;
  void start(Modes modes);
  void commit();
  void validate_if_it_tells_others();
  void rollback(std::optional<Duration> limit = std::nullopt);
  void ended(bool committed);
  std::string_view end_block(const ast::Transaction& statement);
  void follow_modes();
  void set_isolation(Isolation isolation);
  void set_read_only(bool read_only);
  bool has_deferred_work() const;
  void push_savepoint(const std::string& name);
  void add_savepoint(const std::string& name);
  std::vector<Savepoint>::iterator find_savepoint(const std::string& name,
                                                  std::string_view command);
  void undo_to(const Savepoint& savepoint);
  void undo_to_last_savepoint() { undo_to(savepoints_.back()); }

  Environment& env_;
  TransactionParts parts_;
  TransactionStatus status_ = TransactionStatus::kIdle;
  bool active_ = false;  // A failed block with no savepoint has already been rolled back.
  bool in_script_ = false;
  bool queried_ = false;
  bool readers_tell_others_ = false;  // As Engine::telling_readers said when it began.
  std::uint64_t statements_ = 0;
  Modes modes_;
  std::vector<Savepoint> savepoints_;
  std::optional<Savepoint> statement_mark_;
  std::vector<std::shared_ptr<const void>> work_;
  std::optional<PastAccess> imported_;
  std::vector<std::shared_ptr<const void>> exports_;
  Lsn last_commit_{};
  runtime::Timeout timeout_;
  std::optional<Duration> time_limit_;
};

}  // namespace baton::sql
