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
using Given = std::span<const bound::Filling::Value>;

struct TableVersion {
  const Table* table;
  const catalog::Catalog* catalog;
};

// The statement's, and each that a running body can have had a row from, or two around it.
std::vector<const catalog::Catalog*> spanned_catalogs(const Environment& env,
                                                      const catalog::Catalog& of_statement) {
  std::vector<const catalog::Catalog*> spanned{&of_statement};
  const auto add = [&](const catalog::Catalog* catalog) {
    if (catalog != nullptr && std::ranges::count(spanned, catalog) == 0) {
      spanned.push_back(catalog);
    }
  };
  for (const Interpreter* body = env.running_body; body != nullptr; body = body->caller()) {
    add(body->call().source().get());
    add(body->call().compiled->catalog.get());
    for (const Variable& variable : body->call().variables) {
      add(variable.catalog());  // A cursor's may be older than the body.
    }
  }
  return spanned;
}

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

// Whether the values may be laid out for `other`, or a version between, and be misplaced in `to`.
bool may_shift(Given values, const Table& other, const Table& to, const CarriedRows& carried) {
  const types::RowShape theirs = row_shape_of(other);
  if (other.oid != to.oid) {
    const auto may_be = [](const bound::Filling::Value& value, const types::RowField& column) {
      return value.name.empty() || value.name == column.name;
    };
    const types::RowShape ours = row_shape_of(to);
    return theirs != ours && std::ranges::equal(values, theirs, may_be) &&
           !std::ranges::equal(values, ours, {}, &bound::Filling::Value::name,
                               &types::RowField::name);
  }
  bool is_after_a_drop = false;
  for (std::size_t at = 0, place = 0; at < to.columns.size() && place < values.size(); ++at) {
    const catalog::Column& column = to.columns[at];
    is_after_a_drop |= column.dropped != (at < other.columns.size() && other.columns[at].dropped);
    if (column.dropped) {
      continue;
    }
    const auto& [name, is_listed] = values[place];
    const bool fits_theirs = place < theirs.size() && theirs[place].name == name;
    if (is_after_a_drop && (name == column.name ? fits_theirs && carried.loose_fields.contains(name)
                                                : fits_theirs || !is_listed)) {
      return true;
    }
    ++place;
  }
  return false;
}

// The other way round: a row has followed a drop that the table which it fills has not had.
void require_unmoved(const bound::Filling::Value& value, std::string_view column, const Table& to,
                     const CarriedRows& carried) {
  if (!value.is_listed && value.name != column && carried.moved_fields.contains(value.name)) {
    throw catalog::outdated_shape(to.name);
  }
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

// For a row that lacks the table's last columns. Only its own older rows have their defaults, and
// any other has NULLs. Throws 40001 if that matters and the row's table is not known.
bool takes_added_columns(std::span<const types::Field> fields, catalog::Oid origin, const Table& to,
                         const Interpreter* body, types::Context& context) {
  const std::vector<catalog::ColumnPosition> live = to.live_columns();
  const std::vector<const Variable*> holders = holders_of(fields, body, *context.arena);
  if (!holders.empty()) {
    routines::require_none_cut(to, live[fields.size()], context);
  }
  if (origin != catalog::kNoOid) {
    return origin == to.oid;
  }
  const auto is_own = [&](const Variable* holder) { return holder->origin() == to.oid; };
  const auto has_default = [&](catalog::ColumnPosition at) {
    return to.columns[at].missing_value.has_value();
  };
  if ((holders.empty() || !std::ranges::all_of(holders, is_own)) &&
      std::ranges::any_of(std::span(live).subspan(fields.size()), has_default)) {
    throw catalog::outdated_shape(to.name);
  }
  return true;
}

}  // namespace

bool Environment::spans_a_schema_change() {
  for (const Interpreter* body = running_body; body != nullptr; body = body->caller()) {
    if (!catalogs.is_current(body->call().compiled->catalog.get())) {
      return true;
    }
  }
  return !block.carried_rows.loose_fields.empty() || frame().later_catalog() != nullptr;
}

