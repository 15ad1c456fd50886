// Statements about enums. Those that alter or drop one can name a composite type or a domain too.
#pragma once

#include "sql/ast/query.h"
#include "sql/ast/roles.h"

namespace baton::sql::ast {

struct CreateEnum {
  QualifiedName name;
  Names labels;
};

// Also COMMENT ON TYPE.
struct AlterEnum {
  enum class Kind { kAddLabel, kRenameLabel, kRename, kSetSchema, kSetOwner, kComment };
  Kind kind = Kind::kAddLabel;
  QualifiedName name;
  std::string text;                  // The new label, name, schema or comment.
  std::optional<std::string> label;  // The one to rename, or to add beside.
  bool before = false;
  bool if_not_exists = false;
  RoleSpec owner;
  bool says_domain = false;
};

struct DropEnum {
  std::vector<QualifiedName> names;
  bool if_exists = false;
  bool cascade = false;
  bool says_domain = false;
};

}  // namespace baton::sql::ast
