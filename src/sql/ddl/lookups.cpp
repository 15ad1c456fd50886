// Finding the relations, columns and indexes that a statement names, and its errors if it cannot.
#include <algorithm>

#include "sql/ddl/edit.h"

namespace baton::sql::ddl {
namespace {

ast::ObjectKind kind_of(const Locked& locked) {
  if (locked.index != catalog::kNoOid) {
    return ast::ObjectKind::kIndex;
  }
  switch (locked.table.kind) {
    case TableKind::kView:
      return ast::ObjectKind::kView;
    case TableKind::kSequence:
      return ast::ObjectKind::kSequence;
    case TableKind::kComposite:
    case TableKind::kDomain:
      return ast::ObjectKind::kType;
    default:
      return locked.table.is_materialized() ? ast::ObjectKind::kMaterializedView
                                            : ast::ObjectKind::kTable;
  }
}

}  // namespace

std::vector<Oid> relations_where(const catalog::Catalog& catalog,
                                 absl::FunctionRef<bool(const Table&)> condition) {
  std::vector<Oid> found;
  for (const catalog::TablePtr& table : catalog.tables()) {
    if (condition(*table)) {
      found.push_back(table->oid);
    }
  }
  return found;
}

std::vector<Oid> tables_in(const catalog::Catalog& catalog, Oid schema) {
  std::vector<Oid> found;
  for (const catalog::Relation& relation : catalog.relations_in(schema)) {
    if (relation.index == nullptr) {
      found.push_back(relation.oid());
    }
  }
  std::ranges::sort(found);
  return found;
}

std::string display_name(const ast::QualifiedName& name) {
  return name.schema.empty() ? name.name : name.schema + "." + name.name;
}

std::string_view kind_name(ast::ObjectKind kind) {
  switch (kind) {
    case ast::ObjectKind::kIndex:
      return "index";
    case ast::ObjectKind::kSequence:
      return "sequence";
    case ast::ObjectKind::kView:
      return "view";
    case ast::ObjectKind::kMaterializedView:
      return "materialized view";
    case ast::ObjectKind::kType:
      return "type";
    case ast::ObjectKind::kSchema:
      return "schema";
    default:
      return "table";
  }
}

void require_kind(const Locked& locked, ast::ObjectKind kind) {
  if (kind_of(locked) != kind) {
    const Index* index = locked.table.find_index(locked.index);
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not {} {}",
                   index != nullptr ? index->name : locked.table.name,
                   kind == ast::ObjectKind::kIndex ? "an" : "a", kind_name(kind));
  }
}

SqlError no_such_column(const Table& table, std::string_view name) {
  return {sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", name,
          table.name};
}

SqlError duplicate_column(const Table& table, std::string_view name) {
  return {sqlstate::kDuplicateColumn, R"(column "{}" of relation "{}" already exists)", name,
          table.name};
}

SqlError no_such_schema(std::string_view name) {
  return {sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name};
}

SqlError duplicate_schema(std::string_view name) {
  return {sqlstate::kDuplicateSchema, "schema \"{}\" already exists", name};
}

ColumnPosition require_column(const Table& table, std::string_view name) {
  const std::optional<ColumnPosition> position = table.find_column(name);
  if (!position) {
    throw no_such_column(table, name);
  }
  return *position;
}

Index& index_of(Table& table, Oid index) {
  return *std::ranges::find(table.indexes, index, &Index::oid);
}

}  // namespace baton::sql::ddl
