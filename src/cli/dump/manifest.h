// The manifest says what a dump holds, and its presence says that the dump is whole.
//
// Invariant: manifest.json appears, all at once, only after every part that it lists is durable.
// A dump that was cut short at any moment therefore has none.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/dump/dump_folder.h"

namespace baton::cli {

struct RoleDefinition {
  std::string name;
  std::string creation;
  std::vector<std::string> once_all_exist;  // Its memberships and settings.
};

// A database may be restored under another name.
inline constexpr const char* kDatabaseMark = "DATABASE :\"database\"";

inline constexpr const char* kClosePublicSchema = R"(REVOKE ALL ON SCHEMA "public" FROM PUBLIC)";

// A materialized view's rows are not dumped. A step that starts so computes them.
inline constexpr const char* kRefresh = "REFRESH MATERIALIZED VIEW ";

// A table, view or sequence, or with no name a schema. Not quoted.
struct Object {
  std::string schema;
  std::string name;

  auto operator<=>(const Object&) const = default;
  std::string text() const { return name.empty() ? schema : schema + "." + name; }
};

inline const Object kWholeDatabase;

struct Step {
  // NOLINTNEXTLINE(google-explicit-constructor)
  Step(std::string statement = {}, std::vector<Object> objects = {})
      : sql(std::move(statement)), needs(std::move(objects)) {}
  bool operator==(const Step&) const = default;

  std::string sql;
  std::vector<Object> needs;  // What it belongs to, then what it refers to. None for the database.
  std::string unless_type;  // It is skipped if the database has this type, sequence or "routine"().
  std::string columns;      // Of a view, as a list of NULLs to select.
};
using Steps = std::vector<Step>;

// The SQL that rebuilds everything but the rows, which restore_plan.h puts in order.
struct Definitions {
  std::vector<RoleDefinition> roles;  // One that the target has already is left as it is.
  Steps before_rows;                  // Schemas, sequences, and tables with their primary keys.
  Steps sequence_states;              // No rollback undoes these, so they are never just tried.
  std::vector<Steps> indexes;         // One list a table, unique constraints included.
  Steps views;                        // In no particular order.
  Steps after_indexes;                // Foreign keys, and checks that are not in their tables.
  Steps after_views;                  // Comments, publications, and defaults that name relations.
  Steps privileges;                   // Owners and grants.
  Steps database_privileges;          // And settings. These say kDatabaseMark for its name.
};

struct Digest {
  std::uint64_t rows = 0;
  std::uint64_t bytes = 0;
  std::string xxh3;  // 64 bits, as `xxhsum -H3` prints them.

  bool operator==(const Digest&) const = default;
};

// One file of COPY text: a whole table, or a range of it. part_file.h has its forms.
struct Part {
  std::string file;
  std::string table;    // Quoted and qualified.
  std::string columns;  // Quoted, with commas between.
  std::string range;    // As split_table() gave it.
  Digest digest;        // Of the text.
  std::string place;    // The machine and folder that it was written to.
  Object object;
  std::string generated;  // More columns, whose values end each row.

  std::string all_columns() const {
    return columns + (columns.empty() || generated.empty() ? "" : ", ") + generated;
  }
  // The table with its column list, as COPY takes it.
  std::string copy_target() const {
    return all_columns().empty() ? table : table + " (" + all_columns() + ")";
  }
};

// For other programs that read the parts. A restore goes by the definitions.
struct TableLayout {
  struct Column {
    std::string name;  // Not quoted.
    std::string type;
    std::string base_type;  // The same, but with what lies beneath any domain.
  };

  Object object;
  std::vector<Column> columns;  // As each row of its parts has them.
};

struct Manifest {
  Definitions definitions;
  std::vector<Part> parts;
  // The dump has every commit up to this position, and none after. Empty for PostgreSQL.
  std::string position;
  std::string time;                   // When the dump took its snapshot, or imported it.
  std::vector<std::string> left_out;  // At the operator's word (omissions.h).
  std::string next_id;  // Above the ID of each transaction in it. Empty before version 3.
  std::vector<TableLayout> tables;  // Those that have parts. Empty in dumps of 0.5.0 and before.
  std::string id;                   // Random, if the dump could be resumed.

  // False only if it is known to be of PostgreSQL, whose rows must fit their rules here too.
  bool may_have_misfits() const { return !position.empty() || next_id.empty(); }
  std::string checksum() const;
  std::uint64_t rows() const;
  std::uint64_t bytes() const;
  // Only the parts that were written there.
  Manifest share_of(const std::string& place) const;
};

// Throws if the part's file is not directly in a folder. `source` is who named it.
void require_plain_name(const Part& part, const std::string& source);

// Each folder of a dump says which place it is, since it may be moved. Comes before the manifest.
void write_place(const DumpFolder& folder, const std::string& place);
std::string read_place(const DumpFolder& folder);

void write_manifest(const DumpFolder& folder, const Manifest& manifest);
bool has_manifest(const DumpFolder& folder);

// An older one is brought to the present form (old_dumps.h).
// Throws if the manifest is missing, damaged, or in a format that this version does not know.
Manifest read_manifest(const DumpFolder& folder);

}  // namespace baton::cli
