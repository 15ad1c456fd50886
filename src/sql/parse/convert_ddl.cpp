// Schema changes other than CREATE TABLE and ALTER TABLE.
#include <absl/strings/numbers.h>

#include "sql/parse/convert.h"

namespace baton::sql::raw_tree {
namespace {

std::optional<std::int64_t> option_integer(const DefElem& option) {
  if (option.arg == nullptr) {
    return std::nullopt;
  }
  if (option.arg->type == T_Integer) {
    return as<Integer>(option.arg).ival;
  }
  const std::string digits = as<Float>(option.arg).fval;
  if (std::int64_t value = 0; absl::SimpleAtoi(digits, &value)) {
    return value;
  }
  if (digits.find_first_of(".eE") != std::string::npos) {
    throw SqlError(sqlstate::kInvalidTextRepresentation,
                   "invalid input syntax for type bigint: \"{}\"", digits);
  }
  throw SqlError(sqlstate::kNumericValueOutOfRange, "value \"{}\" is out of range for type bigint",
                 digits);
}

ast::Names column_path(const List& parts) {
  ast::Names path = names(&parts);
  if (path.size() == 4) {
    require_own_database(path.front(), -1);
    path.erase(path.begin());
  }
  return path;
}

ast::Names owner_column(const DefElem& option) {
  ast::Names path = column_path(as<List>(option.arg));
  if (path == ast::Names{"none"}) {
    return {};
  }
  if (path.size() != 2 && path.size() != 3) {
    throw SqlError(sqlstate::kSyntaxError, "invalid OWNED BY option")
        .with_hint("Specify OWNED BY table.column or OWNED BY NONE.");
  }
  return path;
}

ast::CreateTableAs convert_into(const IntoClause& into, ast::QueryPtr query, bool if_not_exists) {
  static_assert(ONCOMMIT_DROP == static_cast<int>(ast::OnCommit::kDrop));
  check_placement(into.accessMethod, into.tableSpaceName);
  return {.name = convert_new_relation(*into.rel),
          .if_not_exists = if_not_exists,
          .columns = names(into.colNames),
          .query = std::move(query),
          .with_data = !into.skipData,
          .storage = convert_options(into.options),
          .on_commit = static_cast<ast::OnCommit>(into.onCommit)};
}

ast::Ddl convert_table_as(const CreateTableAsStmt& statement) {
  refuse_if(statement.query->type == T_ExecuteStmt, "CREATE TABLE ... AS EXECUTE");
  ast::CreateTableAs table =
      convert_into(*statement.into, convert_query(statement.query, {}), statement.if_not_exists);
  if (statement.objtype == OBJECT_MATVIEW) {
    return ast::CreateMaterializedView{std::move(table)};
  }
  return table;
}

std::string included_column(const IndexElem& element) {
  refuse_if(element.name == nullptr, "an expression in INCLUDE");
  return element.name;
}

ast::CreateIndex convert_index(const IndexStmt& index) {
  const std::string_view method = index.accessMethod;
  if (method != "btree" && method != "gin") {
    throw unsupported(fmt::format("index method \"{}\"", index.accessMethod));
  }
  check_placement(nullptr, index.tableSpace);
  return {.name = text(index.idxname),
          .table = convert_name(*index.relation),
          .unique = index.unique,
          .concurrently = index.concurrent,
          .if_not_exists = index.if_not_exists,
          .keys = convert_index_keys(index.indexParams, {}),
          .included = map<IndexElem>(index.indexIncludingParams, included_column),
          .nulls_distinct = !index.nulls_not_distinct,
          .where = convert_expr(index.whereClause, {}),
          .storage = convert_options(index.options),
          .inverted = method == "gin"};
}

ast::CreateSchema convert_schema(const CreateSchemaStmt& schema) {
  refuse_if(schema.schemaElts, "CREATE SCHEMA with statements inside it");
  ast::CreateSchema result{text(schema.schemaname), schema.if_not_exists};
  if (schema.authrole != nullptr) {
    result.owner = convert_role(*schema.authrole);
  }
  return result;
}

ast::CreateView convert_view(const ViewStmt& view) {
  refuse_if(view.options, "CREATE VIEW ... WITH (options)");
  refuse_if(view.withCheckOption != NO_CHECK_OPTION, "WITH CHECK OPTION");
  return {convert_new_relation(*view.view), view.replace, names(view.aliases),
          convert_query(view.query, {})};
}

std::optional<ast::Ddl> convert_rename(const RenameStmt& rename) {
  using Part = ast::ObjectPart;
  const Part part = rename.renameType == OBJECT_COLUMN          ? Part::kColumn
                    : rename.renameType == OBJECT_TABCONSTRAINT ? Part::kConstraint
                                                                : Part::kObject;
  const auto kind = convert_object_kind(part == Part::kColumn       ? rename.relationType
                                        : part == Part::kConstraint ? OBJECT_TABLE
                                                                    : rename.renameType);
  if (!kind) {
    return std::nullopt;
  }
  return ast::Rename{.kind = *kind,
                     .name = kind == ast::ObjectKind::kSchema
                                 ? ast::QualifiedName{.name = rename.subname}
                                 : convert_name(*rename.relation),
                     .if_exists = rename.missing_ok,
                     .part = part,
                     .old_name = part == Part::kObject ? "" : rename.subname,
                     .new_name = rename.newname};
}

ast::QualifiedName object_name(const Node& object) {
  return object.type == T_String ? ast::QualifiedName{.name = as<String>(&object).sval}
                                 : convert_name(&as<List>(&object), -1);
}

std::optional<ast::Ddl> convert_set_schema(const AlterObjectSchemaStmt& statement) {
  const auto kind = convert_object_kind(statement.objectType);
  if (!kind) {
    return std::nullopt;
  }
  return ast::SetSchema{*kind, convert_name(*statement.relation), statement.missing_ok,
                        statement.newschema};
}

std::optional<ast::Ddl> convert_comment(const CommentStmt& statement) {
  ast::Comment comment{.text = text(statement.comment)};
  if (statement.objtype == OBJECT_COLUMN || statement.objtype == OBJECT_TABCONSTRAINT) {
    const ast::Names path = column_path(as<List>(statement.object));
    if (path.size() != 2 && path.size() != 3) {
      throw SqlError(sqlstate::kSyntaxError, "the name must be [schema.]table.column");
    }
    comment.name = {path.size() == 3 ? path.front() : "", path[path.size() - 2]};
    comment.part = statement.objtype == OBJECT_COLUMN ? ast::ObjectPart::kColumn
                                                      : ast::ObjectPart::kConstraint;
    comment.part_name = path.back();
    return comment;
  }
  const auto kind = convert_object_kind(statement.objtype);
  if (!kind) {
    return std::nullopt;
  }
  comment.kind = *kind;
  comment.name = object_name(*statement.object);
  return comment;
}

std::optional<ast::Ddl> convert_drop(const DropStmt& drop) {
  const auto kind = convert_object_kind(drop.removeType);
  if (!kind) {
    return std::nullopt;
  }
  return ast::Drop{*kind, map(drop.objects, object_name), drop.missing_ok,
                   drop.behavior == DROP_CASCADE, drop.concurrent};
}

std::optional<ast::Ddl> convert_owner(const AlterOwnerStmt& statement) {
  if (statement.objectType != OBJECT_SCHEMA) {
    return std::nullopt;
  }
  return ast::AlterTable{.kind = ast::ObjectKind::kSchema,
                         .name = {.name = as<String>(statement.object).sval},
                         .actions = {ast::alter::SetOwner{convert_role(*statement.newowner)}}};
}

ast::Truncate convert_truncate(const TruncateStmt& truncate) {
  return {
      map<RangeVar>(truncate.relations, [](const RangeVar& name) { return convert_name(name); }),
      truncate.restart_seqs, truncate.behavior == DROP_CASCADE};
}

}  // namespace

std::optional<ast::ObjectKind> convert_object_kind(ObjectType type) {
  switch (type) {
    case OBJECT_TABLE:
      return ast::ObjectKind::kTable;
    case OBJECT_INDEX:
      return ast::ObjectKind::kIndex;
    case OBJECT_SEQUENCE:
      return ast::ObjectKind::kSequence;
    case OBJECT_VIEW:
      return ast::ObjectKind::kView;
    case OBJECT_MATVIEW:
      return ast::ObjectKind::kMaterializedView;
    case OBJECT_SCHEMA:
      return ast::ObjectKind::kSchema;
    default:
      return std::nullopt;
  }
}

ast::SequenceOptions convert_sequence_options(const List* list) {
  ast::SequenceOptions result;
  for_each<DefElem>(list, [&](const DefElem& option) {
    const auto set = [&](auto& field, auto value) {
      if (field) {
        throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options")
            .at(option.location);
      }
      field.emplace(std::move(value));
    };
    const std::string_view name = option.defname;
    if (name == "as") {
      set(result.type, convert_type(as<TypeName>(option.arg)));
    } else if (name == "increment") {
      set(result.increment, option_integer(option).value());
    } else if (name == "minvalue") {
      set(result.min_value, option_integer(option));
    } else if (name == "maxvalue") {
      set(result.max_value, option_integer(option));
    } else if (name == "start") {
      set(result.start, option_integer(option).value());
    } else if (name == "restart") {
      set(result.restart, option_integer(option));
    } else if (name == "cache") {
      set(result.cache, option_integer(option).value());
    } else if (name == "cycle") {
      set(result.cycle, as<Boolean>(option.arg).boolval);
    } else if (name == "owned_by") {
      set(result.owned_by, owner_column(option));
    } else if (name == "sequence_name") {
      set(result.name, convert_name(&as<List>(option.arg), option.location));
    } else if (name != "generated") {  // Which SET GENERATED puts among them.
      throw unsupported(fmt::format("sequence option \"{}\"", name)).at(option.location);
    }
  });
  return result;
}

ast::QualifiedName convert_new_relation(const RangeVar& relation) {
  ast::QualifiedName name = convert_name(relation);
  if (relation.relpersistence == 't' && name.schema.empty()) {
    name.schema = "pg_temp";
  } else if (relation.relpersistence == 't' && !name.schema.starts_with("pg_temp")) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "cannot create temporary relation in non-temporary schema")
        .at(relation.location);
  }
  return name;
}

