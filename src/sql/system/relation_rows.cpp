// The system tables that describe relations, their columns and their constraints.
#include <fmt/format.h>

#include <cmath>

#include "catalog/generated_columns.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/bind/definition.h"
#include "sql/bind/shown_expression.h"
#include "sql/ddl/inheritance.h"
#include "sql/system/acl_text.h"
#include "sql/system/constraint_list.h"
#include "sql/system/definitions.h"
#include "sql/system/operator_classes.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/tree_size.h"
#include "sql/system/wanted_tables.h"
#include "sql/system/well_known.h"

namespace baton::sql::system {
namespace {

using catalog::Column;
using catalog::ColumnPosition;
using catalog::Index;
using catalog::IndexPart;
using catalog::Oid;
using catalog::RowSink;
using catalog::Table;
using catalog::TableKind;
using catalog::TablePtr;
using catalog::VirtualContext;
using types::TypeId;
using types::Value;

// Clients multiply relpages by PostgreSQL's block size.
constexpr double kBlockBytes = 8192;

int number_of(ColumnPosition position) { return position + 1; }

char kind_letter(const Table& table) {
  if (table.partitioning || table.is_materialized()) {
    return table.partitioning ? 'p' : 'm';
  }
  return table.kind == TableKind::kComposite  ? 'c'
         : table.kind == TableKind::kView     ? 'v'
         : table.kind == TableKind::kSequence ? 'S'
                                              : 'r';
}

char action_letter(catalog::KeyAction action) { return "arcnd"[raw(action)]; }

RowBuilder& start_class(RowBuilder& rows, const VirtualContext& context, catalog::Relation relation,
                        TreeId tree) {
  tree = relation.table->partitioning ? TreeId{} : tree;
  const TreeSize size = estimate_size(context.view, tree);
  const catalog::Rights& rights = context.catalog.rights();
  return rows.start(
      {{"oid", relation.oid()},
       {"relname", relation.name()},
       {"relnamespace", relation.table->schema},
       {"relowner", rights.access(relation.table->oid).owner},
       {"relacl", acl_value(rights.access(relation.oid()).acl, rights, context.arena)},
       {"relfilenode", static_cast<Oid>(tree)},
       {"relpages", static_cast<std::int32_t>(std::ceil(size.bytes / kBlockBytes))},
       {"reltuples", Value::of_double(static_cast<float>(std::round(size.entries)))},
       {"relpersistence", relation.table->is_temporary() ? 't' : 'p'},
       {"relispopulated", relation.index != nullptr || relation.table->is_populated},
       {"relhassubclass", !catalog::partitions_of(*relation.table).empty()},
       {"relreplident", 'n'}});
}

RowBuilder& start_attribute(RowBuilder& rows, Oid relation, std::string_view name, int number,
                            types::Type type) {
  const types::TypeInfo& info = types::type_info(type.id);
  return rows.start({{"attrelid", relation},
                     {"attname", name},
                     {"atttypid", type.id},
                     {"attstattarget", -1},
                     {"attlen", info.length},
                     {"attnum", number},
                     {"attndims", info.category == types::Category::kArray},
                     {"attcacheoff", -1},
                     {"atttypmod", type.declared().typmod},
                     {"attbyval", is_passed_by_value(info)},
                     {"attalign", 'c'},
                     {"attstorage", storage_letter(info)},
                     {"attislocal", true},
                     {"attcollation", collation_of(type.id)}});
}

Value column_acl(const VirtualContext& context, const Table& table, ColumnPosition column) {
  const catalog::Rights& rights = context.catalog.rights();
  const std::vector<catalog::Acl>& lists = rights.access(table.oid).columns;
  const bool has_any =
      column < lists.size() && !lists[column].empty() && !table.columns[column].dropped;
  return has_any ? acl_value(lists[column], rights, context.arena) : Value::null();
}

class Dependencies {
 public:
  Dependencies(const VirtualContext& context, RowSink& sink) : rows_(context, sink) {}

  void add(Oid catalog, Oid object, char type, Oid on_catalog, Oid on_object, int on_column = 0) {
    rows_.add({{"classid", catalog},
               {"objid", object},
               {"refclassid", on_catalog},
               {"refobjid", on_object},
               {"refobjsubid", on_column},
               {"deptype", type}});
  }

