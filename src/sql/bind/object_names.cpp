// The names of types and relations, where they are not part of a query's own syntax.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "base/error.h"
#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "types/io.h"

namespace baton::sql {
namespace {

// Types that PostgreSQL has, so that the error can say "not supported" instead of "not known".
constexpr auto kMissingTypes = std::to_array<std::string_view>({"timetz",
                                                                "anyrange",
                                                                "anymultirange",
                                                                "anycompatiblerange",
                                                                "anycompatiblemultirange",
                                                                "sql_identifier",
                                                                "character_data",
                                                                "cardinal_number",
                                                                "yes_or_no",
                                                                "time_stamp",
                                                                "money",
                                                                "macaddr",
                                                                "macaddr8",
                                                                "xml",
                                                                "point",
                                                                "line",
                                                                "lseg",
                                                                "box",
                                                                "path",
                                                                "polygon",
                                                                "circle",
                                                                "tsvector",
                                                                "tsquery",
                                                                "jsonpath",
                                                                "cid",
                                                                "regconfig",
                                                                "regcollation",
                                                                "regdictionary",
                                                                "int4multirange",
                                                                "int8multirange",
                                                                "nummultirange",
                                                                "tsmultirange",
                                                                "tstzmultirange",
                                                                "datemultirange"});

SqlError invalid_name() { return {sqlstate::kInvalidName, "invalid name syntax"}; }

void skip_spaces(std::string_view& text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) {
    text.remove_prefix(1);
  }
}

std::string take_identifier(std::string_view& text) {
  std::string name;
  if (!text.starts_with('"')) {
    for (; !text.empty() && text.front() != '.' && !absl::ascii_isspace(text.front());
         text.remove_prefix(1)) {
      name += absl::ascii_tolower(text.front());
    }
    return name;
  }
  // A doubled quote reads as two quoted pieces with a quote between them.
  for (bool first = true; text.starts_with('"'); first = false) {
    const std::size_t end = text.find('"', 1);
    if (end == std::string_view::npos) {
      throw invalid_name();
    }
    name.append(first ? "" : "\"").append(text.substr(1, end - 1));
    text.remove_prefix(end + 1);
  }
  return name;
}

std::vector<std::string> split_name(std::string_view text) {
  std::vector<std::string> parts;
  for (;;) {
    skip_spaces(text);
    parts.push_back(take_identifier(text));
    skip_spaces(text);
    if (parts.back().empty() || (!text.empty() && text.front() != '.')) {
      throw invalid_name();
    }
    if (text.empty()) {
      return parts;
    }
    text.remove_prefix(1);
  }
}

}  // namespace

types::Type resolve_type(const ast::TypeName& name) {
  const auto& [schema, base, offset, only, overload] = name.name;
  const types::TypeInfo* info =
      schema.empty() || schema == "pg_catalog" ? types::find_type(base) : nullptr;
  if (info == nullptr && std::ranges::count(kMissingTypes, base) == 0) {
    throw SqlError(sqlstate::kUndefinedObject, "type \"{}{}{}{}\" does not exist", schema,
                   schema.empty() ? "" : ".", base, name.is_array ? "[]" : "")
        .at(offset);
  }
  if (info == nullptr || types::is_polymorphic(info->id) || info->id == types::TypeId::kAny) {
    throw unsupported(fmt::format("type {}", base)).at(offset);
  }
  const types::Type type = types::with_modifiers(info->id, name.modifiers);
  return name.is_array ? types::Type(types::array_of(type.id), type.typmod) : type;
}

types::Type resolve_type(const ast::TypeName& name, const catalog::Catalog& catalog,
                         catalog::SearchPath search_path) {
  const bool built_in = name.name.schema.empty() && types::find_type(name.name.name) != nullptr;
  const types::TypeId user =
      built_in ? types::TypeId::kInvalid : find_enum_type(name.name, catalog, search_path);
  return user == types::TypeId::kInvalid
             ? resolve_type(name)
             : resolve_domain(types::with_modifiers(name.is_array ? types::array_of(user) : user,
                                                    name.modifiers)
                                  .id,
                              catalog);
}

std::string without_database(std::string_view text, std::string_view database) {
  const std::vector<std::string> parts = split_name(text);
  return parts.size() == 3 && parts[0] == database
             ? types::quote_identifier(parts[1]) + "." + types::quote_identifier(parts[2])
             : std::string(text);
}

std::string without_database(std::string_view text, types::Host* host) {
  if (host == nullptr || is_oid_text(text) || split_name(text).size() != 3) {
    return std::string(text);
  }
  host->object_oid(types::TypeId::kRegClass, text);  // It refuses another database's name.
  return without_database(text, split_name(text).front());
}

bool is_oid_text(std::string_view text) {
  catalog::Oid oid = catalog::kNoOid;
  const char* const end = text.data() + text.size();
  const auto number = std::from_chars(text.data(), end, oid);
  return text == "-" || (number.ec == std::errc() && number.ptr == end);
}

catalog::Oid resolve_regclass(std::string_view text, const catalog::Catalog& catalog,
                              catalog::SearchPath search_path) {
  if (is_oid_text(text)) {
    catalog::Oid oid = catalog::kNoOid;
    std::from_chars(text.data(), text.data() + text.size(), oid);
    return oid;
  }
  const std::vector<std::string> parts = split_name(text);
  if (parts.size() > 2) {
    throw unsupported("a name that includes the database");
  }
  const std::string schema = parts.size() == 2 ? parts.front() : "";
  if (const catalog::Relation found = catalog.find_relation(schema, parts.back(), search_path)) {
    return found.oid();
  }
  if (!schema.empty() && catalog.find_schema(schema) == nullptr) {
    throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
  }
  throw SqlError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist", schema,
                 schema.empty() ? "" : ".", parts.back());
}

std::string regclass_name(catalog::Relation relation, const catalog::Catalog& catalog,
                          catalog::SearchPath search_path) {
  const bool is_hidden = relation.name().starts_with(catalog::kHiddenNamePrefix);
  std::string name = types::quote_identifier(relation.name().substr(is_hidden ? 1 : 0));
  if (const catalog::Relation found = catalog.find_relation("", relation.name(), search_path);
      found && found.oid() == relation.oid()) {
    return name;
  }
  return fmt::format("{}.{}", types::quote_identifier(catalog.schema_name(relation.table->schema)),
                     name);
}

}  // namespace baton::sql
