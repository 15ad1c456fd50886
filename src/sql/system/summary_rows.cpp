// The system tables that people read, which give names in place of OIDs: pg_tables and its kin, and
// information_schema. They list users' objects only.
#include <algorithm>

#include "catalog/domains.h"
#include "sql/bind/shown_expression.h"
#include "sql/system/definitions.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/wanted_tables.h"
#include "types/datetime/interval.h"

namespace baton::sql::system {
namespace {

using catalog::RowSink;
using catalog::Table;
using catalog::TableKind;
using catalog::VirtualContext;
using types::TypeId;
using types::Value;

std::vector<const Table*> tables_of(const VirtualContext& context,
                                    std::initializer_list<TableKind> kinds,
                                    bool with_materialized = false) {
  std::vector<const Table*> tables;
  for (const Table* table : wanted_tables(context)) {
    if (std::ranges::find(kinds, table->kind) != kinds.end() &&
        (with_materialized || !table->is_materialized())) {
      tables.push_back(table);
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
                                  const Table& table, std::string_view name) {
  return start_with_table(rows, context, table)
      .set({{"constraint_catalog", context.facts.database_name()},
            {"constraint_schema", context.catalog.schema_name(table.schema)},
            {"constraint_name", name}});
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
  } else if ((type.id == TypeId::kBit || type.id == TypeId::kVarbit) && type.typmod >= 0) {
    length = Value::of_int(type.typmod);
  }
  rows.set({{"character_maximum_length", length},
            {"numeric_precision", precision},
            {"numeric_scale", scale}});
  const bool is_string =
      type.id == TypeId::kText || type.id == TypeId::kVarchar || type.id == TypeId::kBpchar;
  const bool is_decimal = type.id == TypeId::kNumeric;
  rows.set({{"character_octet_length",
             is_string ? Value::of_int(length.is_null() ? 1 << 30 : 4 * length.as_int()) : Value()},
            {"numeric_precision_radix",
             is_decimal || !precision.is_null() ? Value::of_int(is_decimal ? 10 : 2) : Value()},
            {"maximum_cardinality", Value()}});
}

void set_time_limits(RowBuilder& rows, types::Type type) {
  const bool is_interval = type.id == TypeId::kInterval;
  const int digits = type.typmod & 0xFFFF;
  Value precision;
  if (is_interval || types::type_info(type.id).category == types::Category::kDateTime) {
    precision = Value::of_int(type.id == TypeId::kDate ? 0 : std::min(digits, 6));
  }
  rows.set({{"datetime_precision", precision}, {"interval_precision", Value()}});
  if (is_interval && !types::interval_fields_text(type.typmod >> 16).empty()) {
    rows.set(
        {{"interval_type", types::to_upper(types::format_type(type).substr(sizeof "interval"))}});
  }
}

void set_type(RowBuilder& rows, const VirtualContext& context, types::Type type) {
  const types::TypeInfo info = types::type_info(type.id);
  catalog::Oid schema = catalog::kSystemSchema;
  std::string name(info.name);
  const auto name_after = [&](const auto* own) {
    if (own != nullptr) {
      schema = own->schema;
      name = (types::is_array(type.id) ? "_" : "") + own->name;
    }
  };
  name_after(context.catalog.find_enum(types::object_of(type.id)));
  name_after(context.catalog.find_table(types::object_of(type.id)));
  const std::string_view kind = schema == catalog::kSystemSchema ? info.sql_name : "USER-DEFINED";
  rows.set({{"data_type", types::is_array(type.id) ? "ARRAY" : kind},
            {"udt_catalog", context.facts.database_name()},
            {"udt_schema", context.catalog.schema_name(schema)},
            {"udt_name", name}});
  set_limits(rows, type);
  set_time_limits(rows, type);
}

void set_identity(RowBuilder& rows, const catalog::Sequence& sequence) {
  rows.set({{"identity_start", std::to_string(sequence.start)},
            {"identity_increment", std::to_string(sequence.increment)},
            {"identity_maximum", std::to_string(sequence.max)},
            {"identity_minimum", std::to_string(sequence.min)},
            {"identity_cycle", sequence.cycle ? "YES" : "NO"}});
}

// Where the column that a foreign key's column refers to stands in the parent's key.
Value position_in_parent(const VirtualContext& context, const Constraint& constraint,
                         std::size_t i) {
  const catalog::ForeignKey* key = constraint.foreign_key;
  if (key == nullptr) {
    return Value::null();
  }
  const auto& parts = context.catalog.find_relation(key->parent_index).index->parts;
  return Value::of_int(
      std::ranges::find(parts, std::optional(key->parent_columns[i]), &catalog::IndexPart::column) -
      parts.begin() + 1);
}

}  // namespace

void pg_tables_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable})) {
    rows.add({{"schemaname", context.catalog.schema_name(table->schema)},
              {"tablename", table->name},
              {"tableowner", owner_of(context, table->oid)},
              {"hasindexes", !table->indexes.empty()},
              {"hasrules", !table->rules.empty()},
              {"rowsecurity", table->row_security.enabled},
              {"hastriggers", has_triggers(*table)}});
  }
}

