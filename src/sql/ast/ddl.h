// Statements that change the schema.
#pragma once

#include "sql/ast/enums.h"
#include "sql/ast/option.h"
#include "sql/ast/publication.h"
#include "sql/ast/query.h"
#include "sql/ast/roles.h"

namespace baton::sql::ast {

enum class ObjectKind { kTable, kIndex, kSequence, kView, kSchema, kMaterializedView, kType };
enum class ObjectPart { kObject, kColumn, kConstraint };

// An absent field was not mentioned.
struct SequenceOptions {
  using Limit = std::optional<std::int64_t>;  // Empty for NO MINVALUE or NO MAXVALUE.
  std::optional<TypeName> type;
  std::optional<std::int64_t> increment;
  std::optional<Limit> min_value;
  std::optional<Limit> max_value;
  std::optional<std::int64_t> start;
  std::optional<std::optional<std::int64_t>> restart;  // Holds nothing for a bare RESTART.
  std::optional<std::int64_t> cache;
  std::optional<bool> cycle;
  std::optional<Names> owned_by;      // [schema,] table, column; empty for NONE.
  std::optional<QualifiedName> name;  // SEQUENCE NAME, for an identity column.
};

struct Identity {
  bool always = false;
  SequenceOptions sequence;
};

// As catalog::Timing: NOT DEFERRABLE, and DEFERRABLE INITIALLY IMMEDIATE or DEFERRED.
enum class Timing { kNotDeferrable, kImmediate, kDeferred };

// One written on a column has that column in `columns`.
struct Constraint {
  enum class Kind { kPrimaryKey, kUnique, kCheck, kForeignKey, kExclusion };
  enum class Action { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };
  Kind kind = Kind::kCheck;
  std::string name;  // Empty if none was given.
  Names columns;
  Names included;
  bool nulls_distinct = true;
  std::string index;  // USING INDEX, in place of columns.
  Options storage;    // WITH (...) of a key's index.
  ExprPtr check;
  QualifiedName referenced_table;
  Names referenced_columns;  // Empty for the primary key.
  bool match_full = false;
  Action on_update = Action::kNoAction;
  Action on_delete = Action::kNoAction;
  Timing timing = Timing::kNotDeferrable;
  bool not_valid = false;
  int offset = -1;
  std::vector<IndexKey> excluded;  // Its WHERE is `check`.
  bool excludes_overlaps = false;  // The last has && in place of =.
};

struct ColumnDefinition {
  std::string name;
  TypeName type;
  bool not_null = false;  // As written: keys and identities imply it without setting it.
  ExprPtr default_value;
  ExprPtr generated;
  std::optional<Identity> identity;
  std::vector<Constraint> constraints;
  int offset = -1;
  char storage = 0;  // As catalog::ColumnStorage. Only a copy of another column has one.
};

struct Like {
  QualifiedName table;
  std::size_t position = 0;  // How many column definitions come before it.
  bool defaults = false;
  bool identity = false;
  bool generated = false;
  bool checks = false;
  bool indexes = false;
  bool comments = false;
  bool storage = false;
};

// A strategy is 'r', 'l' or 'h', for range, list or hash.
struct PartitionKey {
  char strategy;
  std::vector<IndexKey> parts;
};

struct PartitionBound {
  std::optional<char> strategy;  // None for DEFAULT.
  ExprList from;  // Or the values of a list. MINVALUE and MAXVALUE arrive as columns.
  ExprList to;
  int modulus = 0;
  int remainder = 0;
  int offset = -1;
};

struct PartitionOf {
  QualifiedName parent;
  PartitionBound bound;
};

enum class OnCommit { kUnstated, kPreserveRows, kDeleteRows, kDrop };

// TEMPORARY arrives as the schema pg_temp, here and in the other statements.
struct CreateTable {
  QualifiedName name;
  bool if_not_exists = false;
  std::vector<ColumnDefinition> columns;
  std::vector<Like> likes;
  std::vector<Constraint> constraints;
  Options storage;
  std::optional<PartitionKey> partition_by;
  std::optional<PartitionOf>
      partition_of;  // Its `columns` then have no types, and only add options.
  OnCommit on_commit = OnCommit::kUnstated;
};

// Also SELECT ... INTO.
struct CreateTableAs {
  QualifiedName name;
  bool if_not_exists = false;
  Names columns;
  QueryPtr query;
  bool with_data = true;
  Options storage;
  OnCommit on_commit = OnCommit::kUnstated;
  bool is_select_into = false;
};

struct CreateMaterializedView {
  CreateTableAs table;
};

struct Refresh {
  QualifiedName view;
  bool concurrently = false;
  bool with_data = true;
};

struct CreateIndex {
  std::string name;  // Empty if none was given.
  QualifiedName table;
  bool unique = false;
  bool concurrently = false;
  bool if_not_exists = false;
  std::vector<IndexKey> keys;
  Names included;
  bool nulls_distinct = true;
  ExprPtr where;
  Options storage;
  bool inverted = false;
};

struct CreateSequence {
  QualifiedName name;
  bool if_not_exists = false;
  SequenceOptions options;
};

struct AlterSequence {
  QualifiedName name;
  bool if_exists = false;
  SequenceOptions options;
};

struct CreateSchema {
  std::string name;  // Empty to take the owner's.
  bool if_not_exists = false;
  RoleSpec owner{RoleSpec::Kind::kCurrent};
};

struct CreateView {
  QualifiedName name;
  bool replace = false;
  Names columns;
  QueryPtr query;
};

namespace alter {

struct AddColumn {
  ColumnDefinition column;
  bool if_not_exists = false;
};
struct DropColumn {
  std::string column;
  bool if_exists = false;
  bool cascade = false;
};
struct SetType {
  std::string column;
  TypeName type;
  ExprPtr conversion;  // USING; may be null.
};
struct SetDefault {
  std::string column;
  ExprPtr value;  // Null for DROP DEFAULT.
};
struct SetNotNull {
  std::string column;
  bool not_null = true;  // False for DROP NOT NULL.
};
struct SetColumnStorage {
  std::string column;
  std::string storage;  // As written.
};
struct AddIdentity {
  std::string column;
  Identity identity;
};
struct SetIdentity {
  std::string column;
  std::optional<bool> always;
  SequenceOptions sequence;
};
struct DropIdentity {
  std::string column;
  bool if_exists = false;
};
struct DropExpression {
  std::string column;
  bool if_exists = false;
};
struct AddConstraint {
  Constraint constraint;
};
struct DropConstraint {
  std::string name;
  bool if_exists = false;
  bool cascade = false;
};
struct SetTiming {
  std::string constraint;
  Timing timing;
};
struct ValidateConstraint {
  std::string name;
};
struct SetStorage {
  Options options;
  bool reset = false;
};
struct SetReplicaIdentity {
  char kind = 'd';  // As pg_class.relreplident.
  std::string index;
};
struct EnableTrigger {
  std::string name;  // Empty for ALL and USER.
  char state = 'O';  // As pg_trigger.tgenabled.
  bool includes_foreign_keys = false;
};
struct SetRowSecurity {
  bool is_force = false;
  bool on = false;
};
struct SetOwner {
  RoleSpec role;
};
struct AttachPartition {
  QualifiedName partition;  // Or, in ALTER INDEX, a partition's index.
  PartitionBound bound;
};
struct DetachPartition {
  QualifiedName partition;
};

using Action =
    std::variant<AddColumn, DropColumn, SetType, SetDefault, SetNotNull, AddIdentity, SetIdentity,
                 DropIdentity, DropExpression, AddConstraint, DropConstraint, SetTiming,
                 ValidateConstraint, SetStorage, SetReplicaIdentity, EnableTrigger, SetOwner,
                 SetRowSecurity, AttachPartition, DetachPartition, SetColumnStorage>;

}  // namespace alter

// Also ALTER INDEX, VIEW or SEQUENCE with these actions, and ALTER SCHEMA ... OWNER TO.
struct AlterTable {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool if_exists = false;
  std::vector<alter::Action> actions;
};

struct Rename {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool if_exists = false;
  ObjectPart part = ObjectPart::kObject;
  std::string old_name;  // Of the column or constraint.
  std::string new_name;
};

struct SetSchema {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  bool if_exists = false;
  std::string schema;
};

struct Comment {
  ObjectKind kind = ObjectKind::kTable;
  QualifiedName name;
  ObjectPart part = ObjectPart::kObject;
  std::string part_name;
  std::string text;  // Empty removes it.
};

struct Drop {
  ObjectKind kind = ObjectKind::kTable;
  std::vector<QualifiedName> names;
  bool if_exists = false;
  bool cascade = false;
  bool concurrently = false;
};

struct Truncate {
  std::vector<QualifiedName> tables;
  bool restart_identity = false;
  bool cascade = false;
};

// Also COMMENT ON FUNCTION.
struct AlterRoutine {
  enum class Kind { kSetOptions, kRename, kSetSchema, kSetOwner, kComment };
  Kind kind = Kind::kSetOptions;
  RoutineName name;
  RoutineOptions options;
  std::string text;  // The new name, schema or comment.
  RoleSpec owner;
};

struct CreateTrigger {
  std::string name;
  QualifiedName table;
  bool replace = false;
  bool before = false;
  bool for_each_row = false;
  bool on_insert = false;
  bool on_update = false;
  bool on_delete = false;
  bool on_truncate = false;
  Names columns;
  ExprPtr when;
  QualifiedName function;
  Names arguments;
  bool is_constraint = false;
  Timing timing = Timing::kNotDeferrable;
  std::string old_table;
  std::string new_table;
};

struct CreateComposite {
  QualifiedName name;
  std::vector<ColumnDefinition> columns;
};

struct CreateDomain {
  QualifiedName name;
  ColumnDefinition value;
};

// Its action is one on the column "value".
struct AlterDomain {
  QualifiedName name;
  alter::Action action;
};

// In an ALTER, what is empty was not mentioned.
struct Policy {
  enum class Verb { kCreate, kAlter, kDrop };
  Verb verb = Verb::kCreate;
  std::string name;
  QualifiedName table;
  std::vector<RoleSpec> roles;
  ExprPtr of_old_rows;
  ExprPtr of_new_rows;
  char command = '*';  // As pg_policy.polcmd.
  bool permissive = true;
  bool if_exists = false;
  std::string new_name;
};

// Only DO INSTEAD NOTHING.
struct Rule {
  enum class Event { kInsert, kUpdate, kDelete };
  std::string name;
  QualifiedName table;
  std::optional<Event> event;  // None for DROP RULE.
  bool may_differ = false;     // OR REPLACE, or IF EXISTS.
};

struct Reindex {
  ObjectKind kind = ObjectKind::kIndex;
  QualifiedName name;
};

struct Extension {
  enum class Verb { kCreate, kDrop, kComment };
  Verb verb = Verb::kCreate;
  Names names;
  bool may_skip = false;  // IF [NOT] EXISTS.
  bool cascade = false;
  std::string text;  // The schema or the comment.
};

using Ddl =
    std::variant<CreateTable, CreateTableAs, CreateMaterializedView, Refresh, CreateIndex,
                 CreateSequence, AlterSequence, CreateSchema, CreateView, AlterTable, Rename,
                 SetSchema, Comment, Drop, Truncate, CreatePublication, AlterPublication,
                 DropPublication, CreateEnum, AlterEnum, DropEnum, CreateComposite, CreateDomain,
                 AlterDomain, CreateRoutine, AlterRoutine, DropRoutine, Policy, Rule, EventTrigger,
                 CreateTrigger, AlterTrigger, DropTrigger, Extension, Reindex>;

}  // namespace baton::sql::ast
