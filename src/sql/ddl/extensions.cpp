#include "sql/ddl/extensions.h"

#include <algorithm>

#include "catalog/extensions.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/dropper.h"
#include "sql/ddl/routines.h"
#include "sql/parse/parse.h"

namespace baton::sql::ddl {
namespace {

catalog::Schema lock_home(Edit& edit, const std::string& name) {
  std::optional<catalog::Schema> schema = edit.lock_schema(name);
  return schema ? *std::move(schema) : throw Outdated(name);
}

void create_extension(Edit& edit, const std::string& name, const std::string& schema_name) {
  const auto known =
      std::ranges::find(catalog::known_extensions(), name, &catalog::KnownExtension::name);
  if (known == catalog::known_extensions().end()) {
    throw SqlError(sqlstate::kFeatureNotSupported, "extension \"{}\" is not available", name);
  }
  const Oid home = edit.schema_for({schema_name, name});
  catalog::Schema schema = lock_home(edit, std::string(edit.catalog()->schema_name(home)));
  schema.extensions.push_back({edit.new_oid(), name});
  edit.save(schema);
  for (const ast::Statement& statement : parse(std::string(known->functions))) {
    auto function = std::get<ast::CreateRoutine>(*statement.as<ast::Ddl>());
    function.name = {schema.name, function.name.name};
    create_routine(edit, function, schema.extensions.back().oid);
  }
}

void change_extension(Edit& edit, catalog::Schema schema, const std::string& name,
                      const ast::Extension& statement) {
  const auto extension = std::ranges::find(schema.extensions, name, &catalog::Extension::name);
  if (extension == schema.extensions.end()) {
    throw Outdated(name);
  }
  if (statement.verb == ast::Extension::Verb::kComment) {
    extension->comment = statement.text;
  } else {
    Dropper dropper(edit, statement.cascade);
    dropper.drop_indexes_needing(name);
    for (const CatalogPtr newest = edit.catalog();
         const catalog::Routine& routine : newest->routines()) {
      if (routine.extension == extension->oid) {
        dropper.drop_routine(routine.oid);
      }
    }
    schema.extensions.erase(extension);
  }
  edit.save(schema);
}

}  // namespace

void change_extensions(Edit& edit, const ast::Extension& statement) {
  using Verb = ast::Extension::Verb;
  for (const std::string& name : statement.names) {
    edit.lock_name(catalog::kSystemSchema, "extension " + name);
    const CatalogPtr newest = edit.catalog();
    const catalog::Schema* home = catalog::schema_with_extension(*newest, name);
    if (statement.verb == Verb::kCreate && home == nullptr) {
      create_extension(edit, name, statement.text);
    } else if (statement.verb == Verb::kCreate) {
      edit.skip_or_throw(statement.may_skip,
                         {sqlstate::kDuplicateObject, "extension \"{}\" already exists", name});
    } else if (home == nullptr) {
      edit.skip_or_throw(statement.may_skip,
                         {sqlstate::kUndefinedObject, "extension \"{}\" does not exist", name});
    } else if (name != catalog::kBuiltInExtension) {
      change_extension(edit, lock_home(edit, home->name), name, statement);
    } else if (statement.verb == Verb::kDrop) {
      throw unsupported("dropping PL/pgSQL");
    }
  }
}

}  // namespace baton::sql::ddl
