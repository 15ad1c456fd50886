#include "sql/bind/enum_names.h"

#include <absl/strings/str_replace.h>

#include "base/ids.h"
#include "sql/bind/bind.h"
#include "sql/bind/object_literals.h"
#include "types/io.h"
#include "types/scan.h"

namespace baton::sql {
namespace {

using catalog::Catalog;
using catalog::Oid;
using types::kEnumNamePrefix;
using types::TypeId;

// Zero unless the name is one that stored text has.
Oid stored_oid(std::string_view name) {
  Oid oid = catalog::kNoOid;
  if (name.starts_with(kEnumNamePrefix)) {
    name.remove_prefix(kEnumNamePrefix.size());
    types::parse_whole(types::take_digits(name), &oid);
  }
  return oid;
}

types::OneEnum with_labels(TypeId type, const Catalog& catalog, bool as_oids) {
  const types::EnumType* stored = catalog.find_enum(raw(types::enum_of(type)));
  if (stored == nullptr) {
    throw SqlError(sqlstate::kUndefinedObject, "type with OID {} does not exist", raw(type));
  }
  types::EnumType found = *stored;
  for (types::EnumLabel& label : found.labels) {
    label.text = as_oids ? std::to_string(label.oid) : label.text;
  }
  return types::OneEnum(std::move(found));
}

types::Value read_with(types::OneEnum labels, std::string_view text, TypeId type, Arena& arena) {
  types::Context context{.arena = &arena, .host = &labels};
  return types::from_text(text, type, context);
}

std::string print_with(types::OneEnum labels, types::Value value, TypeId type) {
  return types::to_text(value, type, {.host = &labels});
}

}  // namespace

TypeId find_enum_type(const ast::QualifiedName& name, const Catalog& catalog,
                      catalog::SearchPath search_path) {
  if (const types::EnumType* stored = catalog.find_enum(stored_oid(name.name))) {
    return stored->id();
  }
  if (const types::EnumType* named = catalog.find_enum(name.schema, name.name, search_path)) {
    return named->id();
  }
  const types::EnumType* element =
      name.name.starts_with('_') ? catalog.find_enum(name.schema, name.name.substr(1), search_path)
                                 : nullptr;
  return element != nullptr ? types::array_of(element->id()) : TypeId::kInvalid;
}

std::string type_display_name(types::Type type, const Catalog& catalog,
                              catalog::SearchPath search_path) {
  const types::EnumType* found = catalog.find_enum(raw(types::enum_of(type.id)));
  if (found == nullptr) {
    return types::format_type(type);
  }
  const bool visible = types::find_type(found->name) == nullptr &&
                       catalog.find_enum("", found->name, search_path) == found;
  return fmt::format(
      "{}{}{}", visible ? "" : types::quote_identifier(catalog.schema_name(found->schema)) + ".",
      types::quote_identifier(found->name), type.id == found->id() ? "" : "[]");
}

void name_enums(SqlError& error, const Catalog& catalog, catalog::SearchPath search_path) {
  for (std::string* text : {&error.message, &error.detail, &error.hint}) {
    for (const Oid oid : enums_in(*text)) {
      absl::StrReplaceAll(
          {{types::format_type(TypeId{oid}), type_display_name(TypeId{oid}, catalog, search_path)}},
          text);
    }
  }
}

types::Value read_enum_literal(std::string_view text, TypeId type, const Catalog& catalog,
                               Arena& arena) {
  return read_with(with_labels(type, catalog, false), text, type, arena);
}

std::string stored_enum_literal(types::Value value, TypeId type, const Catalog& catalog) {
  return fmt::format(
      "{}::\"{}{}#\"{}",
      types::quote_literal(print_with(with_labels(type, catalog, true), value, type)),
      kEnumNamePrefix, raw(types::enum_of(type)), types::is_array(type) ? "[]" : "");
}

std::optional<std::string> labels_of_stored_literal(const ast::Cast& cast, const Catalog& catalog) {
  const std::string& name = cast.type.name.name;
  const auto* literal = cast.argument->as<ast::Literal>();
  if (literal == nullptr || !name.ends_with('#') || !catalog.find_enum(stored_oid(name))) {
    return std::nullopt;
  }
  Arena arena;
  const TypeId type = resolve_type(cast.type, catalog, {}).id;
  return print_with(with_labels(type, catalog, false),
                    read_with(with_labels(type, catalog, true), literal->text, type, arena), type);
}

EnumNames enum_names(const Catalog& catalog, catalog::SearchPath search_path) {
  return {[&catalog, search_path](const std::string& name) -> std::optional<std::string> {
            const types::EnumType* type = catalog.find_enum(stored_oid(name));
            return type ? std::optional(type_display_name(type->id(), catalog, search_path))
                        : std::nullopt;
          },
          [&catalog, search_path](const ast::Cast& cast) {
            const auto labels = labels_of_stored_literal(cast, catalog);
            return labels ? labels : show_object_literal(cast, catalog, search_path);
          }};
}

std::vector<Oid> enums_in(std::string_view sql) {
  std::vector<Oid> oids;
  bool in_string = false;
  bool in_name = false;
  for (std::size_t at = 0; at < sql.size(); ++at) {
    in_string ^= sql[at] == '\'' && !in_name;
    in_name ^= sql[at] == '"' && !in_string;
    if (in_name && sql[at] == '"' && types::is_enum(TypeId{stored_oid(sql.substr(at + 1))})) {
      oids.push_back(stored_oid(sql.substr(at + 1)));
    }
  }
  return oids;
}

}  // namespace baton::sql
