#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

using PublicationChange = ast::AlterPublication::Kind;

std::vector<ast::QualifiedName> convert_tables(const List* objects) {
  return map<PublicationObjSpec>(objects, [](const PublicationObjSpec& object) {
    refuse_if(object.pubobjtype != PUBLICATIONOBJ_TABLE, "TABLES IN SCHEMA", object.location);
    refuse_if(object.pubtable->whereClause, "a row filter in a publication");
    refuse_if(object.pubtable->columns, "a column list in a publication");
    return convert_name(*object.pubtable->relation);
  });
}

ast::AlterPublication convert_alter(const AlterPublicationStmt& alter) {
  const PublicationChange kind = alter.pubobjects == nullptr      ? PublicationChange::kSetOptions
                                 : alter.action == AP_AddObjects  ? PublicationChange::kAddTables
                                 : alter.action == AP_DropObjects ? PublicationChange::kDropTables
                                                                  : PublicationChange::kSetTables;
  return {kind, alter.pubname, convert_tables(alter.pubobjects), convert_options(alter.options)};
}

}  // namespace

std::optional<ast::Ddl> convert_publication(const Node& node) {
  if (node.type == T_CreatePublicationStmt) {
    const auto& create = as<CreatePublicationStmt>(&node);
    return ast::CreatePublication{create.pubname, create.for_all_tables,
                                  convert_tables(create.pubobjects),
                                  convert_options(create.options)};
  }
  if (node.type == T_AlterPublicationStmt) {
    return convert_alter(as<AlterPublicationStmt>(&node));
  }
  if (node.type == T_RenameStmt && as<RenameStmt>(&node).renameType == OBJECT_PUBLICATION) {
    const auto& rename = as<RenameStmt>(&node);
    return ast::AlterPublication{.kind = PublicationChange::kRename,
                                 .name = as<String>(rename.object).sval,
                                 .new_name = rename.newname};
  }
  if (node.type == T_AlterOwnerStmt && as<AlterOwnerStmt>(&node).objectType == OBJECT_PUBLICATION) {
    const auto& alter = as<AlterOwnerStmt>(&node);
    return ast::AlterPublication{.kind = PublicationChange::kSetOwner,
                                 .name = as<String>(alter.object).sval,
                                 .owner = convert_role(*alter.newowner)};
  }
  if (node.type == T_DropStmt && as<DropStmt>(&node).removeType == OBJECT_PUBLICATION) {
    const auto& drop = as<DropStmt>(&node);
    return ast::DropPublication{names(drop.objects), drop.missing_ok};
  }
  return std::nullopt;
}

}  // namespace baton::sql::raw_tree
