// The shapes of schemas, tables, indexes, constraints, sequences and views. Plain data, immutable
// once it is in a Catalog.
//
// A column is named by its position in Table::columns, which is its PostgreSQL number less one.
// Dropped columns keep their place, so positions never change. A row is a span of Values with one
// for each position. Expressions are SQL text with unqualified column names.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "txn/types.h"
#include "types/tokens.h"
#include "types/type.h"

namespace baton::catalog {

using types::Oid;
using ColumnPosition = std::uint16_t;

// Names a number that lies outside transactions (counters.h).
enum class CounterId : std::uint32_t {};

inline constexpr Oid kNoOid = 0;
inline constexpr Oid kSystemSchema = 11;
inline constexpr Oid kPublicSchema = 2200;
inline constexpr Oid kInformationSchema = 13000;
inline constexpr Oid kFirstUserOid = 16384;
// Each session numbers its temporary objects from here, so these mean nothing to another.
inline constexpr Oid kTemporarySchema = txn::kFirstPrivateTable;
inline constexpr std::string_view kTemporarySchemaName = "pg_temp_1";

constexpr bool is_temporary(Oid object) { return txn::is_private_table(object); }
constexpr bool names_temporary_schema(std::string_view name) {
  return name == "pg_temp" || name == kTemporarySchemaName;
}

// Rises when a stored shape gains a field, and with each release that adds to
// sql/bind/corrections.cpp.
inline constexpr std::uint32_t kShapeFormat = 6;
// The first with all the fields. A later one only says what a table has been upgraded for.
inline constexpr std::uint32_t kLeastShapeFormat = 4;

inline constexpr std::size_t kMaxColumns = 1600;
inline constexpr std::size_t kMaxIndexParts = 32;
inline constexpr std::size_t kMaxNameBytes = 63;

// One of those in extensions.h, as CREATE EXTENSION has put it in a schema.
struct Extension {
  Oid oid = kNoOid;
  std::string name;
  std::string comment;
};

struct Schema {
  Oid oid = kNoOid;
  std::string name;
  std::string comment;
  std::vector<Extension> extensions;
};

enum class Identity : std::uint8_t { kNone, kByDefault, kAlways };

// SET STORAGE (side_choice.h). The others' values are pg_attribute.attstorage.
enum class ColumnStorage : char { kDefault = 0, kPlain = 'p', kMain = 'm', kExternal = 'e' };

struct Column {
  std::string name;
  types::Type type;
  bool not_null = false;
  bool dropped = false;
  std::string default_sql;  // Empty if there is none, and for an identity column.
  Oid default_oid = kNoOid;
  std::vector<Oid> default_uses;  // The sequences that the default names.
  // What a generated column is computed by, and from. Its OID is the default's.
  std::string generated_sql;
  std::vector<ColumnPosition> generated_uses;
  Identity identity = Identity::kNone;
  Oid identity_sequence = kNoOid;
  // Rows written under layout versions [added_in, dropped_in) store the column.
  std::uint16_t added_in = 0;
  std::uint16_t dropped_in = 0;
  // What older rows hold instead, as types::pack_value wrote it. Nothing means NULL.
  std::optional<std::string> missing_value;
  std::string comment;
  // NOT NULL is newer than the snapshot, so it binds writers only (newer_shape.h). Never stored.
  bool not_null_for_writers = false;
  // Its values, or their order in the primary key, are still an earlier release's (postponed.h).
  bool postponed = false;
  ColumnStorage storage = ColumnStorage::kDefault;
  bool stored_first = false;  // Its bytes come before those of the other variable columns.