void Environment::realign(std::vector<types::Field>& fields, catalog::Oid origin,
                          types::TypeId row_type, const types::RowShape& shape,
                          types::Context& context) {
  CarriedRows& carried = block.carried_rows;
  if (fields.size() == shape.size() && names_agree(fields, shape) && carried.loose_fields.empty()) {
    return;
  }
  std::vector<const catalog::Catalog*> spanned = spanned_catalogs(*this, statement_catalog());
  catalog::CatalogPtr newest;  // A function that has just returned may have seen it.
  if (transaction.isolation() != txn::Isolation::kRepeatableRead && is_on_own_task()) {
    newest = catalogs.newest_catalog();
    spanned.push_back(newest.get());
  }
  const std::vector<TableVersion> versions = versions_of(row_type, spanned);
  const auto to = std::ranges::find_if(
      versions, [&](const TableVersion& each) { return row_shape_of(*each.table) == shape; });
  if (to == versions.end()) {
    return;
  }
  std::vector<bound::Filling::Value> values(fields.size());
  for (std::size_t i = 0; i < fields.size(); ++i) {
    values[i].name = fields[i].name;
  }
  bool has_another_width = false;
  for (const auto& [other, unused] : versions) {
    const bool is_newer = other->oid == to->table->oid && other->revision > to->table->revision;
    const bool is_own = block.own_changes.explain(*other, *to->table);
    const types::RowShape its_shape = row_shape_of(*other);
    if (is_newer ? !looks_like_a_row_of(fields, its_shape) : is_own) {
      continue;
    }
    const bool has_lost_a_column =
        other->oid == to->table->oid && differ_by_a_drop(*other, *to->table);
    const bool is_known_by_width = has_lost_a_column && fields.size() == shape.size() &&
                                   !differ_by_an_addition(*other, *to->table) &&
                                   !names_agree(fields, its_shape);
    if (is_newer ? has_lost_a_column
                 : !is_known_by_width && may_shift(values, *other, *to->table, carried)) {
      auto moved = follow_kept_row(fields, running_body, *to, context);
      if (!moved) {
        throw catalog::outdated_shape(other->name);
      }
      fields = *std::move(moved);
      return;
    }
    for (std::size_t at = to->table->columns.size(); is_newer && at < other->columns.size(); ++at) {
      carried.cut_columns.emplace(other->oid, at);
    }
    const auto [fewest, most] = std::minmax({shape.size(), its_shape.size()});
    has_another_width |=
        other->oid == to->table->oid && fewest <= fields.size() && fields.size() <= most;
  }
  for (std::size_t i = 0; i < std::min(values.size(), shape.size()); ++i) {
    require_unmoved(values[i], shape[i].name, *to->table, carried);
  }
  if (has_another_width &&
      (fields.size() >= shape.size() ||
       takes_added_columns(fields, origin, *to->table, running_body, context))) {
    routines::fit_width(fields, *to->table, context);
  }
}

void routines::require_in_place(Environment& env, const bound::Filling& filling,
                                const catalog::Catalog& catalog) {
  const CarriedRows& carried = env.block.carried_rows;
  if (!env.spans_a_schema_change() && carried.moved_fields.empty()) [[likely]] {
    return;
  }
  const Table& to = *filling.table;
  const Given values = filling.values;
  const auto columns = filling.columns.empty() ? to.live_columns() : filling.columns;
  for (std::size_t i = 0; i < values.size(); ++i) {
    require_unmoved(values[i], to.columns[columns[i]].name, to, carried);
  }
  if (!filling.columns.empty()) {
    return;
  }
  for (const auto& [other, unused] :
       versions_of(types::row_type_of(to.oid), spanned_catalogs(env, catalog))) {
    if (!env.block.own_changes.explain(*other, to) && may_shift(values, *other, to, carried)) {
      throw catalog::outdated_shape(to.name);
    }
  }
  if (values.size() < columns.size() &&
      !std::ranges::all_of(values, &bound::Filling::Value::is_listed)) {
    require_none_cut(to, columns[values.size()], env.functions);
  }
}

}  // namespace baton::sql
