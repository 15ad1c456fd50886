#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

using EnumChange = ast::AlterEnum::Kind;

ast::QualifiedName type_name(const Node& object) {
  if (object.type != T_TypeName) {
    return convert_name(&as<List>(&object), -1);
  }
  ast::TypeName type = convert_type(as<TypeName>(&object));
  refuse_if(type.is_array, "dropping or commenting on an array type");
  return std::move(type.name);
}

ast::AlterEnum convert_labels(const AlterEnumStmt& alter) {
  const char* other = alter.oldVal != nullptr ? alter.oldVal : alter.newValNeighbor;
  return {.kind = alter.oldVal != nullptr ? EnumChange::kRenameLabel : EnumChange::kAddLabel,
          .name = convert_name(alter.typeName, -1),
          .text = alter.newVal,
          .label = other != nullptr ? std::optional<std::string>(other) : std::nullopt,
          .before = !alter.newValIsAfter,
          .if_not_exists = alter.skipIfNewValExists};
}

std::optional<ast::Ddl> alteration(ObjectType type, EnumChange kind, const Node* object,
                                   const char* value, const RoleSpec* owner = nullptr) {
  if (type != OBJECT_TYPE && type != OBJECT_DOMAIN) {
    return std::nullopt;
  }
  return ast::AlterEnum{.kind = kind,
                        .name = type_name(*object),
                        .text = text(value),
                        .owner = owner != nullptr ? convert_role(*owner) : ast::RoleSpec(),
                        .says_domain = type == OBJECT_DOMAIN};
}

}  // namespace

std::optional<ast::Ddl> convert_enum(const Node& node) {
  switch (node.type) {
    case T_CreateEnumStmt: {
      const auto& create = as<CreateEnumStmt>(&node);
      return ast::CreateEnum{convert_name(create.typeName, -1), names(create.vals)};
    }
    case T_CreateDomainStmt:
      return convert_domain(as<CreateDomainStmt>(&node));
    case T_AlterDomainStmt:
      return convert_domain(as<AlterDomainStmt>(&node));
    case T_AlterEnumStmt:
      return convert_labels(as<AlterEnumStmt>(&node));
    case T_RenameStmt: {
      const auto& rename = as<RenameStmt>(&node);
      return alteration(rename.renameType, EnumChange::kRename, rename.object, rename.newname);
    }
    case T_AlterObjectSchemaStmt: {
      const auto& move = as<AlterObjectSchemaStmt>(&node);
      return alteration(move.objectType, EnumChange::kSetSchema, move.object, move.newschema);
    }
    case T_AlterOwnerStmt: {
      const auto& alter = as<AlterOwnerStmt>(&node);
      return alteration(alter.objectType, EnumChange::kSetOwner, alter.object, nullptr,
                        alter.newowner);
    }
    case T_CommentStmt: {
      const auto& comment = as<CommentStmt>(&node);
      return alteration(comment.objtype, EnumChange::kComment, comment.object, comment.comment);
    }
    case T_DropStmt: {
      const auto& drop = as<DropStmt>(&node);
      if (drop.removeType != OBJECT_TYPE && drop.removeType != OBJECT_DOMAIN) {
        return std::nullopt;
      }
      return ast::DropEnum{map(drop.objects, type_name), drop.missing_ok,
                           drop.behavior == DROP_CASCADE, drop.removeType == OBJECT_DOMAIN};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace baton::sql::raw_tree