  void add_table(const catalog::Catalog& catalog, const Table& table) {
    add(kClassTable, table.oid, 'n', kNamespaceTable, table.schema);
    for (const Oid type : catalog::objects_used_by(table)) {
      if (catalog.find_enum(type) != nullptr) {
        add(kClassTable, table.oid, 'n', kTypeTable, types::oid_of(TypeId{type}));
      }
    }
    if (const Table* owner = catalog.find_table(table.sequence.owner_table)) {
      const ColumnPosition column = table.sequence.owner_column;
      add(kClassTable, table.oid, owner->columns[column].identity_sequence == table.oid ? 'i' : 'a',
          kClassTable, owner->oid, number_of(column));
    }
    if (table.partition_of != catalog::kNoOid) {
      add(kClassTable, table.oid, 'a', kClassTable, table.partition_of);
    }
    if (!table.view_sql.empty()) {
      add(kRuleTable, table.oid, 'i', kClassTable, table.oid);
      for (const Oid keyed : keys_grouped_by(table, catalog)) {
        add(kRuleTable, table.oid, 'n', kConstraintTable,
            catalog.table(keyed).declared_primary_key()->constraint_oid);
      }
    }
    for (const catalog::Dependency& use : table.view_uses) {
      add(kRuleTable, table.oid, 'n', kClassTable, use.relation);
    }
    for (const ColumnPosition position : table.live_columns()) {
      const Column& column = table.columns[position];
      if (!column.default_sql.empty()) {
        add(kDefaultTable, column.default_oid, 'a', kClassTable, table.oid, number_of(position));
      }
      for (const Oid used : column.default_uses) {
        add(kDefaultTable, column.default_oid, 'n', kClassTable, used);
      }
    }
    for (const Index& index : table.indexes) {
      if (index.constraint == catalog::IndexConstraint::kNone) {
        add(kClassTable, index.oid, 'a', kClassTable, table.oid);
      } else {
        add(kClassTable, index.oid, 'i', kConstraintTable, index.constraint_oid);
      }
    }
  }

  void add_constraint(const Constraint& constraint) {
    for (const ColumnPosition column : constraint.columns) {
      add(kConstraintTable, constraint.oid, 'a', kClassTable, constraint.table->oid,
          number_of(column));
    }
    if (constraint.check != nullptr) {
      for (const Oid named : catalog::relations_in(constraint.check->sql)) {
        add(kConstraintTable, constraint.oid, 'n', kClassTable, named);
      }
    }
    if (const catalog::ForeignKey* key = constraint.foreign_key) {
      add(kConstraintTable, key->oid, 'n', kClassTable, key->parent_index);
      for (const ColumnPosition column : key->parent_columns) {
        add(kConstraintTable, key->oid, 'n', kClassTable, key->parent, number_of(column));
      }
    }
  }

 private:
  RowBuilder rows_;
};

}  // namespace

void pg_class_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : wanted_tables(context)) {
    if (table->kind == TableKind::kDomain) {
      continue;
    }
    const bool stored = table->kind == TableKind::kTable;
    start_class(rows, context, {table}, table->tree)
        .set({{"relam", stored && !table->partitioning ? kHeapMethod : 0},
              {"relispartition", table->partition_of != catalog::kNoOid},
              {"relpartbound",
               RowBuilder::text_or_null(context.arena.copy(bound_mark(
                   *table, context.catalog,
                   const_cast<types::Host*>(dynamic_cast<const types::Host*>(&context.facts)))))},
              {"reltype", has_row_type(*table) ? types::row_type_of(table->oid) : TypeId::kInvalid},
              {"relhasindex", !table->indexes.empty()},
              {"relkind", kind_letter(*table)},
              {"relnatts", table->columns.size()},
              {"relchecks", table->checks.size()},
              {"relhasrules", !table->view_sql.empty() || !table->rules.empty()},
              {"relrowsecurity", table->row_security.enabled},
              {"relforcerowsecurity", table->row_security.forced},
              {"relhastriggers", has_triggers(*table)},
              {"relreplident", stored ? raw(table->replica_identity) : 'n'},
              {"reloptions", rows.texts(table->options)}})
        .finish();
    for (const Index& index : table->indexes) {
      start_class(rows, context, {table, &index}, index.tree)
          .set({{"relam", index.is_inverted()       ? kGinMethod
                          : index.excludes_overlaps ? kGistMethod
                                                    : kBtreeMethod},
                {"relkind", table->partitioning ? 'I' : 'i'},
                {"relispartition", index.inherits != catalog::kNoOid},
                {"relnatts", index.parts.size() + index.included.size()},
                {"reloptions", rows.texts(index.options)}})
          .finish();
    }
  }
}

