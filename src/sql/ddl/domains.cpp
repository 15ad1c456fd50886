#include "sql/ddl/domains.h"

#include <algorithm>
#include <set>

#include "catalog/domains.h"
#include "catalog/named_objects.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/constraints.h"
#include "sql/ddl/enums.h"
#include "sql/ddl/row_cursor.h"
#include "sql/ddl/table_data.h"
#include "sql/exec/row_expression.h"
#include "sql/parse/parse.h"
#include "types/record.h"

namespace baton::sql::ddl {
namespace {

// Locking each keeps it from gaining users meanwhile.
void lock_users(Edit& edit, Oid type, std::set<Oid>& locked) {
  const auto users = [&](const catalog::Catalog& catalog) {
    std::vector<Oid> tables;
    std::ranges::copy_if(catalog.users_of(type), std::back_inserter(tables),
                         [&](Oid oid) { return catalog.find_table(oid) != nullptr; });
    return tables;
  };
  for (const Oid oid : edit.lock_listed(users)) {
    if (locked.insert(oid).second && edit.catalog()->table(oid).is_type()) {
      lock_users(edit, oid, locked);
    }
  }
}

// The domain's owner chose the rule, so it runs with that role's rights, and not the table's
// owner's.
void validate_domain(Edit& edit, Oid domain, const Table& table, const std::set<Oid>& users) {
  const CatalogPtr newest = edit.catalog();
  for (const ColumnPosition position : table.live_columns()) {
    const types::Type type = table.columns[position].type;
    if (const Oid own = types::object_of(type.declared().id);
        own != domain && !users.contains(own)) {
      continue;
    }
    const txn::View view = edit.transaction().newest_view();
    types::Context context = edit.context().functions;
    for (RowCursor rows(view, table, {&position, 1}); rows.next();) {
      context.arena = &rows.arena();
      // It runs no check of a domain over this one, which another role may have written.
      catalog::for_each_in_domain(rows.decode()[position], type, *newest,
                                  [&](const Table& found, types::Value value, types::Type of) {
                                    if (found.oid == domain) {
                                      types::fit_domain(value, of, context);
                                    }
                                  });
    }
  }
}

// A domain with no default of its own reads its base's, but must not follow a change to that.
void pin_defaults_over(Edit& edit, const Table& base) {
  std::set<Oid> users;
  lock_users(edit, base.oid, users);
  for (const Oid oid : users) {
    if (Table user = edit.lock(oid).value();
        user.kind == TableKind::kDomain && user.columns[0].default_sql.empty() &&
        user.columns[0].type.domain == types::row_type_of(base.oid)) {
      const std::string sql = catalog::default_of(user.columns[0], *edit.catalog());
      set_default(edit, user, 0, parse_expression(sql.empty() ? "NULL" : sql).get());
      edit.save(user);
    }
  }
}

}  // namespace

void create_domain(Edit& edit, const ast::CreateDomain& statement) {
  const ast::ColumnDefinition& value = statement.value;
  if (value.identity || value.generated ||
      std::ranges::count(value.constraints, ast::Constraint::Kind::kCheck,
                         &ast::Constraint::kind) != std::ssize(value.constraints)) {
    throw SqlError(sqlstate::kSyntaxError, "a domain can have only DEFAULT, NOT NULL and CHECK");
  }
  Table domain = new_type(edit, statement.name, TableKind::kDomain);
  append_column(edit, domain, value.name, resolve_type(edit, value.type));
  domain.columns[0].not_null = value.not_null;
  if (value.default_value) {
    set_default(edit, domain, 0, value.default_value.get());
  }
  for (const ast::Constraint& constraint : value.constraints) {
    add_constraint(edit, domain, constraint);
  }
  edit.save(domain);
}

void alter_domain(Edit& edit, const ast::AlterDomain& statement) {
  namespace alter = ast::alter;
  if (!resolve_type(edit, {statement.name}).has_domain()) {
    throw SqlError(sqlstate::kWrongObjectType, "{} is not a domain", statement.name.name);
  }
  Table domain = edit.lock(statement.name, false).value().table;
  if (domain.kind != TableKind::kDomain) {
    throw Outdated(domain.name);
  }
  bool validates = false;
  if (const auto* given = std::get_if<alter::SetDefault>(&statement.action)) {
    pin_defaults_over(edit, domain);
    set_default(edit, domain, 0, (given->value ? given->value : parse_expression("NULL")).get());
  } else if (const auto* nulls = std::get_if<alter::SetNotNull>(&statement.action)) {
    validates = domain.columns[0].not_null = nulls->not_null;
  } else if (const auto* added = std::get_if<alter::AddConstraint>(&statement.action)) {
    add_constraint(edit, domain, added->constraint);
    validates = domain.checks.back().validated = !added->constraint.not_valid;
  } else {
    const auto* dropped = std::get_if<alter::DropConstraint>(&statement.action);
    const std::string& name = dropped != nullptr
                                  ? dropped->name
                                  : std::get<alter::ValidateConstraint>(statement.action).name;
    const auto check = std::ranges::find(domain.checks, name, &catalog::Check::name);
    if (check == domain.checks.end()) {
      return edit.skip_or_throw(dropped != nullptr && dropped->if_exists,
                                no_such_constraint(domain, name));
    }
    dropped != nullptr ? void(domain.checks.erase(check))
                       : void(validates = check->validated = true);
  }
  edit.save(domain);
  std::set<Oid> users;
  lock_users(edit, domain.oid, users);
  for (const Oid oid : users) {
    if (Table table = edit.lock(oid).value(); has_storage(table)) {
      if (validates) {
        edit.context().functions.host_as<exec::UpkeepHost>().run_as_owner(
            domain.oid, [&] { validate_domain(edit, domain.oid, table, users); });
      }
      edit.save(table);  // So that its writers learn of the change.
    }
  }
}

}  // namespace baton::sql::ddl
