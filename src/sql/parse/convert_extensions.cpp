#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {

std::optional<ast::Ddl> convert_extension(const Node& node) {
  using Verb = ast::Extension::Verb;
  if (node.type == T_CreateExtensionStmt) {
    const auto& create = as<CreateExtensionStmt>(&node);
    ast::Extension result{Verb::kCreate, {create.extname}, create.if_not_exists};
    for (const ast::Option& option : convert_options(create.options)) {
      result.text = option.name == "schema" ? *option.value : result.text;
    }
    return result;
  }
  if (node.type == T_DropStmt && as<DropStmt>(&node).removeType == OBJECT_EXTENSION) {
    const auto& drop = as<DropStmt>(&node);
    return ast::Extension{Verb::kDrop, names(drop.objects), drop.missing_ok,
                          drop.behavior == DROP_CASCADE};
  }
  if (node.type == T_CommentStmt && as<CommentStmt>(&node).objtype == OBJECT_EXTENSION) {
    const auto& comment = as<CommentStmt>(&node);
    return ast::Extension{.verb = Verb::kComment,
                          .names = {value_text(*comment.object)},
                          .text = text(comment.comment)};
  }
  return std::nullopt;
}

}  // namespace baton::sql::raw_tree
