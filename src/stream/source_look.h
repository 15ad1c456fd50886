// What a publisher's catalog says of the tables that a subscriber follows. A stream carries no
// schema change, so the subscriber compares one look with the next.
//
// PostgreSQL stamps each catalog row with the transaction that wrote it. So two looks differ even
// if a change was made and undone between them. Baton has no stamps, and gives zero for them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "catalog/shape.h"
#include "stream/publisher.h"

namespace baton::stream {

using Xid = std::uint32_t;  // Of one of the publisher's transactions. They wrap.
inline bool precedes(Xid left, Xid right) { return static_cast<std::int32_t>(left - right) < 0; }

// A snapshot of PostgreSQL's.
struct Sight {
  // From pg_current_snapshot().
  static Sight parse(const std::string& text);

  bool operator==(const Sight&) const = default;
  bool has(Xid transaction) const {
    return precedes(transaction, first_unseen) && !running.contains(transaction);
  }

  Xid first_unseen = 0;
  std::set<Xid> running;
};

struct Stamp {
  bool operator==(const Stamp& other) const { return writer == other.writer; }
  // Whether that transaction surely began after all that this row's writer had to wait for.
  bool is_before(Xid other) const { return is_first_command && precedes(writer, other); }

  Xid writer = 0;
  bool is_first_command = false;  // So the writer got its ID only then.
};

struct TableLook {
  // One reason why a publication has the table.
  struct Membership {
    auto operator<=>(const Membership&) const = default;

    std::string publication;
    std::string terms;  // Differ if the table has left since, or other changes were asked for.
    catalog::ChangeKinds kinds = 0;
    std::string selection;  // Its row filter and column list. Empty for all.
  };
  struct Column {
    bool operator==(const Column&) const = default;

    std::string name;
    bool is_generated = false;
    bool is_listed = true;  // False if column lists leave it out.
    Stamp stamp;
    std::optional<std::string> in_old_rows;  // The default with which it was added.
    std::string formula;  // A digest of its expression if it is virtual, and of the functions that
                          // that may call.
  };
  using Columns = std::map<std::uint16_t, Column>;  // By number, without dropped ones.
  struct Label {
    bool operator==(const Label&) const = default;

    catalog::Oid type = catalog::kNoOid;
    std::string type_name;
    std::string text;
    Stamp stamp;
  };
  // The table itself, or a partition below it.
  struct Part {
    bool operator==(const Part&) const = default;

    catalog::Oid parent = catalog::kNoOid;  // None for the table itself.
    std::string schema;
    std::string name;
    Stamp attached;
    std::uint64_t file = 0;  // Zero if it is partitioned.
    // The writers of its own, its indexes' and its TOAST table's catalog rows. A new file takes
    // all. On Baton, a partitioned table's count of attaches and detaches, if it tells that.
    std::set<Xid> file_writers;
    bool is_unlogged = false;  // Or foreign. Its changes are never sent.
  };

  bool operator==(const TableLook&) const = default;
  // Those that any of its publications sends.
  catalog::ChangeKinds kinds() const;
  // On PostgreSQL: whether that transaction or a later one has written any of its catalog rows.
  bool was_written_since(Xid horizon) const;
  // For rows that PostgreSQL may have replayed, which makes each look like a first command's.
  void forget_commands();

  std::string life;  // Changes when PostgreSQL crashes. Empty on a standby.
  std::map<std::string, catalog::Oid> publications;  // That were followed. No OID if missing.
  std::set<Membership> memberships;
  bool is_partitioned = false;
  std::map<catalog::Oid, Part> parts;
  Columns columns;
  std::uint16_t last_column = 0;                // Dropped ones count.
  std::map<catalog::Oid, Label> labels;         // Of the enums in its columns, at any depth.
  std::map<catalog::Oid, std::string> records;  // The fields of each composite type there.
};

struct SourceLook {
  struct Relation {
    TableLook::Part part;
    bool is_published = false;  // Under its own name.
  };

  // The topmost table above one that is present, or that itself.
  catalog::Oid root_of(catalog::Oid table) const {
    const catalog::Oid parent = present.at(table).part.parent;
    return parent == catalog::kNoOid ? table : root_of(parent);
  }

  // Whether the publisher sends a catalog::SourceChange for all that a later look could show.
  bool is_marked = false;
  Lsn position{};                            // It shows the commits up to here.
  std::map<catalog::Oid, TableLook> tables;  // Those that were asked for, unless they are gone.
  std::map<std::pair<std::string, std::string>, catalog::Oid> published;  // All, by name.
  std::map<catalog::Oid, Relation> present;  // Every table and partition.
  bool goes_via_roots = false;               // One of the publications does.
  catalog::ChangeKinds kinds = 0;            // Those that any of the publications sends.
  std::set<catalog::Oid> relations;          // Those whose columns it has read.
};

// Asks a Baton publisher for SourceLook::is_marked.
bool marks_sources(Publisher& publisher);

// Runs in the caller's REPEATABLE READ transaction, and takes no lock on a user's table. It sets
// neither `is_marked` nor `position`.
SourceLook read_look(Publisher& publisher, std::span<const std::string> publications,
                     const std::set<catalog::Oid>& tables);

enum class Attachment : std::uint8_t {
  kEmpty,     // No row from before is left in it.
  kWithRows,  // Or that cannot be ruled out.
  // Its rows' writers are later than the attacher, but may still have written before the attach.
  kUnsure,
};
// For a new partition, with those below it. Only one with none below can be kUnsure.
Attachment read_attachment(Publisher& publisher, const TableLook& table, catalog::Oid partition);

// The SQL condition that the rows of a PostgreSQL partition meet, at all its levels.
std::string read_bounds(Publisher& publisher, catalog::Oid partition);

// Of PostgreSQL's. Every transaction that has written so far has this ID or an earlier one.
Xid last_transaction(Publisher& publisher);

// Every earlier transaction had ended at the slot's position. Nothing on Baton, or with no such
// slot.
std::optional<Xid> horizon_of_slot(Publisher& publisher, const std::string& slot);

struct RowCount {
  bool operator==(const RowCount&) const = default;

  std::int64_t rows = 0;
  Sight sight;
};
// In PostgreSQL. Nothing if the role may not read the table, or it has been dropped or renamed
// since. `filter` is a RemoteTable's.
std::optional<RowCount> count_rows(Publisher& publisher, const TableLook::Part& table,
                                   const std::string& filter = "");

// Whether it has rows now, without its children's by inheritance. True if it cannot be read.
bool may_have_own_rows(Publisher& publisher, catalog::Oid oid, const TableLook::Part& table);

}  // namespace baton::stream
