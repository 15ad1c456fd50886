// The system tables that people read, which give names in place of OIDs: pg_tables and its kin, and
// information_schema. They list users' objects only.
#include <algorithm>

#include "sql/system/definitions.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"

namespace baton::sql::system {
namespace {

using catalog::RowSink;
using catalog::Table;
using catalog::TableKind;
using catalog::VirtualContext;
using types::TypeId;
using types::Value;

std::vector<const Table*> tables_of(const VirtualContext& context,
                                    std::initializer_list<TableKind> kinds) {
  std::vector<const Table*> tables;
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    if (std::ranges::find(kinds, table->kind) != kinds.end()) {
      tables.push_back(table.get());
    }
  }
  return tables;
}

std::string owner_of(const VirtualContext& context, catalog::Oid object) {
  const catalog::Rights& rights = context.catalog.rights();
  return rights.name_of(rights.access(object).owner);
}

// information_schema lists only what the role has something to do with.
bool is_listed(const VirtualContext& context, const Table& table, catalog::Privileges by = ~0) {
  const catalog::Authority& viewer = context.facts.authority();
  return viewer.owns(table.oid) || (viewer.held_on_any_column(table) & by) != 0;
}

Definitions definitions(const VirtualContext& context) {
  return {context.catalog, context.facts.search_path()};
}

RowBuilder& start_with_table(RowBuilder& rows, const VirtualContext& context, const Table& table) {
  return rows.start({{"table_catalog", context.facts.database_name()},
                     {"table_schema", context.catalog.schema_name(table.schema)},
                     {"table_name", table.name}});
}

RowBuilder& start_with_constraint(RowBuilder& rows, const VirtualContext& context,
                                  const Constraint& constraint) {
  return start_with_table(rows, context, *constraint.table)
      .set({{"constraint_catalog", context.facts.database_name()},
            {"constraint_schema", context.catalog.schema_name(constraint.table->schema)},
            {"constraint_name", constraint.name}});
}

// Precision is in bits for the binary types.
void set_limits(RowBuilder& rows, types::Type type) {
  Value length;
  Value precision;
  Value scale;
  if (types::is_integer(type.id)) {
    precision = Value::of_int(types::type_info(type.id).length * 8);
    scale = Value::of_int(0);
  } else if (type.id == TypeId::kFloat4 || type.id == TypeId::kFloat8) {
    precision = Value::of_int(type.id == TypeId::kFloat4 ? 24 : 53);
  } else if (type.id == TypeId::kNumeric && type.typmod >= 0) {
    precision = Value::of_int(types::numeric_limits_of(type.typmod).precision);
    scale = Value::of_int(types::numeric_limits_of(type.typmod).scale);
  } else if ((type.id == TypeId::kVarchar || type.id == TypeId::kBpchar) && type.typmod >= 0) {
    length = Value::of_int(type.typmod - 4);
  }
  rows.set({{"character_maximum_length", length},
            {"numeric_precision", precision},
            {"numeric_scale", scale}});
}

}  // namespace

void pg_tables_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable})) {
    rows.add({{"schemaname", context.catalog.schema_name(table->schema)},
              {"tablename", table->name},
              {"tableowner", owner_of(context, table->oid)},
              {"hasindexes", !table->indexes.empty()}});
  }
}

void pg_indexes_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable})) {
    for (const catalog::Index& index : table->indexes) {
      rows.add({{"schemaname", context.catalog.schema_name(table->schema)},
                {"tablename", table->name},
                {"indexname", index.name},
                {"indexdef", definitions(context).index({table, &index})}});
    }
  }
}

void pg_views_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* view : tables_of(context, {TableKind::kView})) {
    rows.add({{"schemaname", context.catalog.schema_name(view->schema)},
              {"viewname", view->name},
              {"viewowner", owner_of(context, view->oid)},
              {"definition", definitions(context).view(*view)}});
  }
}

void pg_sequences_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kSequence})) {
    const catalog::Sequence& sequence = table->sequence;
    const catalog::CounterState state = context.session.read_sequence(*table);
    const bool shown = state.called && (context.facts.authority().held(*table) &
                                        (catalog::kSelect | catalog::kUsage)) != 0;
    rows.add({{"schemaname", context.catalog.schema_name(table->schema)},
              {"sequencename", table->name},
              {"sequenceowner", owner_of(context, table->oid)},
              {"data_type", sequence.type.id},
              {"start_value", sequence.start},
              {"min_value", sequence.min},
              {"max_value", sequence.max},
              {"increment_by", sequence.increment},
              {"cycle", sequence.cycle},
              {"cache_size", sequence.cache},
              {"last_value", shown ? Value::of_int(state.last) : Value::null()}});
  }
}

void schemata_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Schema& schema : context.catalog.schemas()) {
    if (context.facts.authority().held(schema.oid, catalog::Securable::kSchema) == 0) {
      continue;
    }
    rows.add({{"catalog_name", context.facts.database_name()},
              {"schema_name", schema.name},
              {"schema_owner", owner_of(context, schema.oid)}});
  }
}

void tables_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable, TableKind::kView})) {
    if (!is_listed(context, *table)) {
      continue;
    }
    start_with_table(rows, context, *table)
        .set({{"table_type", table->kind == TableKind::kView ? "VIEW" : "BASE TABLE"}})
        .finish();
  }
}

void columns_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable, TableKind::kView})) {
    for (const catalog::ColumnPosition position : table->live_columns()) {
      const catalog::Authority& viewer = context.facts.authority();
      if (!viewer.owns(table->oid) &&
          (viewer.held(*table, position) & catalog::kColumnPrivileges) == 0) {
        continue;
      }
      const catalog::Column& column = table->columns[position];
      const TypeId type = column.type.id;
      const bool identity = column.identity != catalog::Identity::kNone;
      start_with_table(rows, context, *table)
          .set({{"column_name", column.name},
                {"ordinal_position", position + 1},
                {"is_nullable", column.not_null ? "NO" : "YES"},
                {"data_type", types::is_array(type) ? "ARRAY" : types::type_info(type).sql_name},
                {"udt_schema", "pg_catalog"},
                {"udt_name", types::type_info(type).name},
                {"is_identity", identity ? "YES" : "NO"}});
      if (identity) {
        rows.set({{"identity_generation",
                   column.identity == catalog::Identity::kAlways ? "ALWAYS" : "BY DEFAULT"}});
      } else if (!column.default_sql.empty()) {
        rows.set({{"column_default", definitions(context).expression(column.default_sql)}});
      }
      set_limits(rows, column.type);
      rows.finish();
    }
  }
}

void table_constraints_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : all_constraints(context.catalog)) {
    if (!is_listed(context, *constraint.table, ~catalog::kSelect)) {
      continue;
    }
    start_with_constraint(rows, context, constraint)
        .set({{"constraint_type", constraint_keyword(constraint)},
              {"is_deferrable", constraint.is_deferrable() ? "YES" : "NO"},
              {"initially_deferred", constraint.is_deferred() ? "YES" : "NO"}})
        .finish();
  }
}

void key_column_usage_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : all_constraints(context.catalog)) {
    if (constraint.check != nullptr || !is_listed(context, *constraint.table)) {
      continue;
    }
    for (std::size_t i = 0; i < constraint.columns.size(); ++i) {
      start_with_constraint(rows, context, constraint)
          .set({{"column_name", constraint.table->columns[constraint.columns[i]].name},
                {"ordinal_position", i + 1}})
          .finish();
    }
  }
}

}  // namespace baton::sql::system
