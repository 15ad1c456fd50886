#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

template <typename Statement>
ast::Policy policy_of(ast::Policy::Verb verb, const Statement& statement) {
  return {verb,
          statement.policy_name,
          convert_name(*statement.table),
          map<RoleSpec>(statement.roles, convert_role),
          convert_expr(statement.qual, {}),
          convert_expr(statement.with_check, {})};
}

ast::Rule convert_rule(const RuleStmt& rule) {
  using enum ast::Rule::Event;
  refuse_if(!rule.instead || rule.actions || rule.whereClause || rule.event == CMD_SELECT,
            "a rule other than DO INSTEAD NOTHING");
  return {rule.rulename, convert_name(*rule.relation),
          rule.event == CMD_INSERT   ? kInsert
          : rule.event == CMD_UPDATE ? kUpdate
                                     : kDelete,
          rule.replace};
}

}  // namespace

std::optional<ast::Ddl> convert_policy(const Node& node) {
  using Verb = ast::Policy::Verb;
  if (node.type == T_CreatePolicyStmt) {
    const auto& create = as<CreatePolicyStmt>(&node);
    const std::string_view command = create.cmd_name;
    ast::Policy policy = policy_of(Verb::kCreate, create);
    policy.command = command == "select"   ? 'r'
                     : command == "insert" ? 'a'
                     : command == "update" ? 'w'
                     : command == "delete" ? 'd'
                                           : '*';
    policy.permissive = create.permissive;
    return policy;
  }
  if (node.type == T_AlterPolicyStmt) {
    return policy_of(Verb::kAlter, as<AlterPolicyStmt>(&node));
  }
  if (node.type == T_RenameStmt && as<RenameStmt>(&node).renameType == OBJECT_POLICY) {
    const auto& rename = as<RenameStmt>(&node);
    return ast::Policy{.verb = Verb::kAlter,
                       .name = rename.subname,
                       .table = convert_name(*rename.relation),
                       .new_name = rename.newname};
  }
  if (node.type == T_RuleStmt) {
    return convert_rule(as<RuleStmt>(&node));
  }
  const DropStmt* drop = node.type == T_DropStmt ? &as<DropStmt>(&node) : nullptr;
  if (drop == nullptr || (drop->removeType != OBJECT_POLICY && drop->removeType != OBJECT_RULE)) {
    return std::nullopt;
  }
  const auto [name, table] = split_part_name(*nth(drop->objects, 0));
  if (drop->removeType == OBJECT_RULE) {
    return ast::Rule{name, table, std::nullopt, drop->missing_ok};
  }
  return ast::Policy{
      .verb = Verb::kDrop, .name = name, .table = table, .if_exists = drop->missing_ok};
}

}  // namespace baton::sql::raw_tree
