// The manifest says what a dump holds, and its presence says that the dump is whole.
//
// Invariant: manifest.json appears, by a rename, only after every part that it lists is durable.
// A dump that was cut short at any moment therefore has none.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace baton::cli {

struct RoleDefinition {
  std::string name;
  std::string creation;
  std::vector<std::string> once_all_exist;  // Its memberships and settings.
};

// A database may be restored under another name.
inline constexpr const char* kDatabaseMark = "DATABASE :\"database\"";

// The SQL that rebuilds everything but the rows, in the order that restore runs it.
struct Definitions {
  std::vector<RoleDefinition> roles;     // One that the target has already is left as it is.
  std::vector<std::string> before_rows;  // Schemas, sequences, and tables with their primary keys.
  std::vector<std::vector<std::string>> indexes;  // One list a table, unique constraints included.
  std::vector<std::string> after_indexes;         // Foreign keys and sequence values.
  std::vector<std::string> views;                 // In no particular order.
  std::vector<std::string> after_views;           // Comments and publications.
  std::vector<std::string> privileges;            // Owners and grants.
  std::vector<std::string> database_privileges;   // These say kDatabaseMark for its name.
};

struct Digest {
  std::uint64_t rows = 0;
  std::uint64_t bytes = 0;
  std::string xxh3;  // 64 bits, as `xxhsum -H3` prints them.

  bool operator==(const Digest&) const = default;
};

// One file of COPY text: a whole table, or a range of its primary key.
struct Part {
  std::string file;
  std::string table;    // Quoted and qualified.
  std::string columns;  // Quoted, with commas between.
  std::string range;    // A condition on the key, or empty for the whole table.
  Digest digest;
  std::string place;  // The machine and folder that it was written to.

  // The table with its column list, as COPY takes it.
  std::string copy_target() const { return columns.empty() ? table : table + " (" + columns + ")"; }
};

struct Manifest {
  Definitions definitions;
  std::vector<Part> parts;

  std::uint64_t rows() const;
  std::uint64_t bytes() const;
  // Only the parts that were written there.
  Manifest share_of(const std::string& place) const;
};

// Throws if the part's file is not directly in a folder. `source` is who named it.
void require_plain_name(const Part& part, const std::string& source);

// Each folder of a dump says which place it is, since it may be moved. Comes before the manifest.
void write_place(const std::filesystem::path& folder, const std::string& place);
std::string read_place(const std::filesystem::path& folder);

void write_manifest(const std::filesystem::path& folder, const Manifest& manifest);

// Throws if the manifest is missing, damaged, or in a format that this version does not know.
Manifest read_manifest(const std::filesystem::path& folder);

}  // namespace baton::cli
