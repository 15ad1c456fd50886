// Decodes what a publisher sends: version 1 of pgoutput, inside the messages of a replication
// stream. Whatever does not fit their layout throws 08P01. Results point into the message.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/error.h"
#include "catalog/source_change.h"

namespace baton::stream::input {

// Either a keepalive, or the wrapping of one pgoutput message.
struct Frame {
  Lsn sent_through{};
  std::int64_t time = 0;  // A timestamptz.
  bool wants_reply = false;
  std::string_view message;  // Empty for a keepalive.
};

struct Begin {
  Lsn commit{};  // Where its commit record starts. Errors and SKIP name a transaction by this.
  std::int64_t time = 0;  // Of that commit.
  std::uint32_t id = 0;
};

struct End {
  Lsn commit{};
  Lsn position{};  // After that record.
  std::int64_t time = 0;
};

struct Relation {
  struct Column {
    std::string name;
    catalog::Oid type = catalog::kNoOid;
    bool identifies = false;
    std::int32_t modifier = -1;
  };
  catalog::Oid oid = catalog::kNoOid;
  std::string schema;
  std::string name;
  std::vector<Column> columns;
  bool has_key = false;  // Otherwise all columns identify, and rows may be alike in them.
};

struct Cell {
  enum Kind : char { kNull = 'n', kUnchanged = 'u', kText = 't', kBinary = 'b' };
  Kind kind;
  std::string_view bytes;
};
using Cells = absl::InlinedVector<Cell, 12>;

struct RowChange {
  // What names the row that is updated or deleted.
  const Cells& identity() const { return has_old_row ? old_row : new_row; }

  catalog::ChangeKind kind{};
  catalog::Oid relation = catalog::kNoOid;
  bool has_old_row = false;
  Cells old_row;
  Cells new_row;
};

struct Truncation {
  bool cascade = false;
  bool restart_identity = false;
  std::vector<catalog::Oid> relations;
};

// Baton's own: ALTER TABLE has changed values, which the stream does not carry.
struct Rewrite {
  catalog::Oid relation = catalog::kNoOid;
};

// Baton's own: a column has been added under this name, or has been given it.
struct ColumnName {
  catalog::Oid relation = catalog::kNoOid;
  std::string name;
  std::string old_name;  // Empty for a new column.
};

// Baton's own. It comes as a logical message with flags of its own, which release 0.5.0 ignores.
struct SourceMarker {
  static constexpr char kFlags = 3;

  // Those of the followed publications together, in place of the change's shares.
  catalog::ChangeKinds kinds_before = 0;
  catalog::ChangeKinds kinds = 0;
  Lsn awaits_successor_since{};  // The commit that has dropped one of them. Or zero.
  catalog::SourceChange change;
};

// The first stands for what a subscriber has no use for: a type, an origin or a logical message.
using Message = std::variant<std::monostate, Begin, End, Relation, RowChange, Truncation, Rewrite,
                             ColumnName, SourceMarker>;

Frame decode_frame(std::string_view bytes);
Message decode_message(std::string_view bytes);
SqlError violation(std::string_view what);

// The reply that confirms `saved`.
std::string encode_feedback(Lsn received, Lsn saved, bool wants_reply);

}  // namespace baton::stream::input
