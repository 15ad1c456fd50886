// A whole statement, and the statements that act on the session.
#pragma once

#include "sql/ast/ddl.h"
#include "sql/ast/option.h"
#include "sql/ast/query.h"
#include "sql/ast/subscription.h"

namespace baton::sql::ast {

struct TransactionModes {
  enum class Isolation { kReadUncommitted, kReadCommitted, kRepeatableRead, kSerializable };
  std::optional<Isolation> isolation;
  std::optional<bool> read_only;
  std::optional<bool> deferrable;
};

struct Transaction {
  // kStart differs from kBegin only in its command tag.
  enum class Kind { kBegin, kStart, kCommit, kRollback, kSavepoint, kRelease, kRollbackTo };
  Kind kind = Kind::kBegin;
  TransactionModes modes;
  std::string savepoint;
  bool chain = false;
};

// SET TRANSACTION, or with `session`, SET SESSION CHARACTERISTICS AS TRANSACTION.
struct SetTransaction {
  TransactionModes modes;
  bool session = false;
};

struct SetConstraints {
  std::vector<QualifiedName> names;  // Empty for ALL.
  bool deferred = false;
};

struct SetSnapshot {
  std::string token;
};

// SET TIME ZONE, SET NAMES and their kin arrive under the setting's name.
struct Set {
  std::string name;
  std::vector<std::string> values;  // Empty for DEFAULT.
  bool local = false;
};

struct Reset {
  std::string name;  // Empty for ALL.
};

struct Show {
  std::string name;  // "all" for SHOW ALL.
};

struct Prepare {
  std::string name;
  std::vector<TypeName> parameter_types;
  QueryPtr query;
};

struct Execute {
  std::string name;
  ExprList arguments;
};

struct Deallocate {
  std::string name;  // Empty for ALL.
};

struct DeclareCursor {
  std::string name;
  bool binary = false;
  bool scroll = false;
  bool hold = false;
  QueryPtr query;
};

// NEXT is kForward 1, PRIOR kBackward 1, FIRST kAbsolute 1 and LAST kAbsolute -1.
struct Fetch {
  enum class Direction { kForward, kBackward, kAbsolute, kRelative };
  std::string cursor;
  Direction direction = Direction::kForward;
  std::optional<std::int64_t> count;  // Empty for ALL. May be negative.
  bool move = false;
};

struct CloseCursor {
  std::string name;  // Empty for ALL.
};

struct Discard {
  enum class Kind { kAll, kPlans, kSequences, kTemp };
  Kind kind = Kind::kAll;
};

struct Lock {
  enum class Mode {
    kAccessShare,
    kRowShare,
    kRowExclusive,
    kShareUpdateExclusive,
    kShare,
    kShareRowExclusive,
    kExclusive,
    kAccessExclusive
  };
  std::vector<QualifiedName> tables;
  Mode mode = Mode::kAccessExclusive;
  bool nowait = false;
};

// VACUUM, or ANALYZE if `vacuum` is false. VACUUM ANALYZE has the option "analyze".
struct Vacuum {
  struct Table {
    QualifiedName name;
    Names columns;
  };
  bool vacuum = true;
  Options options;
  std::vector<Table> tables;
};

struct Checkpoint {};

struct Explain {
  Options options;
  std::variant<QueryPtr, Execute> subject;
};

// Its query gives one record, which has the procedure's arguments.
struct Call {
  const FunctionCall& call() const {
    return *arguments->as<Select>()->targets[0].expr->as<FunctionCall>();
  }

  QueryPtr arguments;
};

struct Do {
  std::string body;
};

struct Listen {
  std::string channel;
};

struct Notify {
  std::string channel;
  std::string payload;
};

struct Unlisten {
  std::string channel;  // Empty for *.
};

struct WaitForLsn {
  std::optional<std::string> position;  // None for $1.
  Options options;
};

// Always with the client: files and programs on the server are refused. The old option syntax
// arrives in the new one's names.
struct Copy {
  bool from = false;
  QualifiedName table;
  Names columns;
  QueryPtr query;  // In place of a table, for COPY (...) TO.
  Options options;
};

struct Statement {
  std::variant<QueryPtr, Ddl, AccessControl, SubscriptionCommand, Copy, Transaction, SetTransaction,
               SetSnapshot, SetConstraints, Set, Reset, Show, Prepare, Execute, Deallocate,
               DeclareCursor, Fetch, CloseCursor, Discard, Lock, Vacuum, Checkpoint, Explain,
               Listen, Notify, Unlisten, WaitForLsn, Call, Do>
      node;
  // Where it lies in the parsed text, without its semicolon.
  std::size_t offset = 0;
  std::size_t length = 0;

  template <typename Node>
  const Node* as() const {
    return std::get_if<Node>(&node);
  }
};

}  // namespace baton::sql::ast
