// What the catalog shows of publications, which is how a subscriber learns what to copy.
#include <set>

#include "catalog/change_format.h"
#include "catalog/partitions.h"
#include "sql/system/functions.h"
#include "sql/system/row_builder.h"
#include "sql/system/table_rows.h"
#include "types/row_list.h"

namespace baton::sql::system {
namespace {

using catalog::Listing;
using catalog::RowSink;
using catalog::Table;
using catalog::VirtualContext;
using types::Value;
using enum types::TypeId;

template <typename Visit>
void for_each_listing(const catalog::Catalog& catalog, Visit visit) {
  for (const catalog::TablePtr& table : catalog.tables()) {
    for (const Listing& listing : table->listings) {
      visit(*table, listing);
    }
  }
}

// Whether changes come under the table's own name.
bool is_streamed(const catalog::Catalog& catalog, const Table& table, const Listing& listing) {
  return listing.publication.via_partition_root
             ? catalog::published_as(catalog, table, listing).oid == table.oid
             : !table.partitioning;
}

// A partition is left out if one of the publications gives its changes as a table's above it.
void list_tables(const types::Call& call, std::span<const Value> names, types::RowList& rows) {
  const catalog::Catalog& catalog = host_of(call).catalog_of_names();
  std::set<types::Oid> publications;
  for (const Value name : names) {
    if (!name.is_null()) {
      publications.insert(catalog.resolve_publication(name.as_bytes()).oid);
    }
  }
  std::set<types::Oid> tables;
  for_each_listing(catalog, [&](const Table& table, const Listing& listing) {
    if (publications.contains(listing.publication.oid) && is_streamed(catalog, table, listing)) {
      tables.insert(table.oid);
    }
  });
  for (const types::Oid table : tables) {
    if (std::ranges::count_if(catalog::lineage_of(catalog, catalog.table(table)),
                              [&](const Table* each) { return tables.contains(each->oid); }) == 1) {
      rows.add(Value::of_int(table));
      rows.add(Value::null());  // Every column,
      rows.add(Value::null());  // and every row.
    }
  }
}

}  // namespace

void pg_publication_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for (const catalog::Publication& publication : context.catalog.publications()) {
    const auto has = [&](catalog::ChangeKind kind) { return (publication.kinds & kind) != 0; };
    rows.add({{"oid", publication.oid},
              {"pubname", publication.name},
              {"pubowner", catalog::kBootstrapRole},
              {"puballtables", publication.all_tables},
              {"pubinsert", has(catalog::kInsertChange)},
              {"pubupdate", has(catalog::kUpdateChange)},
              {"pubdelete", has(catalog::kDeleteChange)},
              {"pubtruncate", has(catalog::kTruncateChange)},
              {"pubviaroot", publication.via_partition_root}});
  }
}

void pg_publication_rel_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for_each_listing(context.catalog, [&](const Table& table, const Listing& listing) {
    if (!listing.publication.all_tables && listing.oid != catalog::kNoOid) {
      rows.add(
          {{"oid", listing.oid}, {"prpubid", listing.publication.oid}, {"prrelid", table.oid}});
    }
  });
}

void pg_publication_tables_rows(const VirtualContext& context, RowSink& sink) {
  RowBuilder rows(context, sink);
  for_each_listing(context.catalog, [&](const Table& table, const Listing& listing) {
    if (!is_streamed(context.catalog, table, listing)) {
      return;
    }
    std::vector<Value> names;
    for (const catalog::ColumnPosition column : table.live_columns()) {
      names.push_back(Value::of_bytes(table.columns[column].name));
    }
    rows.add({{"pubname", listing.publication.name},
              {"schemaname", context.catalog.schema_name(table.schema)},
              {"tablename", table.name},
              {"attnames", types::make_array(kName, names, context.arena)}});
  });
}

void add_publication_functions(types::Registry& registry) {
  const auto add_lister = [&](types::TypeId names, types::RowSourceOpener open) {
    registry.set_function("pg_get_publication_tables", {names}, kRecord, open)
        .with_columns({{"relid", kOid}, {"attrs", kInt2Vector}, {"qual", kNodeTree}})
        .stable();
  };
  add_lister(kText, types::list_opener([](types::Row row, types::RowList& rows) {
               list_tables(row.call, std::array{row[0]}, rows);
             }));
  add_lister(types::array_of(kText), types::list_opener([](types::Row row, types::RowList& rows) {
               list_tables(row.call, types::Array::unpack(row[0]).elements, rows);
             }));
  registry
      .function("pg_get_replica_identity_index", {kRegClass}, kRegClass,
                [](const types::Call& call, types::Oid oid) -> std::optional<types::Oid> {
                  const Table* table = host_of(call).catalog_of_names().find_table(oid);
                  const catalog::Index* index = table ? catalog::identity_index(*table) : nullptr;
                  return index ? std::optional(index->oid) : std::nullopt;
                })
      .stable();
}

}  // namespace baton::sql::system
