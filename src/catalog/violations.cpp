#include "catalog/violations.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <vector>

#include "catalog/named_objects.h"
#include "types/io.h"

namespace baton::catalog {
namespace {

constexpr std::size_t kShownBytes = 64;

std::string shorten(std::string text) {
  if (text.size() <= kShownBytes) {
    return text;
  }
  std::size_t length = kShownBytes;
  while ((text[length] & 0xC0) == 0x80) {
    --length;
  }
  text.resize(length);
  return text + "...";
}

std::string key_text(const std::vector<std::string>& names,
                     const std::vector<std::string>& values) {
  return fmt::format("Key ({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

std::string with_routine_names(std::string sql, const Catalog& catalog) {
  for (const Oid oid : objects_in(sql)) {
    if (const Routine* routine = catalog.find_routine(oid)) {
      absl::StrReplaceAll({{fmt::format("\"{}{}\"", kRoutineNamePrefix, oid),
                            types::quote_identifier(routine->name)}},
                          &sql);
    }
  }
  return sql;
}

}  // namespace

SqlError Violations::null_in(ColumnPosition column, Values row) const {
  const std::string& name = table_.columns[column].name;
  SqlError error(sqlstate::kNotNullViolation,
                 R"(null value in column "{}" of relation "{}" violates not-null constraint)", name,
                 table_.name);
  error.column = name;
  return blame(std::move(error), {}, describe_row(row));
}

SqlError Violations::failed_check(const Check& check, Values row) const {
  return blame(
      {sqlstate::kCheckViolation, R"(new row for relation "{}" violates check constraint "{}")",
       table_.name, check.name},
      check.name, describe_row(row));
}

SqlError Violations::duplicate(const Index& index, Values parts) const {
  return blame({sqlstate::kUniqueViolation, "duplicate key value violates unique constraint \"{}\"",
                index.name},
               index.name, describe_key(index, parts) + " already exists.");
}

SqlError Violations::excluded(const Index& index, Values parts, Values existing) const {
  return blame({sqlstate::kExclusionViolation,
                "conflicting key value violates exclusion constraint \"{}\"", index.name},
               index.name, describe_conflict(index, parts, "existing key", existing));
}

SqlError Violations::out_of_bounds(Values row) const {
  return blame({sqlstate::kCheckViolation,
                "new row for relation \"{}\" violates partition constraint", table_.name},
               {}, describe_row(row));
}

SqlError Violations::no_partition(Values key) const {
  return blame(
      {sqlstate::kCheckViolation, "no partition of relation \"{}\" found for row", table_.name}, {},
      describe_key(table_.partitioning->key, key) + " is in no partition's bounds.");
}

SqlError Violations::no_parent(const ForeignKey& key, Values values) const {
  return child_error(
      key, fmt::format("{} is not present in table \"{}\".",
                       describe_key(table_, key.columns, values), catalog_.table(key.parent).name));
}

SqlError Violations::partly_null(const ForeignKey& key) const {
  return child_error(key, "MATCH FULL does not allow mixing of null and nonnull key values.");
}

SqlError Violations::still_referenced(const ForeignKey& key, Values values) const {
  const Table& parent = catalog_.table(key.parent);
  return blame(
      {sqlstate::kForeignKeyViolation,
       R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
       parent.name, key.name, table_.name},
      key.name,
      fmt::format("{} is still referenced from table \"{}\".",
                  describe_key(parent, key.parent_columns, values), table_.name));
}

SqlError Violations::existing_null(ColumnPosition column) const {
  const std::string& name = table_.columns[column].name;
  SqlError error(sqlstate::kNotNullViolation,
                 R"(column "{}" of relation "{}" contains null values)", name, table_.name);
  error.column = name;
  return blame(std::move(error), {}, {});
}

SqlError Violations::existing_failed_check(const Check& check) const {
  return blame({sqlstate::kCheckViolation,
                R"(check constraint "{}" of relation "{}" is violated by some row)", check.name,
                table_.name},
               check.name, {});
}

SqlError Violations::existing_duplicate(const Index& index, Values parts) const {
  return blame({sqlstate::kUniqueViolation, "could not create unique index \"{}\"", index.name},
               index.name, describe_key(index, parts) + " is duplicated.");
}

SqlError Violations::existing_excluded(const Index& index, Values parts, Values others) const {
  return blame(
      {sqlstate::kExclusionViolation, "could not create exclusion constraint \"{}\"", index.name},
      index.name, describe_conflict(index, parts, "key", others));
}

SqlError Violations::blame(SqlError error, const std::string& constraint,
                           std::string detail) const {
  error.schema = catalog_.schema_name(table_.schema);
  error.table = table_.name;
  error.constraint = constraint;
  error.detail = std::move(detail);
  return error;
}

SqlError Violations::child_error(const ForeignKey& key, std::string detail) const {
  return blame({sqlstate::kForeignKeyViolation,
                R"(insert or update on table "{}" violates foreign key constraint "{}")",
                table_.name, key.name},
               key.name, std::move(detail));
}

std::string Violations::print(types::Value value, types::Type type) const {
  return value.is_null() ? "null" : types::to_text(value, type.id, printing_);
}

std::string Violations::describe_conflict(const Index& index, Values parts,
                                          std::string_view other_noun, Values others) const {
  if (parts.empty() || others.empty()) {
    return "Key conflicts with existing key.";
  }
  const std::string other = describe_key(index, others);
  return fmt::format("{} conflicts with {} {}.", describe_key(index, parts), other_noun,
                     other.substr(other.find('(')));
}

std::string Violations::describe_row(Values row) const {
  std::vector<std::string> values;
  for (const ColumnPosition position : table_.live_columns()) {
    values.push_back(shorten(print(row[position], table_.columns[position].type)));
  }
  return fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

std::string Violations::describe_key(const Index& index, Values parts) const {
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const IndexPart& part : index.parts) {
    values.push_back(print(parts[names.size()], part.type));
    names.push_back(part.column ? table_.columns[*part.column].name
                                : with_routine_names(part.expression_sql, catalog_));
  }
  return key_text(names, values);
}

std::string Violations::describe_key(const Table& table, std::span<const ColumnPosition> columns,
                                     Values values) const {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const ColumnPosition position : columns) {
    texts.push_back(print(values[names.size()], table.columns[position].type));
    names.push_back(table.columns[position].name);
  }
  return key_text(names, texts);
}

}  // namespace baton::catalog