// Tools use it to find a table by name. Reads are not counted for each table, so those are NULL.
void pg_statio_all_tables_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable})) {
    rows.start({{"relid", table->oid},
                {"schemaname", context.catalog.schema_name(table->schema)},
                {"relname", table->name}});
    for (const catalog::Column& column : context.table.columns) {
      if (column.type.id == TypeId::kInt8) {
        rows.set({{column.name, Value::null()}});
      }
    }
    rows.finish();
  }
}

void pg_indexes_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : tables_of(context, {TableKind::kTable}, true)) {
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

void pg_matviews_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* view : tables_of(context, {TableKind::kTable}, true)) {
    if (view->is_materialized()) {
      rows.add({{"schemaname", context.catalog.schema_name(view->schema)},
                {"matviewname", view->name},
                {"matviewowner", owner_of(context, view->oid)},
                {"hasindexes", !view->indexes.empty()},
                {"ispopulated", view->is_populated},
                {"definition", definitions(context).view(*view)}});
    }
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
        .set({{"table_type", table->is_temporary()             ? "LOCAL TEMPORARY"
                             : table->kind == TableKind::kView ? "VIEW"
                                                               : "BASE TABLE"},
              {"is_insertable_into", table->kind == TableKind::kView ? "NO" : "YES"},
              {"is_typed", "NO"}})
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
      const bool identity = column.identity != catalog::Identity::kNone;
      start_with_table(rows, context, *table)
          .set({{"column_name", column.name},
                {"ordinal_position", position + 1},
                {"is_nullable", column.not_null ? "NO" : "YES"},
                {"dtd_identifier", std::to_string(position + 1)},
                {"is_self_referencing", "NO"},
                {"is_updatable", table->kind == TableKind::kView ? "NO" : "YES"},
                {"identity_cycle", "NO"},
                {"is_identity", identity ? "YES" : "NO"}});
      rows.set({{"is_generated", column.is_generated() ? "ALWAYS" : "NEVER"}});
      if (column.is_generated()) {
        rows.set({{"generation_expression",
                   definitions(context).expression(
                       with_literals_type(column.generated_sql, column.type), table)}});
      } else if (identity) {
        set_identity(rows, context.catalog.table(column.identity_sequence).sequence);
        rows.set({{"identity_generation",
                   column.identity == catalog::Identity::kAlways ? "ALWAYS" : "BY DEFAULT"}});
      } else if (!column.default_sql.empty()) {
        rows.set(
            {{"column_default", definitions(context).expression(
                                    with_literals_type(column.default_sql, column.type), table)}});
      }
      set_type(rows, context, column.type);
      if (const auto domains = catalog::domains_of(column.type, context.catalog);
          !domains.empty()) {
        const Table& domain = *domains.front();
        rows.set(
            {{"domain_catalog", context.facts.database_name()},
             {"domain_schema", context.catalog.schema_name(domain.schema)},
             {"domain_name", domain.name},
             {"is_nullable", column.not_null || domain.columns.front().not_null ? "NO" : "YES"}});
      }
      rows.finish();
    }
  }
}

void table_constraints_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : constraints_of(wanted_tables(context))) {
    if (constraint.table->is_type() || constraint.type == 'x') {
      continue;
    }
    if (!is_listed(context, *constraint.table, ~catalog::kSelect)) {
      continue;
    }
    start_with_constraint(rows, context, *constraint.table, constraint.name)
        .set(
            {{"constraint_type", constraint_keyword(constraint)},
             {"enforced", "YES"},
             {"nulls_distinct",
              RowBuilder::text_or_null(
                  constraint.type != 'u' ? "" : (constraint.index->nulls_distinct ? "YES" : "NO"))},
             {"is_deferrable", constraint.is_deferrable() ? "YES" : "NO"},
             {"initially_deferred", constraint.is_deferred() ? "YES" : "NO"}})
        .finish();
  }
  for (const NotNull& check : not_nulls_of(wanted_tables(context))) {
    if (is_listed(context, *check.table, ~catalog::kSelect)) {
      start_with_constraint(rows, context, *check.table, check.name)
          .set({{"constraint_type", "CHECK"},
                {"enforced", "YES"},
                {"is_deferrable", "NO"},
                {"initially_deferred", "NO"}})
          .finish();
    }
  }
}

void key_column_usage_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : constraints_of(wanted_tables(context))) {
    if (constraint.check != nullptr || constraint.type == 'x' ||
        !is_listed(context, *constraint.table)) {
      continue;
    }
    for (std::size_t i = 0; i < constraint.columns.size(); ++i) {
      start_with_constraint(rows, context, *constraint.table, constraint.name)
          .set({{"column_name", constraint.table->columns[constraint.columns[i]].name},
                {"ordinal_position", i + 1},
                {"position_in_unique_constraint", position_in_parent(context, constraint, i)}})
          .finish();
    }
  }
}

}  // namespace baton::sql::system
