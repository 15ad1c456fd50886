// A record has no type, so it cannot follow a table's columns as a row does. And reading takes no
// lock, so another session can change those while a function holds one. Such a record is known by
// having the column names of another version of the table.
#include <algorithm>

#include "sql/bind/routine_names.h"
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/interpreter.h"

namespace baton::sql {
namespace {

using catalog::Table;

// The table in each catalog that a record may come from, and any that has had its name there.
std::vector<const Table*> versions_of(types::TypeId type,
                                      std::vector<const catalog::Catalog*> catalogs,
                                      const routines::Interpreter* body) {
  for (; body != nullptr; body = body->caller()) {
    catalogs.insert(catalogs.end(),
                    {body->call().source().get(), body->call().compiled->catalog.get()});
    for (const routines::Variable& variable : body->call().variables) {
      if (variable.catalog() != nullptr && !variable.is_null()) {
        catalogs.push_back(variable.first_catalog());
      }
    }
  }
  std::vector<const Table*> versions;
  const auto add = [&](const Table* table) {
    if (table != nullptr && std::ranges::count(versions, table) == 0) {
      versions.push_back(table);
    }
  };
  for (const catalog::Catalog* each : catalogs) {
    add(relation_of_type(type, *each));
  }
  for (const Table* table : std::vector(versions)) {
    for (const catalog::Catalog* each : catalogs) {
      const catalog::Relation named = each->find_relation(table->schema, table->name);
      add(named.index == nullptr ? named.table : nullptr);
    }
  }
  return versions;
}

bool has_names(std::span<const types::Field> fields, const types::RowShape& shape) {
  return std::ranges::equal(fields, shape, {}, &types::Field::name, &types::RowField::name);
}

// Whether a drop has put some column of `to` in the place that another has in `from`.
bool has_shifted(const Table& from, const Table& to) {
  const auto before = from.live_columns();
  const auto after = to.live_columns();
  const auto [old, now] = std::ranges::mismatch(before, after);
  return from.oid == to.oid && old != before.end() && now != after.end() && *old < *now;
}

}  // namespace

bool Environment::spans_a_schema_change() {
  for (const routines::Interpreter* body = running_body; body != nullptr; body = body->caller()) {
    if (!catalogs.is_current(body->call().compiled->catalog.get())) {
      return true;
    }
  }
  return false;
}

void Environment::realign(std::vector<types::Field>& fields, types::TypeId row_type,
                          const types::RowShape& shape, types::Context& context) {
  if (has_names(fields, shape)) {
    return;
  }
  const catalog::CatalogPtr latest = catalogs.snapshot_catalog();
  const std::vector<const Table*> versions =
      versions_of(row_type, {&statement_catalog(), latest.get()}, running_body);
  const auto to = std::ranges::find_if(
      versions, [&](const Table* each) { return row_shape_of(*each) == shape; });
  if (to == versions.end()) {
    return;
  }
  const bool is_own = routines::is_own_change(**to, context);
  if (is_own && fields.size() == shape.size()) {  // It may be newer than the change.
    return;
  }
  for (const Table* from : versions) {
    if (has_names(fields, row_shape_of(*from)) &&
        (!is_own || has_shifted(*from, **to) || has_shifted(**to, *from))) {
      fields = routines::follow_columns(fields, *from, **to, context);
      return;
    }
  }
  for (const Table* from : versions) {
    if (!is_own && from->live_columns().size() == fields.size() && has_shifted(*from, **to)) {
      throw catalog::outdated_shape(from->name);
    }
  }
}

}  // namespace baton::sql
