// The tables of information_schema that describe views, sequences and what constraints refer to.
#include <algorithm>

#include "sql/system/definitions.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/wanted_tables.h"

namespace baton::sql::system {
namespace {

using catalog::RowSink;
using catalog::Table;
using catalog::TableKind;
using catalog::VirtualContext;

// Sets the three columns that name an object, such as table_catalog, table_schema and table_name.
RowBuilder& set_name(RowBuilder& rows, const VirtualContext& context, const std::string& prefix,
                     const Table& table, std::string_view name) {
  return rows.set({{prefix + "_catalog", context.facts.database_name()},
                   {prefix + "_schema", context.catalog.schema_name(table.schema)},
                   {prefix + "_name", name}});
}

bool is_owned(const VirtualContext& context, const Table& table) {
  return context.facts.authority().owns(table.oid);
}

bool is_usable(const VirtualContext& context, const Table& table, catalog::Privileges by = ~0) {
  return is_owned(context, table) ||
         (context.facts.authority().held_on_any_column(table) & by) != 0;
}

std::string_view rule_name(catalog::KeyAction action) {
  constexpr std::string_view kNames[] = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL",
                                         "SET DEFAULT"};
  return kNames[raw(action)];
}

}  // namespace

void views_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& view : context.catalog.tables()) {
    if (view->kind != TableKind::kView || !is_usable(context, *view)) {
      continue;
    }
    rows.start({{"check_option", "NONE"},
                {"is_updatable", "NO"},
                {"is_insertable_into", "NO"},
                {"is_trigger_updatable", "NO"},
                {"is_trigger_deletable", "NO"},
                {"is_trigger_insertable_into", "NO"}});
    if (is_owned(context, *view)) {
      rows.set({{"view_definition",
                 Definitions(context.catalog, context.facts.search_path()).view(*view)}});
    }
    set_name(rows, context, "table", *view, view->name).finish();
  }
}

void sequences_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    const catalog::Sequence& sequence = table->sequence;
    const Table* owner = context.catalog.find_table(sequence.owner_table);
    if (table->kind != TableKind::kSequence || !is_usable(context, *table) ||
        (owner != nullptr &&
         owner->columns[sequence.owner_column].identity_sequence == table->oid)) {
      continue;
    }
    const types::TypeInfo type = types::type_info(sequence.type.id);
    rows.start({{"data_type", type.sql_name},
                {"numeric_precision", type.length * 8},
                {"numeric_precision_radix", 2},
                {"start_value", std::to_string(sequence.start)},
                {"minimum_value", std::to_string(sequence.min)},
                {"maximum_value", std::to_string(sequence.max)},
                {"increment", std::to_string(sequence.increment)},
                {"cycle_option", sequence.cycle ? "YES" : "NO"}});
    set_name(rows, context, "sequence", *table, table->name).finish();
  }
}

void check_constraints_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  const Definitions definitions(context.catalog, context.facts.search_path());
  for (const Constraint& constraint : all_constraints(context.catalog)) {
    if (constraint.check != nullptr && is_owned(context, *constraint.table)) {
      rows.start({{"check_clause",
                   "(" + definitions.expression(constraint.check->sql, constraint.table) + ")"}});
      set_name(rows, context, "constraint", *constraint.table, constraint.name).finish();
    }
  }
  for (const auto& [name, table, column] : not_nulls_of(wanted_tables(context))) {
    if (is_owned(context, *table)) {
      rows.start({{"check_clause", column->name + " IS NOT NULL"}});
      set_name(rows, context, "constraint", *table, name).finish();
    }
  }
}

// For a foreign key, the columns that it refers to.
void constraint_column_usage_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : all_constraints(context.catalog)) {
    const catalog::ForeignKey* key = constraint.foreign_key;
    const Table& table = key != nullptr ? context.catalog.table(key->parent) : *constraint.table;
    if (constraint.type == 'x' || !is_owned(context, table)) {
      continue;
    }
    for (const auto column : key != nullptr ? std::span(key->parent_columns) : constraint.columns) {
      set_name(rows.start({{"column_name", table.columns[column].name}}), context, "table", table,
               table.name);
      set_name(rows, context, "constraint", *constraint.table, constraint.name).finish();
    }
  }
}

void referential_constraints_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : all_constraints(context.catalog)) {
    const catalog::ForeignKey* key = constraint.foreign_key;
    if (key == nullptr || !is_usable(context, *constraint.table, ~catalog::kSelect)) {
      continue;
    }
    rows.start({{"match_option", key->match_full ? "FULL" : "NONE"},
                {"update_rule", rule_name(key->on_update)},
                {"delete_rule", rule_name(key->on_delete)}});
    const catalog::Relation target = context.catalog.find_relation(key->parent_index);
    if (target.index->constraint != catalog::IndexConstraint::kNone) {
      set_name(rows, context, "unique_constraint", *target.table, target.name());
    }
    set_name(rows, context, "constraint", *constraint.table, constraint.name).finish();
  }
}

}  // namespace baton::sql::system