void pg_attribute_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : wanted_tables(context)) {
    if (table->kind == TableKind::kDomain) {
      continue;
    }
    // A subscriber copies the columns that are not generated, and must get all that are streamed.
    const std::vector<catalog::ColumnPosition> streamed =
        context.facts.is_replication_session() ? catalog::published_columns(*table)
                                               : std::vector<catalog::ColumnPosition>();
    int number = 0;
    for (const Column& column : table->columns) {
      const bool shows_generated = column.is_generated() && !catalog::contains(streamed, number);
      start_attribute(rows, table->oid, column.name, number + 1, column.type)
          .set({{"atttypid", column.dropped ? TypeId::kInvalid : column.type.declared().id},
                {"attnotnull", column.not_null},
                {"atthasdef", !column.default_sql.empty() || column.is_generated()},
                {"atthasmissing", column.missing_value && !column.dropped},
                {"attgenerated", shows_generated ? 's' : '\0'},
                {"attidentity", "\0da"[raw(column.identity)]},
                {"attislocal", table->partition_of == catalog::kNoOid},
                {"attinhcount", table->partition_of != catalog::kNoOid && !column.dropped},
                {"attisdropped", column.dropped},
                {"attstorage", column.storage != catalog::ColumnStorage::kDefault
                                   ? raw(column.storage)
                                   : storage_letter(types::type_info(column.type.id))},
                {"attacl", column_acl(context, *table, number)}})
          .finish();
      ++number;
    }
    for (const Index& index : table->indexes) {
      number = 0;
      for (const IndexPart& part : listed_parts({table, &index})) {
        start_attribute(rows, index.oid, part.column ? table->columns[*part.column].name : "expr",
                        ++number, part.type)
            .finish();
      }
    }
  }
}

void pg_attrdef_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : wanted_tables(context)) {
    for (const ColumnPosition position : table->live_columns()) {
      const Column& column = table->columns[position];
      if (!column.default_sql.empty() || column.is_generated()) {
        rows.add({{"oid", column.default_oid},
                  {"adrelid", table->oid},
                  {"adnum", number_of(position)},
                  {"adbin", with_literals_type(
                                column.is_generated() ? column.generated_sql : column.default_sql,
                                column.type)}});
      }
    }
  }
}

void pg_index_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Table* table : wanted_tables(context)) {
    for (const Index& index : table->indexes) {
      const auto vector = [&](TypeId element, auto number) {
        return rows.numbers(element, 0, index.parts, number);
      };
      using Part = const IndexPart&;
      rows.add(
          {{"indexrelid", index.oid},
           {"indrelid", table->oid},
           {"indnatts", index.parts.size() + index.included.size()},
           {"indnkeyatts", index.parts.size()},
           {"indisunique", index.is_declared_unique()},
           {"indnullsnotdistinct", !index.nulls_distinct},
           {"indisprimary", index.is_declared_primary()},
           {"indisexclusion", index.is_exclusion()},
           {"indimmediate", !index.is_deferrable()},
           // Or else pg_dump would leave out an index that only waits for its upgrade.
           {"indisvalid", index.readable || (index.fault == catalog::IndexFault::kPostponed &&
                                             index.fault != catalog::IndexFault::kMisfits)},
           {"indisreplident", index.oid == table->identity_index},
           {"indisready", true},
           {"indislive", true},
           {"indkey", rows.numbers(TypeId::kInt2, 0, listed_parts({table, &index}),
                                   [](Part p) { return p.column ? number_of(*p.column) : 0; })},
           {"indcollation", vector(TypeId::kOid, [](Part p) { return collation_of(p.type.id); })},
           {"indclass", vector(TypeId::kOid, [](Part p) { return operator_class_of(p.type.id); })},
           {"indoption",
            vector(TypeId::kInt2,
                   [](Part p) { return (p.descending ? 1 : 0) | (p.nulls_first ? 2 : 0); })},
           {"indexprs", RowBuilder::text_or_null(index_expressions(index))},
           {"indpred", RowBuilder::text_or_null(index.predicate_sql)}});
    }
  }
}

