// Changes to published tables, as the log carries them (txn/change_log.h). They are decoded with
// nothing but a StreamShape, whatever has happened to the table since.
//
//   insert     kind, shape ID, new row
//   update     kind, shape ID, whether an old row follows, [old row,] new row
//   delete     kind, shape ID, old row
//   truncate   kind, options, shape IDs
//   rewrite    kind, shape ID
//   column     kind, shape ID, a column's new name, a zero, its old one or none
//   naming     kind, a publication's name, its OID, whether it is dropped, the log's end as clients
//              number it, whether the transaction wrote before its first naming
//   write      kind
//
// A new row has a cell for each column, and an old one for each column of the replica identity. A
// cell is a varint tag, then the value as a row stores it, less the trailing zeros of a fixed
// width. After a value of an enum, or an array of one, comes the number of labels that it uses, and
// each one's text and rank in order of rank. Version 1 had all the labels in the shape instead.
// After a regclass value or its kin come its names (logged_names.h), which version 1 lacked.
// After a composite value come the labels or names of each such value inside it.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "catalog/catalog.h"
#include "txn/change_log.h"
#include "types/storage.h"

namespace baton::catalog {

enum CellTag : std::uint8_t {
  kNullCell,
  kUnchangedCell,  // A large value that the update left alone.
  kBytesCell,      // Plus the number of bytes.
};

// These stand in the place of a ChangeKind.
inline constexpr std::uint8_t kRewriteChange = 17;  // ALTER TABLE has changed values.
inline constexpr std::uint8_t kNamingChange = 18;   // A publication is made, altered or dropped.
inline constexpr char kWriteMark = 19;  // After a naming, the transaction writes to some table.
inline constexpr std::uint8_t kColumnChange = 20;  // A column is added or renamed.

enum TruncateOption : std::uint8_t { kTruncateCascade = 1, kTruncateRestartIdentity = 2 };

// What a consumer needs to know of a table at one moment.
struct StreamShape {
  struct Column {
    std::string name;
    types::Type type;
    bool identifies = false;
    // If it holds an enum. It has labels, without OIDs, only if the cells have none.
    types::EnumType enum_type;
    std::string enum_schema;
  };
  // What publish_via_partition_root gives its changes as: itself, or a table above it.
  struct Root {
    Oid oid = kNoOid;
    std::string schema;
    std::string name;
    std::size_t depth = 0;  // In its tree.
  };
  struct Publication {
    std::string name;
    ChangeKinds kinds = 0;
    Oid oid = kNoOid;  // Version 1 has none.
    std::optional<Root> root;
  };

  // Throws 54000 if it does not fit in a log record.
  static txn::ChangeShapePtr describe(const Catalog& catalog, const Table& table);
  static StreamShape decode(std::string_view bytes);

  Oid oid = kNoOid;
  std::string schema;
  std::string name;
  ReplicaIdentity identity = ReplicaIdentity::kDefault;
  std::vector<Column> columns;  // Those that are not dropped.
  std::vector<Publication> publications;
  bool cells_have_labels = true;
  bool is_partitioned = false;  // Then it is only ever truncated.
};

types::Value read_cell(const types::Storage& storage, std::string_view bytes);

// The values with labels or names inside a composite value or an array, in order, with their types.
std::vector<std::pair<types::TypeId, types::Value>> named_values_in(types::TypeId id,
                                                                    types::Value value);

// The labels that follow a cell.
void encode_labels(const types::EnumType& type, types::TypeId id, types::Value value,
                   std::string& out);
std::vector<types::EnumLabel> decode_labels(ByteReader& in);

// The index whose columns tell a consumer which row is meant. Null if there is none.
const Index* identity_index(const Table& table);
// The published columns in order of position, but in a root's order if one stands for the table.
std::vector<ColumnPosition> logged_columns(const Catalog& catalog, const Table& table);
// Those of them that the index has, or all under REPLICA IDENTITY FULL.
std::vector<ColumnPosition> identity_columns(const Catalog& catalog, const Table& table);

// The table whose name the listing's publication gives to this one's changes.
const Table& published_as(const Catalog& catalog, const Table& table, const Listing& listing);

ChangeKinds published_kinds(const Table& table);

}  // namespace baton::catalog