  bool is_generated() const { return !generated_sql.empty(); }
};

struct IndexPart {
  std::optional<ColumnPosition> column;  // Nothing for an expression.
  std::string expression_sql;
  types::Type type;
  bool descending = false;
  bool nulls_first = false;
  // False for the columns of the primary key, which are encoded without a NULL marker.
  bool nullable = true;
  types::TokenKind tokens = types::TokenKind::kNone;  // Set for every part of an inverted index.
};

// When a constraint is checked. SET CONSTRAINTS can move the last two to the end of the statement
// or to the commit, which is where they start.
enum class Timing : std::uint8_t { kNotDeferrable, kImmediate, kDeferred };

enum class IndexConstraint : std::uint8_t { kNone, kUnique, kPrimaryKey, kExclusion };

// Why an index that is not being built is not readable.
enum class IndexFault : std::uint8_t {
  kNone,
  kMisfits,    // misfit_index.h
  kPostponed,  // postponed.h. Its tree is empty, and writers leave it so.
};

struct Index {
  Oid oid = kNoOid;
  std::string name;
  TreeId tree{};  // The primary key's is the table's own, and its entries are the rows.
  std::vector<IndexPart> parts;
  std::vector<ColumnPosition> included;  // INCLUDE columns.
  bool unique = false;  // At all times, so not for a deferrable key (deferrable_key.h).
  bool nulls_distinct = true;
  IndexConstraint constraint = IndexConstraint::kNone;
  Oid constraint_oid = kNoOid;
  Timing timing = Timing::kNotDeferrable;
  // A deferrable PRIMARY KEY cannot hold the rows. It is a kUnique that goes by the other name.
  bool named_primary = false;
  std::string predicate_sql;         // Empty unless it is partial.
  std::vector<ColumnPosition> uses;  // Every column that the parts and the predicate read.
  // False while it is built concurrently: writers keep it and readers must not use it.
  bool readable = true;
  std::vector<std::string> options;  // Storage hints, as "name=value".
  std::string comment;
  std::string constraint_comment;
  IndexFault fault = IndexFault::kNone;
  Oid inherits = kNoOid;  // In a partition: the index of its parent that it is a part of.

  bool excludes_overlaps = false;  // In a kExclusion, the last part has && in place of =.
  // Release 0.5.0 has built it, whatever the table's format says. Only that release stores this.
  bool has_corrected_keys = false;
  // Its entries hold the INCLUDE columns (keys.h), which are then among `uses`. Never if it is
  // unique, or was built before cluster version 6.
  bool stores_included = false;

  // It has an entry for each token of a row (keys.h), and gives no order.
  bool is_inverted() const { return !parts.empty() && parts[0].tokens != types::TokenKind::kNone; }
  bool is_exclusion() const { return constraint == IndexConstraint::kExclusion; }
  // Whether a unique key's entry is there whenever a row has that key.
  bool has_every_key() const { return readable || fault == IndexFault::kMisfits; }
  bool is_primary() const { return constraint == IndexConstraint::kPrimaryKey; }
  bool is_declared_primary() const { return is_primary() || named_primary; }
  bool is_deferrable() const { return timing != Timing::kNotDeferrable; }
  bool is_declared_unique() const { return unique || is_deferrable(); }
  bool is_partial() const { return !predicate_sql.empty(); }
};

struct Check {
  Oid oid = kNoOid;
  std::string name;
  std::string sql;
  std::vector<ColumnPosition> uses;
  bool validated = true;
  bool immutable = false;  // Its answer depends on nothing but the row.
  std::string comment;
  bool postponed = false;  // The upgrade has yet to validate it again.
};

enum class KeyAction : std::uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };

struct ForeignKey {
  Oid oid = kNoOid;
  std::string name;
  std::vector<ColumnPosition> columns;
  Oid parent = kNoOid;
  Oid parent_index = kNoOid;
  std::vector<ColumnPosition> parent_columns;
  KeyAction on_update = KeyAction::kNoAction;
  KeyAction on_delete = KeyAction::kNoAction;
  bool match_full = false;
  Timing timing = Timing::kNotDeferrable;
  bool validated = true;
  std::string comment;
  Oid inherits = kNoOid;  // In a partition: the key of its parent that it is a copy of.
};

// The values are pg_partitioned_table.partstrat.
enum class PartitionStrategy : char { kRange = 'r', kList = 'l', kHash = 'h' };

// Keys that lead to one partition, encoded as an index's: a range, one value of a list, or a
// modulus and a remainder.
struct PartitionSlot {
  std::string from;
  std::string to;  // Only for a range, which it is just beyond.
  Oid table = kNoOid;
};