void pg_constraint_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const Constraint& constraint : constraints_of(wanted_tables(context))) {
    const bool is_inherited =
        ddl::is_inherited_constraint(context.catalog, *constraint.table, constraint.name);
    rows.start({{"oid", constraint.oid},
                {"conname", constraint.name},
                {"connamespace", constraint.table->schema},
                {"contype", constraint.type},
                {"condeferrable", constraint.is_deferrable()},
                {"condeferred", constraint.is_deferred()},
                {"convalidated", constraint.validated},
                {"conrelid", constraint.table->oid},
                {"confupdtype", ' '},
                {"confdeltype", ' '},
                {"confmatchtype", ' '},
                {"conislocal", !is_inherited},
                {"coninhcount", is_inherited},
                {"connoinherit", constraint.check == nullptr && !is_inherited &&
                                     !(constraint.foreign_key && constraint.table->partitioning)},
                {"conkey", rows.numbers(TypeId::kInt2, 1, constraint.columns, number_of)}});
    if (const catalog::ForeignKey* key = constraint.foreign_key) {
      rows.set({{"conindid", key->parent_index},
                {"conparentid", key->inherits},
                {"confrelid", key->parent},
                {"confupdtype", action_letter(key->on_update)},
                {"confdeltype", action_letter(key->on_delete)},
                {"confmatchtype", key->match_full ? 'f' : 's'},
                {"confkey", rows.numbers(TypeId::kInt2, 1, key->parent_columns, number_of)}});
    } else if (constraint.check != nullptr) {
      rows.set({{"conbin", constraint.check->sql}});
      if (constraint.table->is_type()) {
        rows.set({{"conrelid", 0},
                  {"contypid", types::row_type_of(constraint.table->oid)},
                  {"conkey", Value::null()}});
      }
    } else if (constraint.index != nullptr) {
      const Index* whole = context.catalog.find_relation(constraint.index->inherits).index;
      rows.set({{"conindid", constraint.index->oid},
                {"conparentid", whole != nullptr ? whole->constraint_oid : catalog::kNoOid}});
    }
    rows.finish();
  }
}

// By a view's rule, pg_dump learns that it must put off the view's query until a key exists.
void pg_rewrite_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const TablePtr& table : context.catalog.tables()) {
    if (!table->view_sql.empty()) {
      rows.add({{"oid", table->oid},
                {"rulename", "_RETURN"},
                {"ev_class", table->oid},
                {"ev_type", '1'},
                {"ev_enabled", 'O'},
                {"is_instead", true},
                {"ev_action", table->view_sql}});
    }
    for (const catalog::Rule& rule : table->rules) {
      rows.add({{"oid", rule.oid},
                {"rulename", rule.name},
                {"ev_class", table->oid},
                {"ev_type", rule.ignored == catalog::kUpdateChange   ? '2'
                            : rule.ignored == catalog::kInsertChange ? '3'
                                                                     : '4'},
                {"ev_enabled", 'O'},
                {"is_instead", true}});
    }
  }
}

void pg_sequence_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const TablePtr& table : context.catalog.tables()) {
    const catalog::Sequence& sequence = table->sequence;
    if (table->kind == TableKind::kSequence) {
      rows.add({{"seqrelid", table->oid},
                {"seqtypid", sequence.type.id},
                {"seqstart", sequence.start},
                {"seqincrement", sequence.increment},
                {"seqmax", sequence.max},
                {"seqmin", sequence.min},
                {"seqcache", sequence.cache},
                {"seqcycle", sequence.cycle}});
    }
  }
}

void pg_depend_rows(const VirtualContext& context, RowSink& sink) {
  const std::vector<const Table*> tables = wanted_tables(context);
  add_routine_dependencies(context, sink);
  Dependencies dependencies(context, sink);
  for (const types::EnumType& type : context.catalog.enums()) {
    dependencies.add(kTypeTable, types::oid_of(type.id()), 'n', kNamespaceTable, type.schema);
  }
  for (const Table* table : tables) {
    if (table->kind != TableKind::kSystem) {
      dependencies.add_table(context.catalog, *table);
    }
  }
  for (const Constraint& constraint : constraints_of(tables)) {
    dependencies.add_constraint(constraint);
  }
}

}  // namespace baton::sql::system
