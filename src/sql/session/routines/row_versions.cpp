#include "sql/session/routines/row_versions.h"

#include <algorithm>

#include "sql/bind/routine_names.h"
#include "sql/session/routines/carry_over.h"
#include "sql/session/routines/interpreter.h"

namespace baton::sql {
namespace {

using catalog::Table;
using routines::Interpreter;
using routines::Variable;

struct TableVersion {
  const Table* table;
  const catalog::Catalog* catalog;
};

// The table in each catalog, and then any other that has had its name there.
std::vector<TableVersion> versions_of(types::TypeId type,
                                      std::span<const catalog::Catalog* const> catalogs) {
  std::vector<TableVersion> versions;
  const auto add = [&](const Table* table, const catalog::Catalog* catalog) {
    if (table != nullptr && std::ranges::count(versions, table, &TableVersion::table) == 0) {
      versions.push_back({table, catalog});
    }
  };
  for (const catalog::Catalog* each : catalogs) {
    add(relation_of_type(type, *each), each);
  }
  for (const auto& [table, unused] : std::vector(versions)) {
    for (const catalog::Catalog* each : catalogs) {
      const catalog::Relation named = each->find_relation(table->schema, table->name);
      add(named.index == nullptr ? named.table : nullptr, each);
    }
  }
  return versions;
}

// As far as the shorter one goes.
bool names_agree(std::span<const types::Field> fields, const types::RowShape& shape) {
  const auto [field, column] =
      std::ranges::mismatch(fields, shape, {}, &types::Field::name, &types::RowField::name);
  return field == fields.end() || column == shape.end();
}

// A row's text has no names.
bool looks_like_a_row_of(std::span<const types::Field> fields, const types::RowShape& shape) {
  return fields.size() == shape.size() && (names_agree(fields, shape) || fields[0].name.empty());
}

// Positions are never used again, so these two also tell of every version in between.
bool differ_by_an_addition(const Table& one, const Table& other) {
  return one.columns.size() != other.columns.size();
}
bool differ_by_a_drop(const Table& one, const Table& other) {
  return std::ranges::count_if(one.columns, &catalog::Column::dropped) !=
         std::ranges::count_if(other.columns, &catalog::Column::dropped);
}

// Whether the fields may be laid out for `other`, or a version between, and be misplaced in `to`.
bool may_shift(std::span<const types::Field> fields, const Table& other, const Table& to) {
  const types::RowShape shape = row_shape_of(to);
  if (other.oid != to.oid) {
    return looks_like_a_row_of(fields, row_shape_of(other)) && row_shape_of(other) != shape;
  }
  return differ_by_a_drop(other, to) && !names_agree(fields, shape) &&
         (differ_by_an_addition(other, to) || fields.size() != shape.size() ||
          names_agree(fields, row_shape_of(other)));
}

// The variables that have these very fields.
std::vector<const Variable*> holders_of(std::span<const types::Field> fields,
                                        const Interpreter* body, Arena& arena) {
  const types::Value record = types::make_record(fields, arena);
  std::vector<const Variable*> holders;
  for (; body != nullptr; body = body->caller()) {
    for (const Variable& variable : body->call().variables) {
      if (variable.has_fields() && variable.get(arena).identical(record)) {
        holders.push_back(&variable);
      }
    }
  }
  return holders;
}

// If such a one knows their columns: its row as the catalog has it.
std::optional<std::vector<types::Field>> follow_kept_row(std::span<const types::Field> fields,
                                                         const Interpreter* body,
                                                         const TableVersion& to,
                                                         types::Context& context) {
  for (const Variable* variable : holders_of(fields, body, *context.arena)) {
    const Table* now = to.catalog->find_table(variable->origin());
    const Table* was = now != nullptr ? variable->catalog()->find_table(now->oid) : nullptr;
    if (was != nullptr && was->live_columns().size() == fields.size()) {
      std::vector<types::Field> moved = routines::follow_columns(fields, *was, *now, context);
      if (looks_like_a_row_of(moved, row_shape_of(*to.table))) {
        return moved;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

bool Environment::spans_a_schema_change() {
  for (const Interpreter* body = running_body; body != nullptr; body = body->caller()) {
    if (!catalogs.is_current(body->call().compiled->catalog.get())) {
      return true;
    }
  }
  return false;
}

void Environment::realign(std::vector<types::Field>& fields, types::TypeId row_type,
                          const types::RowShape& shape, types::Context& context) {
  if (fields.size() == shape.size() && names_agree(fields, shape)) {
    return;
  }
  std::vector<const catalog::Catalog*> spanned{&statement_catalog()};
  for (const Interpreter* body = running_body; body != nullptr; body = body->caller()) {
    spanned.insert(spanned.end(),
                   {body->call().source().get(), body->call().compiled->catalog.get()});
  }
  catalog::CatalogPtr newest;  // A function that has just returned may have seen it.
  if (transaction.isolation() != txn::Isolation::kRepeatableRead && is_on_own_task()) {
    newest = catalogs.newest_catalog();
    spanned.push_back(newest.get());
  }
  const std::vector<TableVersion> versions = versions_of(row_type, spanned);
  const auto to = std::ranges::find_if(versions, [&](const TableVersion& each) {
    return versions.size() > 1 && row_shape_of(*each.table) == shape;
  });
  if (to == versions.end()) {
    return;
  }
  bool has_another_width = false;
  for (const auto& [other, unused] : versions) {
    const bool is_newer = other->oid == to->table->oid && other->revision > to->table->revision;
    const bool is_own = block.own_changes.explain(*other, *to->table);
    const types::RowShape its_shape = row_shape_of(*other);
    if (is_newer ? !looks_like_a_row_of(fields, its_shape) : is_own) {
      continue;
    }
    if (may_shift(fields, *other, *to->table)) {
      auto moved = follow_kept_row(fields, running_body, *to, context);
      if (!moved) {
        throw catalog::outdated_shape(other->name);
      }
      fields = *std::move(moved);
      return;
    }
    for (std::size_t at = to->table->columns.size(); is_newer && at < other->columns.size(); ++at) {
      block.cut_columns.emplace(other->oid, at);
    }
    const auto [fewest, most] = std::minmax({shape.size(), its_shape.size()});
    has_another_width |=
        other->oid == to->table->oid && fewest <= fields.size() && fields.size() <= most;
  }
  if (has_another_width) {
    if (fields.size() < shape.size() && !holders_of(fields, running_body, *context.arena).empty()) {
      routines::require_none_cut(*to->table, to->table->live_columns()[fields.size()], context);
    }
    routines::fit_width(fields, *to->table, context);
  }
}

void routines::require_star_in_place(const Environment& env, const Variable& variable,
                                     const plan::Plan& plan) {
  if (variable.goes_by(plan.catalog) || variable.is_null()) {
    return;
  }
  const auto has_lost_a_column = [&](catalog::Oid oid) {
    const Table* was = variable.catalog()->find_table(oid);
    const Table* now = plan.catalog->find_table(oid);
    return was != nullptr && now != nullptr && differ_by_a_drop(*was, *now) &&
           !env.block.own_changes.explain(*was, *now);
  };
  const Table* source = relation_of_type(variable.present_type().id, *plan.catalog);
  for (const catalog::Oid oid : plan.target_tables) {
    if (const Table* was = variable.catalog()->find_table(oid)) {
      require_none_cut(plan.catalog->table(oid), was->columns.size(), env.functions);
    }
    const Table* cut = has_lost_a_column(oid) ? &plan.catalog->table(oid) : source;
    if (cut != nullptr && has_lost_a_column(cut->oid)) {
      const types::RowShape columns = row_shape_of(plan.catalog->table(oid));
      const types::RowShape fields = source != nullptr ? row_shape_of(*source) : *variable.shape();
      if (std::ranges::search(columns, fields, {}, &types::RowField::name, &types::RowField::name)
              .empty()) {
        throw catalog::outdated_shape(cut->name);
      }
    }
  }
}

}  // namespace baton::sql