// A partitioned table keeps its own trees empty. Its rows are in its partitions (partitions.h).
struct Partitioning {
  PartitionStrategy strategy{};
  Index key;                         // Has only parts and uses.
  std::vector<PartitionSlot> slots;  // In order.
  Oid default_partition = kNoOid;
  std::uint64_t membership_changes = 0;  // The revisions that only added or removed a partition.
};

struct BoundValue {
  enum class Kind : std::uint8_t { kMinimum, kValue, kMaximum };
  Kind kind = Kind::kValue;
  std::string packed;  // As types::pack_value wrote it.
};

// A partition's FOR VALUES. A default partition's is empty.
struct PartitionBound {
  bool is_default() const { return from.empty() && modulus == 0; }

  std::vector<BoundValue> from;  // Or the values of a list.
  std::vector<BoundValue> to;
  std::uint32_t modulus = 0;
  std::uint32_t remainder = 0;
};

struct Sequence {
  types::Type type;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t min = 1;
  std::int64_t max = 0;
  std::int64_t cache = 1;  // Recorded only: sessions share one reserve.
  bool cycle = false;
  // A restart takes a new counter, so that a rollback brings the old one back.
  CounterId counter{};
  std::int64_t first_value = 1;  // What an untouched counter gives first.
  Oid owner_table = kNoOid;
  ColumnPosition owner_column = 0;
};

// The columns of another relation that a view reads.
struct Dependency {
  Oid relation = kNoOid;
  std::vector<ColumnPosition> columns;
};

enum ChangeKind : std::uint8_t {
  kInsertChange = 1,
  kUpdateChange = 2,
  kDeleteChange = 4,
  kTruncateChange = 8,
};
using ChangeKinds = std::uint8_t;

struct Publication {
  Oid oid = kNoOid;
  std::string name;
  bool all_tables = false;
  ChangeKinds kinds = kInsertChange | kUpdateChange | kDeleteChange | kTruncateChange;
  // Empty until it is renamed, and in a Listing. Changes of format 1 know it only by this name.
  std::string first_name;
  bool via_partition_root = false;
  // The log's end, as clients number it, when it last gained a table or a kind of change, and when
  // it had all that it had on taking its name. Zero in a Listing, and before cluster version 5.
  Lsn grown_at{};
  Lsn whole_from{};
};

// A table's place in a publication. It repeats the publication, so that a writer needs nothing but
// the shape that it has locked.
struct Listing {
  Oid oid = kNoOid;  // None for a partition that is listed only through its parent.
  Publication publication;
};

struct Trigger {
  bool operator==(const Trigger&) const = default;
  bool is_enabled() const { return state == 'O' || state == 'A'; }

  Oid oid = kNoOid;
  std::string name;
  Oid routine = kNoOid;
  bool before = false;
  bool for_each_row = false;
  ChangeKinds events = 0;
  std::vector<ColumnPosition> columns;  // UPDATE OF.
  std::string when_sql;                 // Over OLD and NEW.
  std::vector<ColumnPosition> uses;     // Every column that those two name.
  std::vector<std::string> arguments;
  std::string old_table;  // The names of its transition tables.
  std::string new_table;
  Oid constraint_oid = kNoOid;  // Of a constraint trigger.
  Timing timing = Timing::kNotDeferrable;
  char state = 'O';  // pg_trigger.tgenabled.
  std::string comment;
  Oid inherits = kNoOid;  // In a partition: the trigger of its parent that it is a copy of.
};

// An expression over a table's row, which may read other relations. As a view of it would be kept.
struct RowTest {
  bool operator==(const RowTest& other) const { return query == other.query; }

  std::string query;  // Empty if there is none.
  std::vector<Dependency> uses;
};

struct Policy {
  bool operator==(const Policy&) const = default;

  Oid oid = kNoOid;
  std::string name;
  char command = '*';  // pg_policy.polcmd.
  bool permissive = true;
  std::vector<Oid> roles;  // Zero is PUBLIC.
  RowTest of_old_rows;
  RowTest of_new_rows;
};

struct RowSecurity {
  bool operator==(const RowSecurity&) const = default;

  bool enabled = false;
  bool forced = false;  // It binds the table's owner too.
  std::vector<Policy> policies;
};

// A rule that says DO INSTEAD NOTHING.
struct Rule {
  Oid oid = kNoOid;
  std::string name;
  ChangeKind ignored{};
};

