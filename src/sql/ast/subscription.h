#pragma once

#include "sql/ast/option.h"
#include "sql/ast/roles.h"

namespace baton::sql::ast {

struct SubscriptionCommand {
  enum class Kind {
    kCreate,
    kDrop,
    kSetOptions,
    kSetConnection,
    kSetPublications,
    kAddPublications,
    kDropPublications,
    kRefresh,
    kSetEnabled,
    kSkip,
    kRename,
    kSetOwner
  };
  Kind kind = Kind::kCreate;
  std::string name;
  std::string connection;
  std::vector<std::string> publications;
  Options options;
  bool if_exists = false;
  std::string new_name;
  RoleSpec owner;
};

}  // namespace baton::sql::ast
