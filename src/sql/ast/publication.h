// Statements about publications, and the commands of a replication connection.
#pragma once

#include "sql/ast/option.h"
#include "sql/ast/query.h"
#include "sql/ast/roles.h"

namespace baton::sql::ast {

struct CreatePublication {
  std::string name;
  bool all_tables = false;
  std::vector<QualifiedName> tables;
  Options options;
};

struct AlterPublication {
  enum class Kind { kAddTables, kDropTables, kSetTables, kSetOptions, kRename, kSetOwner };
  Kind kind = Kind::kSetOptions;
  std::string name;
  std::vector<QualifiedName> tables;
  Options options;
  std::string new_name;
  RoleSpec owner;
};

struct DropPublication {
  Names names;
  bool if_exists = false;
};

struct ReplicationCommand {
  enum class Kind { kIdentifySystem, kCreateSlot, kDropSlot, kStart };
  Kind kind = Kind::kIdentifySystem;
  std::string slot;
  bool temporary = false;
  std::string plugin;
  bool wait = false;
  std::string position;
  Options options;
};

}  // namespace baton::sql::ast