// How a change names the row that it replaces. The values are pg_class.relreplident.
enum class ReplicaIdentity : char { kDefault = 'd', kNothing = 'n', kFull = 'f', kIndex = 'i' };

// Before a table's name, it keeps queries from finding the table.
inline constexpr char kHiddenNamePrefix = '\0';

enum class TableKind : std::uint8_t { kTable, kView, kSequence, kSystem, kComposite, kDomain };

enum class OnCommit : std::uint8_t { kPreserveRows, kDeleteRows, kDrop };

struct VirtualContext;
class RowSink;
using VirtualRows = void (*)(const VirtualContext& context, RowSink& sink);
// What a system table's column says of the relation that a row is about.
enum class VirtualKey : std::uint8_t {
  kOid,
  kName,
  kSchemaName,
  kTypeOid,
  kTypeName,
  kParentOid,  // Of a table that one of its foreign keys refers to.
  kUsedOid,    // Of anything that it depends on.
};

// Anything that a FROM clause can name.
struct Table {
  Oid oid = kNoOid;
  Oid schema = kNoOid;
  std::string name;
  TableKind kind = TableKind::kTable;
  std::uint64_t revision = 0;  // Rises with every change to this shape.
  std::vector<Column> columns;
  std::vector<std::string> options;  // Storage hints, as "name=value".
  std::string comment;

  // kTable.
  TreeId tree{};
  TreeId large_value_tree{};
  CounterId row_counter{};  // Gives hidden row numbers and names large values.
  std::uint16_t layout_version = 0;
  std::vector<Index> indexes;
  std::vector<Check> checks;
  std::vector<ForeignKey> foreign_keys;
  std::vector<Oid> referenced_by;  // The tables with a foreign key to this one.
  std::vector<Trigger> triggers;   // In the order of their names, which is that of firing.
  RowSecurity row_security;
  std::vector<Rule> rules;
  std::vector<Listing> listings;
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  Oid identity_index = kNoOid;  // For kIndex. It may have been dropped since.

  std::optional<Partitioning> partitioning;
  Oid partition_of = kNoOid;  // That has the same columns, though maybe in other positions.
  PartitionBound bound;
  bool is_populated = true;  // False for a materialized view WITH NO DATA.

  // kView, and a kTable that is a materialized view. A query with a column for each of `columns`,
  // which needs no search path.
  std::string view_sql;
  std::vector<Dependency> view_uses;

  // kSequence.
  Sequence sequence;

  // Set for kSystem and kSequence, whose rows are computed (virtual_table.h).
  VirtualRows virtual_rows = nullptr;
  std::vector<std::pair<ColumnPosition, VirtualKey>> virtual_keys;

  std::uint32_t format = kShapeFormat;  // Of the stored form.

  OnCommit on_commit = OnCommit::kPreserveRows;  // Of a temporary table, which is never stored.

  bool is_temporary() const { return schema == kTemporarySchema; }
  bool is_materialized() const { return kind == TableKind::kTable && !view_sql.empty(); }
  // A domain has the one column "value", with its default, and checks.
  bool is_type() const { return kind == TableKind::kComposite || kind == TableKind::kDomain; }
  // One that statements can write to.
  bool is_base_table() const { return kind == TableKind::kTable && view_sql.empty(); }
  bool is_publishable() const { return is_base_table() && !is_temporary(); }
  // Null if rows are keyed by a hidden row number.
  const Index* primary_key() const;
  const Index* declared_primary_key() const;
  // A restore can leave a generated primary key with NULLs or duplicates. It takes no more.
  bool has_doubtful_key() const;
  // Whether a writer may not store a NULL there. Older rows may have one, unless it is not_null.
  bool refuses_null(ColumnPosition position) const;
  const Index* find_index(Oid index) const;
  const Trigger* find_trigger(Oid trigger) const;
  // Skips dropped columns.
  std::optional<ColumnPosition> find_column(std::string_view column) const;
  std::vector<ColumnPosition> live_columns() const;
};

// The relations that a view reads, that owns a sequence, or that a table's defaults name.
std::vector<Oid> dependencies_of(const Table& table);

}  // namespace baton::catalog
