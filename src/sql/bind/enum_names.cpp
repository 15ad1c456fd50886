#include "sql/bind/enum_names.h"

#include <absl/strings/str_replace.h>

#include "base/ids.h"
#include "catalog/named_objects.h"
#include "sql/bind/bind.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/overloaded_calls.h"
#include "sql/bind/routine_names.h"
#include "types/io.h"

namespace baton::sql {
namespace {

using catalog::Catalog;
using catalog::Oid;
using types::kEnumNamePrefix;
using types::TypeId;

Oid stored_enum_oid(std::string_view name) { return catalog::stored_oid(name, kEnumNamePrefix); }

// Built-in types, sequences and indexes give none.
const catalog::Table* find_row_type(const ast::QualifiedName& name, const Catalog& catalog,
                                    catalog::SearchPath search_path) {
  const catalog::Table* stored =
      catalog.find_table(catalog::stored_oid(name.name, types::kRowNamePrefix));
  const catalog::Relation found = stored != nullptr
                                      ? catalog::Relation{stored}
                                      : catalog.find_relation(name.schema, name.name, search_path);
  return found && found.index == nullptr && found.table->kind != catalog::TableKind::kSequence
             ? found.table
             : nullptr;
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
  if (const types::EnumType* stored = catalog.find_enum(stored_enum_oid(name.name))) {
    return stored->id();
  }
  if (const types::EnumType* named = catalog.find_enum(name.schema, name.name, search_path)) {
    return named->id();
  }
  if (const catalog::Table* table = find_row_type(name, catalog, search_path)) {
    return types::row_type_of(table->oid);
  }
  const types::EnumType* element =
      name.name.starts_with('_') ? catalog.find_enum(name.schema, name.name.substr(1), search_path)
                                 : nullptr;
  return element != nullptr ? types::array_of(element->id()) : TypeId::kInvalid;
}

std::string type_display_name(types::Type type, const Catalog& catalog,
                              catalog::SearchPath search_path) {
  type = type.declared();
  if (const catalog::Table* table = relation_of_type(type.id, catalog)) {
    return (types::find_type(table->name) == nullptr ? regclass_name({table}, catalog, search_path)
                                                     : regclass_name({table}, catalog, {})) +
           (types::is_row_type(type.id) ? "" : "[]");
  }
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

std::string cast_name(types::Type type) {
  const TypeId element = types::is_array(type.id) ? types::element_of(type.id) : type.id;
  if (type.typmod >= 0 || (element != TypeId::kBpchar && element != TypeId::kBit)) {
    return types::format_type(type);
  }
  return fmt::format("{}{}", element == TypeId::kBit ? "\"bit\"" : "bpchar",
                     element == type.id ? "" : "[]");
}

std::string type_name_in_cast(types::Type type, const Catalog& catalog,
                              catalog::SearchPath search_path) {
  return types::object_of(type.declared().id) == catalog::kNoOid
             ? cast_name(type)
             : type_display_name(type, catalog, search_path);
}

void name_enums(SqlError& error, const Catalog& catalog, catalog::SearchPath search_path) {
  for (std::string* text : {&error.message, &error.detail, &error.hint}) {
    for (const Oid oid : catalog::objects_in(*text)) {
      const TypeId type =
          catalog.find_table(oid) != nullptr ? types::row_type_of(oid) : TypeId{oid};
      absl::StrReplaceAll(
          {{types::format_type(type), type_display_name(type, catalog, search_path)}}, text);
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
  if (literal == nullptr || !name.ends_with('#') || !catalog.find_enum(stored_enum_oid(name))) {
    return std::nullopt;
  }
  Arena arena;
  const TypeId type = resolve_type(cast.type, catalog, {}).id;
  return print_with(with_labels(type, catalog, false),
                    read_with(with_labels(type, catalog, true), literal->text, type, arena), type);
}

EnumNames enum_names(const Catalog& catalog, catalog::SearchPath search_path) {
  return {[&catalog, search_path](const std::string& name) -> std::optional<std::string> {
            const TypeId type = name.find('#') != std::string::npos
                                    ? find_enum_type({.name = name}, catalog, {})
                                    : TypeId::kInvalid;
            return type != TypeId::kInvalid
                       ? std::optional(type_display_name(type, catalog, search_path))
                       : std::nullopt;
          },
          [&catalog, search_path](const ast::Cast& cast) {
            const auto labels = labels_of_stored_literal(cast, catalog);
            return labels ? labels : show_object_literal(cast, catalog, search_path);
          },
          [&catalog, search_path](const std::string& name) -> std::optional<std::string> {
            if (const types::EnumType* type = catalog.find_enum(stored_enum_oid(name))) {
              return type_display_name(type->id(), catalog, search_path);
            }
            const catalog::Routine* routine =
                catalog.find_routine(catalog::stored_oid(name, catalog::kRoutineNamePrefix));
            return routine ? std::optional(routine_name(*routine, catalog, search_path))
                           : std::nullopt;
          },
          [&catalog, search_path](const ast::FunctionCall& call, std::size_t argument) {
            return deciding_type(call, argument, catalog, search_path);
          },
          [&catalog, search_path](const std::string& name) {
            return deciding_key(name, catalog, search_path);
          }};
}

}  // namespace baton::sql
