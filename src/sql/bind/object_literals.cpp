#include "sql/bind/object_literals.h"

#include <algorithm>
#include <set>

#include "catalog/misfit_index.h"
#include "sql/bind/bind.h"
#include "sql/bind/enum_names.h"
#include "sql/bind/routine_names.h"
#include "types/io.h"
#include "types/range.h"
#include "types/search_path.h"

namespace baton::sql {
namespace {

using types::TypeId;

bool names_routine(TypeId kind) {
  return kind == TypeId::kRegProc || kind == TypeId::kRegProcedure;
}

// With their schemas where the path needs them. A regproc has its parameters if it is overloaded.
enum class Naming { kByOid, kByName };

class CatalogNames final : public types::EnumHost {
 public:
  CatalogNames(const catalog::Catalog& catalog, catalog::SearchPath path, Naming naming)
      : catalog_(catalog), path_(path), naming_(naming) {}

  std::optional<types::RowShape> find_row_shape(TypeId id) override {
    const catalog::Table* table = relation_of_type(id, catalog_);
    return table != nullptr ? std::optional(row_shape_of(*table)) : std::nullopt;
  }

  const types::EnumType* find_enum(TypeId id, types::EnumUse /*use*/) override {
    return catalog_.find_enum(raw(id));
  }

  std::optional<std::string> object_name(TypeId kind, types::Oid oid) override {
    if (naming_ == Naming::kByOid) {
      return std::nullopt;
    }
    if (const catalog::Routine* routine =
            names_routine(kind) ? catalog_.find_routine(oid) : nullptr) {
      const bool is_exact =
          kind == TypeId::kRegProcedure ||
          find_routines({catalog_.schema_name(routine->schema), routine->name}, catalog_, {})
                  .size() > 1;
      return (is_exact ? routine_signature : routine_name)(*routine, catalog_, path_);
    }
    if (const TypeId type{oid};
        kind == TypeId::kRegType && (relation_of_type(type, catalog_) != nullptr ||
                                     catalog_.find_enum(raw(types::enum_of(type))) != nullptr)) {
      return type_display_name(type, catalog_, path_);
    }
    return name_of_object(kind, oid, catalog_, path_);
  }

  types::Oid object_oid(TypeId kind, std::string_view text) override {
    if (kind == TypeId::kRegClass) {
      const std::string usual_path[] = {"public"};
      return resolve_regclass(text, catalog_, usual_path);
    }
    if (kind != TypeId::kRegRole && kind != TypeId::kRegNamespace) {
      throw unsupported("this name without a session");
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
  const Naming naming_;
};

TypeId scalar_of(TypeId type) { return types::is_array(type) ? types::element_of(type) : type; }

std::string print_objects(types::Value value, TypeId type, CatalogNames names) {
  Arena arena;
  return types::to_text(value, type, types::Context{.arena = &arena, .host = &names});
}

}  // namespace

bool is_object_name(TypeId type) { return types::is_object_id(type) && type != TypeId::kOid; }

bool is_object_literal(TypeId type) {
  return is_object_name(scalar_of(type)) && type != TypeId::kRegClass;
}

bool has_part(TypeId type, const catalog::Catalog& catalog, bool (*is_such)(TypeId)) {
  std::set<TypeId> seen;
  for (std::vector<TypeId> left{type}; !left.empty();) {
    const TypeId part = scalar_of(left.back());
    left.pop_back();
    if (is_such(types::is_range(part) ? types::bound_type_of(part) : part)) {
      return true;
    }
    if (const catalog::Table* table = relation_of_type(part, catalog);
        table != nullptr && seen.insert(part).second) {
      for (const catalog::ColumnPosition position : table->live_columns()) {
        left.push_back(table->columns[position].type.id);
      }
    }
  }
  return false;
}

std::optional<types::Value> read_object_literal(std::string_view text, types::Type type,
                                                const catalog::Catalog& catalog, Arena& arena) try {
  CatalogNames names(catalog, {}, Naming::kByOid);
  types::Context context{.arena = &arena, .host = &names};
  return types::from_text(text, type, context);
} catch (const SqlError& error) {
  if (!catalog::is_about_data(error)) {
    throw;
  }
  return std::nullopt;
}

std::string stored_object_literal(types::Value value, TypeId type,
                                  const catalog::Catalog& catalog) {
  return print_objects(value, type, {catalog, {}, Naming::kByOid});
}

std::optional<std::string> show_object_literal(const ast::Cast& cast,
                                               const catalog::Catalog& catalog,
                                               catalog::SearchPath search_path) {
  const auto* literal = cast.argument->as<ast::Literal>();
  if (literal == nullptr || literal->kind != ast::Literal::Kind::kString) {
    return std::nullopt;
  }
  const types::TypeInfo* built_in = types::find_type(cast.type.name.name);
  const TypeId scalar =
      built_in != nullptr ? built_in->id : find_enum_type(cast.type.name, catalog, {});
  if (scalar == TypeId::kInvalid || resolve_domain(scalar, catalog).has_domain() ||
      !has_part(scalar, catalog, is_object_name)) {
    return std::nullopt;
  }
  const TypeId type = cast.type.is_array ? types::array_of(scalar) : scalar;
  CatalogNames names(catalog, search_path, Naming::kByName);
  Arena arena;
  const auto value = read_object_literal(literal->text, type, catalog, arena);
  // A row that an earlier release stored as it was written may have a time that each session reads.
  if (value &&
      (!types::holds_rows(type) || stored_object_literal(*value, type, catalog) == literal->text)) {
    return print_objects(*value, type, names);
  }
  if (type == TypeId::kRegProc) {  // PostgreSQL takes no parameters in one.
    for (const catalog::Routine& routine : catalog.routines()) {
      if (routine_signature(routine, catalog, {}) == literal->text) {
        return names.object_name(type, routine.oid);
      }
    }
  }
  return std::nullopt;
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
