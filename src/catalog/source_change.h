// A schema change after which a subscriber's table may differ from the published one, though the
// stream has no row for it. It is logged among the changes (change_format.h), and needs no shape.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "catalog/shape.h"
#include "txn/transaction.h"

namespace baton::catalog {

inline constexpr std::uint8_t kSourceChange = 21;  // In the place of a ChangeKind.

struct SourceChange {
  enum class Kind : std::uint8_t {
    kListed,          // Its publications, or their kinds of change, are others now.
    kNamed,           // It has been made, or has got its name or parent.
    kRowsAttached,    // With the partition `object`.
    kRowsTruncated,   // In the partition `object` alone.
    kRowsDetached,    // The partition `object` has been detached or dropped.
    kNoRowsDetached,  // The same for an empty one.
    kLabelRenamed,    // In the enum `object`.
    // The column `object`. What old rows have in it is NULL if `old_label` is empty, and otherwise
    // `new_label` gives it, in the way that `old_label` says.
    kColumnAdded,
    kFormulaChanged,  // The generated column `object` calls a function that is another now.
  };
  static constexpr std::string_view kAsText = "=";
  static constexpr std::string_view kAsDigest = "#";  // Of a long text.
  static constexpr std::string_view kAsFormula = "(";
  static std::string digest_of(std::string_view text);

  // What one publication sends under the table's own name.
  struct Share {
    Oid publication = kNoOid;
    std::string name;
    ChangeKinds before = 0;
    ChangeKinds after = 0;
  };

  // Without kSourceChange. Decoding throws XX001.
  std::string encode() const;
  static SourceChange decode(ByteReader& in);

  Kind kind{};
  Oid table = kNoOid;
  std::string schema;
  std::string name;
  std::vector<Share> shares;
  std::string object_schema;
  std::string object;
  std::string old_label;
  std::string new_label;
};

// Whether the cluster's version allows them. From then on, none is left out.
bool logs_source_changes(txn::Transaction& transaction);

}  // namespace baton::catalog
