#include "base/ids.h"
#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {

std::optional<ast::SubscriptionCommand> convert_subscription(const Node& node) {
  using Command = ast::SubscriptionCommand;
  using enum Command::Kind;
  if (node.type == T_CreateSubscriptionStmt) {
    const auto& create = as<CreateSubscriptionStmt>(&node);
    return Command{kCreate, create.subname, create.conninfo, names(create.publication),
                   convert_options(create.options)};
  }
  if (node.type == T_AlterSubscriptionStmt) {
    const auto& alter = as<AlterSubscriptionStmt>(&node);
    static_assert(raw(kSkip) - raw(kSetOptions) == ALTER_SUBSCRIPTION_SKIP);
    return Command{static_cast<Command::Kind>(raw(kSetOptions) + alter.kind), alter.subname,
                   text(alter.conninfo), names(alter.publication), convert_options(alter.options)};
  }
  if (node.type == T_DropSubscriptionStmt) {
    const auto& drop = as<DropSubscriptionStmt>(&node);
    return Command{.kind = kDrop, .name = drop.subname, .if_exists = drop.missing_ok};
  }
  if (node.type == T_RenameStmt && as<RenameStmt>(&node).renameType == OBJECT_SUBSCRIPTION) {
    const auto& rename = as<RenameStmt>(&node);
    return Command{
        .kind = kRename, .name = as<String>(rename.object).sval, .new_name = rename.newname};
  }
  if (node.type == T_AlterOwnerStmt &&
      as<AlterOwnerStmt>(&node).objectType == OBJECT_SUBSCRIPTION) {
    const auto& alter = as<AlterOwnerStmt>(&node);
    return Command{.kind = kSetOwner,
                   .name = as<String>(alter.object).sval,
                   .owner = convert_role(*alter.newowner)};
  }
  return std::nullopt;
}

}  // namespace baton::sql::raw_tree
