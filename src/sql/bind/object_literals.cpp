#include "sql/bind/object_literals.h"

#include "sql/bind/bind.h"
#include "sql/bind/routine_names.h"
#include "types/io.h"
#include "types/search_path.h"

namespace baton::sql {
namespace {

using types::TypeId;

bool names_routine(TypeId kind) {
  return kind == TypeId::kRegProc || kind == TypeId::kRegProcedure;
}

class CatalogNames final : public types::Host {
 public:
  CatalogNames(const catalog::Catalog& catalog, catalog::SearchPath path)
      : catalog_(catalog), path_(path) {}

  std::optional<std::string> object_name(TypeId kind, types::Oid oid) override {
    if (const catalog::Routine* routine =
            names_routine(kind) ? catalog_.find_routine(oid) : nullptr) {
      const bool is_exact =
          kind == TypeId::kRegProcedure || catalog_.routines_named(routine->name).size() > 1;
      return (is_exact ? routine_signature : routine_name)(*routine, catalog_, path_);
    }
    return name_of_object(kind, oid, catalog_, path_);
  }

  types::Oid object_oid(TypeId kind, std::string_view text) override {
    if (kind == TypeId::kRegClass) {
      const std::string usual_path[] = {"public"};
      return resolve_regclass(text, catalog_, usual_path);
    }
    if (names_routine(kind)) {
      throw unsupported("naming a routine here");
    }
    const auto names = types::split_search_path(text).value_or(std::vector<std::string>());
    const std::string name = names.size() == 1 ? names[0] : std::string(text);
    if (kind == TypeId::kRegRole) {
      return catalog_.rights().get(name).role().oid;
    }
    if (const catalog::Schema* schema = catalog_.find_schema(name)) {
      return schema->oid;
    }
    throw SqlError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
  }

 private:
  const catalog::Catalog& catalog_;
  const catalog::SearchPath path_;
};

}  // namespace

bool is_object_literal(TypeId type) {
  const TypeId scalar = types::is_array(type) ? types::element_of(type) : type;
  return scalar == TypeId::kRegNamespace || scalar == TypeId::kRegRole || names_routine(scalar) ||
         (scalar == TypeId::kRegClass && scalar != type);
}

types::Value read_object_literal(std::string_view text, types::Type type,
                                 const catalog::Catalog& catalog, Arena& arena) {
  CatalogNames names(catalog, {});
  types::Context context{.arena = &arena, .host = &names};
  return types::from_text(text, type, context);
}

std::string stored_object_literal(types::Value value, TypeId type,
                                  const catalog::Catalog& catalog) {
  CatalogNames names(catalog, {});
  const bool by_name = names_routine(types::is_array(type) ? types::element_of(type) : type);
  return types::to_text(value, type == TypeId::kRegProc ? TypeId::kRegProcedure : type,
                        types::Context{.host = by_name ? &names : nullptr});
}

std::optional<std::string> show_object_literal(const ast::Cast& cast,
                                               const catalog::Catalog& catalog,
                                               catalog::SearchPath search_path) {
  const auto* literal = cast.argument->as<ast::Literal>();
  const std::string& name = cast.type.name.name;
  const auto type = name.starts_with("reg")
                        ? types::parse_type_name(cast.type.is_array ? name + "[]" : name)
                        : std::nullopt;
  if (literal == nullptr || literal->kind != ast::Literal::Kind::kString || !type ||
      !is_object_literal(type->id)) {
    return std::nullopt;
  }
  CatalogNames names(catalog, search_path);
  if (type->id == TypeId::kRegProc) {  // PostgreSQL takes no parameters in one.
    for (const catalog::Routine& routine : catalog.routines()) {
      if (routine_signature(routine, catalog, {}) == literal->text) {
        return names.object_name(type->id, routine.oid);
      }
    }
  }
  if (literal->text.find_first_not_of("0123456789{},-NUL") != std::string::npos) {
    return std::nullopt;
  }
  Arena arena;
  return types::to_text(read_object_literal(literal->text, *type, catalog, arena), type->id,
                        types::Context{.arena = &arena, .host = &names});
}

std::optional<std::string> name_of_object(TypeId kind, types::Oid oid,
                                          const catalog::Catalog& catalog,
                                          catalog::SearchPath search_path) {
  if (kind == TypeId::kRegClass) {
    if (const catalog::Relation relation = catalog.find_relation(oid)) {
      return regclass_name(relation, catalog, search_path);
    }
  } else if (kind == TypeId::kRegNamespace) {
    if (const catalog::Schema* schema = catalog.find_schema(oid)) {
      return types::quote_identifier(schema->name);
    }
  } else if (kind == TypeId::kRegRole) {
    if (const catalog::Authority* found = catalog.rights().find(oid)) {
      return types::quote_identifier(found->role().name);
    }
  }
  return std::nullopt;
}

}  // namespace baton::sql