void check_placement(const char* access_method, const char* tablespace) {
  refuse_if(access_method && std::string_view(access_method) != "heap", "a table access method");
  refuse_if(tablespace && std::string_view(tablespace) != "pg_default", "TABLESPACE");
}

std::optional<ast::Ddl> convert_ddl(const Node& node) {
  for (const auto convert :
       {convert_publication, convert_enum, convert_routine, convert_extension, convert_policy}) {
    if (std::optional<ast::Ddl> converted = convert(node)) {
      return converted;
    }
  }
  switch (node.type) {
    case T_CreateStmt:
      return convert_create_table(as<CreateStmt>(&node));
    case T_CreateTableAsStmt:
      return convert_table_as(as<CreateTableAsStmt>(&node));
    case T_SelectStmt: {
      const auto& select = as<SelectStmt>(&node);
      ast::CreateTableAs table =
          convert_into(*select.intoClause, convert_select_ignoring_into(select, {}), false);
      table.is_select_into = true;
      return table;
    }
    case T_RefreshMatViewStmt: {
      const auto& refresh = as<RefreshMatViewStmt>(&node);
      return ast::Refresh{convert_name(*refresh.relation), refresh.concurrent, !refresh.skipData};
    }
    case T_IndexStmt:
      return convert_index(as<IndexStmt>(&node));
    case T_CreateSeqStmt: {
      const auto& create = as<CreateSeqStmt>(&node);
      return ast::CreateSequence{convert_new_relation(*create.sequence), create.if_not_exists,
                                 convert_sequence_options(create.options)};
    }
    case T_AlterSeqStmt: {
      const auto& alter = as<AlterSeqStmt>(&node);
      return ast::AlterSequence{convert_name(*alter.sequence), alter.missing_ok,
                                convert_sequence_options(alter.options)};
    }
    case T_CreateSchemaStmt:
      return convert_schema(as<CreateSchemaStmt>(&node));
    case T_ViewStmt:
      return convert_view(as<ViewStmt>(&node));
    case T_AlterTableStmt:
      if (const ObjectType type = as<AlterTableStmt>(&node).objtype;
          !convert_object_kind(type) && type != OBJECT_TYPE) {
        return std::nullopt;
      }
      return convert_alter_table(as<AlterTableStmt>(&node));
    case T_AlterOwnerStmt:
      return convert_owner(as<AlterOwnerStmt>(&node));
    case T_RenameStmt:
      return convert_rename(as<RenameStmt>(&node));
    case T_AlterObjectSchemaStmt:
      return convert_set_schema(as<AlterObjectSchemaStmt>(&node));
    case T_CommentStmt:
      return convert_comment(as<CommentStmt>(&node));
    case T_DropStmt:
      return convert_drop(as<DropStmt>(&node));
    case T_CompositeTypeStmt:
      return convert_composite(as<CompositeTypeStmt>(&node));
    case T_ReindexStmt: {
      const auto& reindex = as<ReindexStmt>(&node);
      refuse_if(reindex.relation == nullptr, "REINDEX of a schema or database");
      for (const ast::Option& option : convert_options(reindex.params)) {
        refuse_if(option.name == "tablespace", "TABLESPACE");
      }
      return ast::Reindex{
          reindex.kind == REINDEX_OBJECT_INDEX ? ast::ObjectKind::kIndex : ast::ObjectKind::kTable,
          convert_name(*reindex.relation)};
    }
    case T_TruncateStmt:
      return convert_truncate(as<TruncateStmt>(&node));
    default:
      return std::nullopt;
  }
}

}  // namespace baton::sql::raw_tree
