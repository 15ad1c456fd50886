// The system tables and functions that describe partitions.
#include <fmt/format.h>

#include "catalog/partitions.h"
#include "sql/system/definitions.h"
#include "sql/system/functions.h"
#include "sql/system/operator_classes.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "sql/system/well_known.h"
#include "types/row_list.h"

namespace baton::sql::system {
namespace {

using catalog::Oid;
using catalog::Relation;
using catalog::Table;
using types::Value;

// The table or index that it is a partition of, if any.
Relation whole_of(const catalog::Catalog& catalog, Relation part) {
  return catalog.find_relation(part.index != nullptr ? part.index->inherits
                                                     : part.table->partition_of);
}

// Empty unless it is partitioned, or a partition.
Relation in_tree(const types::Call& call, Oid oid) {
  const catalog::Catalog& catalog = host_of(call).catalog_of_names();
  const Relation found = catalog.find_relation(oid);
  return found && (found.table->partitioning || whole_of(catalog, found)) ? found : Relation();
}

std::vector<Oid> ancestors_of(const types::Call& call, Oid oid) {
  std::vector<Oid> lineage;
  for (Relation each = in_tree(call, oid); each;
       each = whole_of(host_of(call).catalog_of_names(), each)) {
    lineage.push_back(each.oid());
  }
  return lineage;
}

void list_tree(types::Row row, types::RowList& list) {
  const catalog::Catalog& catalog = host_of(row.call).catalog_of_names();
  const Relation top = in_tree(row.call, row[0].as_int());
  if (!top) {
    return;
  }
  const std::size_t top_depth = catalog::lineage_of(catalog, *top.table).size();
  for (const Table* table : catalog::family_of(catalog, *top.table)) {
    const Relation each{
        table, top.index != nullptr ? catalog::part_of_index(catalog, *table, top.oid()) : nullptr};
    if (top.index == nullptr || each.index != nullptr) {
      const Relation whole = whole_of(catalog, each);
      list.add(Value::of_int(each.oid()));
      list.add(whole ? Value::of_int(whole.oid()) : Value::null());
      list.add(Value::of_bool(!table->partitioning));
      list.add(Value::of_int(
          static_cast<std::int64_t>(catalog::lineage_of(catalog, *table).size() - top_depth)));
    }
  }
}

std::optional<std::string> key_definition(const types::Call& call, Oid oid) {
  Host& host = host_of(call);
  const Table* table = host.catalog_of_names().find_table(oid);
  if (table == nullptr || !table->partitioning) {
    return std::nullopt;
  }
  std::vector<std::string> parts;
  for (const catalog::IndexPart& part : table->partitioning->key.parts) {
    parts.push_back(
        Definitions(host.catalog_of_names(), host.facts().search_path()).index_part(*table, part));
  }
  const char strategy = raw(table->partitioning->strategy);
  return fmt::format("{} ({})", strategy == 'r' ? "RANGE" : (strategy == 'l' ? "LIST" : "HASH"),
                     fmt::join(parts, ", "));
}

}  // namespace

void pg_inherits_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  const auto add = [&](Oid part, Oid whole) {
    if (whole != catalog::kNoOid) {
      rows.add({{"inhrelid", part}, {"inhparent", whole}, {"inhseqno", 1}});
    }
  };
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    add(table->oid, table->partition_of);
    for (const catalog::Index& index : table->indexes) {
      add(index.oid, index.inherits);
    }
  }
}

void pg_partitioned_table_rows(const catalog::VirtualContext& context, catalog::RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::TablePtr& table : context.catalog.tables()) {
    if (const std::optional<catalog::Partitioning>& partitioning = table->partitioning) {
      using Part = const catalog::IndexPart&;
      const auto vector = [&](types::TypeId element, auto number) {
        return rows.numbers(element, 0, partitioning->key.parts, number);
      };
      rows.add({{"partrelid", table->oid},
                {"partstrat", partitioning->strategy},
                {"partnatts", partitioning->key.parts.size()},
                {"partdefid", partitioning->default_partition},
                {"partattrs",
                 vector(types::TypeId::kInt2, [](Part p) { return p.column ? *p.column + 1 : 0; })},
                {"partclass",
                 vector(types::TypeId::kOid, [](Part p) { return operator_class_of(p.type.id); })},
                {"partcollation",
                 vector(types::TypeId::kOid, [](Part p) { return collation_of(p.type.id); })},
                {"partexprs", RowBuilder::text_or_null(index_expressions(partitioning->key))}});
    }
  }
}

void add_partition_functions(types::Registry& registry) {
  using enum types::TypeId;
  registry
      .function("pg_get_partkeydef", {kOid}, kText,
                [](const types::Call& call, Oid oid) { return key_definition(call, oid); })
      .stable();
  registry
      .function("pg_partition_root", {kRegClass}, kRegClass,
                [](const types::Call& call, Oid oid) {
                  const std::vector<Oid> lineage = ancestors_of(call, oid);
                  return lineage.empty() ? std::nullopt : std::optional(lineage.back());
                })
      .stable();
  registry
      .set_function(
          "pg_partition_tree", {kRegClass}, kRegClass,
          types::list_opener([](types::Row row, types::RowList& list) { list_tree(row, list); }))
      .with_columns(
          {{"relid", kRegClass}, {"parentrelid", kRegClass}, {"isleaf", kBool}, {"level", kInt4}})
      .stable();
  registry
      .set_function("pg_partition_ancestors", {kRegClass}, kRegClass,
                    types::list_opener([](types::Row row, types::RowList& list) {
                      for (const Oid oid : ancestors_of(row.call, row[0].as_int())) {
                        list.add(Value::of_int(oid));
                      }
                    }))
      .with_columns({{"relid", kRegClass}})
      .stable();
}

}  // namespace baton::sql::system
