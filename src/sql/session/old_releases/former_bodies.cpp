#include "sql/session/old_releases/former_bodies.h"

#include <algorithm>

#include "catalog/extensions.h"
#include "catalog/named_objects.h"
#include "catalog/routine_reach.h"
#include "catalog/shape_rows.h"
#include "sql/ddl/routines.h"

namespace baton::sql::ddl {
namespace {

// With the routine itself. Their locks wait for whoever is defining something with them.
std::vector<Oid> lock_callers(Edit& edit, const catalog::Routine& routine) {
  for (std::vector<Oid> locked;;) {
    std::vector<Oid> callers = catalog::Callers(edit.catalog())
                                   .of({{routine.oid, routine.name, true}}, catalog::Reach::kNamed);
    if (callers == locked) {
      return callers;
    }
    for (const Oid each : callers) {
      lock_routine(edit, each);
    }
    locked = std::move(callers);
  }
}

bool derives_with(const std::vector<Oid>& routines, const Table& table) {
  const auto has_one = [&](const std::vector<Oid>& uses) {
    return std::ranges::find_first_of(uses, routines) != uses.end();
  };
  const auto in_key = [&](const Index& key) { return has_one(catalog::objects_used_by(key)); };
  const auto in_text = [&](const std::string& sql) { return has_one(catalog::objects_in(sql)); };
  return table.kind == TableKind::kTable &&
         ((table.partitioning && in_key(table.partitioning->key)) ||
          std::ranges::any_of(table.indexes, in_key) ||
          std::ranges::any_of(table.columns, in_text, &Column::generated_sql) ||
          std::ranges::any_of(table.checks, in_text, &catalog::Check::sql));
}

}  // namespace

std::vector<Oid> replace_former_bodies(const Context& context) {
  Edit edit(context);
  const CatalogPtr before = edit.catalog();
  const catalog::Routine* former = catalog::former_unaccent(*before);
  if (former == nullptr) {
    return {};
  }
  const std::vector<Oid> callers = lock_callers(edit, *former);
  std::optional<catalog::Routine> routine = lock_routine(edit, former->oid);
  if (!routine || routine->body != former->body) {
    return {};
  }
  std::vector<Oid> tables;
  edit.run_step(
      [&] {
        tables = edit.lock_listed([&](const catalog::Catalog& newest) {
          return relations_where(newest, std::bind_front(derives_with, std::cref(callers)));
        });
      },
      Edit::IfNoOrderWorks::kPersist);
  // Not by save_routine(), which fails if the rows do not fit their new keys.
  routine->body = catalog::kUnaccentBody;
  ++routine->revision;
  catalog::write_shape(context.session, *routine);
  for (const Oid oid : tables) {
    Table table = edit.lock(oid).value();
    table.format = catalog::kLeastShapeFormat;  // Which Edit::save would raise again.
    ++table.revision;
    catalog::write_shape(context.session, table);
  }
  return tables;
}

}  // namespace baton::sql::ddl
