#include "sql/ddl/source_changes.h"

#include <absl/strings/str_join.h>

#include "catalog/call_digest.h"
#include "catalog/change_format.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "catalog/routine_reach.h"
#include "catalog/source_change.h"
#include "sql/bind/shown_expression.h"
#include "sql/bind/shown_signature.h"
#include "sql/ddl/table_data.h"
#include "types/io.h"
#include "types/likeness.h"

namespace baton::sql::ddl {
namespace {

using catalog::SourceChange;

// With the kinds as `after`.
std::vector<SourceChange::Share> shares_in(const catalog::Catalog& catalog, const Table& table) {
  std::vector<SourceChange::Share> shares;
  for (const catalog::Listing& listing : table.listings) {
    const catalog::Publication& publication = listing.publication;
    if (publication.via_partition_root
            ? catalog::published_as(catalog, table, listing).oid == table.oid
            : !table.partitioning) {
      shares.push_back({publication.oid, publication.name, 0, publication.kinds});
    }
  }
  return shares;
}

SourceChange listed_until_now(const catalog::Catalog& catalog, const Table& table) {
  SourceChange change{.kind = SourceChange::Kind::kListed, .shares = shares_in(catalog, table)};
  for (SourceChange::Share& share : change.shares) {
    std::swap(share.before, share.after);
  }
  return change;
}

// Adds the table's shares to those that the change has.
void log_source_change(Edit& edit, const catalog::Catalog& catalog, const Table& table,
                       SourceChange change) {
  std::ranges::copy(shares_in(catalog, table), std::back_inserter(change.shares));
  if (!change.shares.empty() && catalog::logs_source_changes(edit.transaction())) {
    change.table = table.oid;
    change.schema = catalog.schema_name(table.schema);
    change.name = table.name;
    edit.transaction().log_message(char{catalog::kSourceChange} + change.encode());
  }
}

void tell_ancestors(Edit& edit, Oid oid, SourceChange::Kind with_rows,
                    std::optional<SourceChange::Kind> without_rows = std::nullopt) {
  const CatalogPtr newest = edit.catalog();
  const Table& partition = newest->table(oid);
  if (partition.listings.empty() || partition.partition_of == catalog::kNoOid) {
    return;
  }
  if (const auto kind = has_rows(edit, oid) ? with_rows : without_rows) {
    for (const Table* above : catalog::lineage_of(*newest, newest->table(partition.partition_of))) {
      log_source_change(edit, *newest, *above,
                        {.kind = *kind,
                         .object_schema = newest->schema_name(partition.schema),
                         .object = partition.name});
    }
  }
}

}  // namespace

void log_listing(Edit& edit, const catalog::Catalog& before, const Table& table) {
  const Table* saved = before.find_table(table.oid);
  const auto terms = [](const catalog::Listing& listing) {
    const catalog::Publication& each = listing.publication;
    return std::tie(each.oid, each.name, each.kinds, each.via_partition_root);
  };
  if (saved != nullptr && !std::ranges::equal(saved->listings, table.listings, {}, terms, terms)) {
    log_source_change(edit, before, table, listed_until_now(before, *saved));
  }
  if (!table.listings.empty() &&
      (saved == nullptr || saved->name != table.name || saved->schema != table.schema ||
       saved->partition_of != table.partition_of)) {
    log_source_change(edit, before, table, {SourceChange::Kind::kNamed});
  }
}

void log_dropped(Edit& edit, const Table& table) {
  if (!table.listings.empty()) {
    const CatalogPtr newest = edit.catalog();
    Table unlisted = table;
    unlisted.listings.clear();
    log_source_change(edit, *newest, unlisted, listed_until_now(*newest, table));
  }
}

void log_attached(Edit& edit, Oid partition) {
  tell_ancestors(edit, partition, SourceChange::Kind::kRowsAttached);
}

void log_truncated(Edit& edit, Oid partition) {
  tell_ancestors(edit, partition, SourceChange::Kind::kRowsTruncated);
}

void log_detached(Edit& edit, Oid partition) {
  tell_ancestors(edit, partition, SourceChange::Kind::kRowsDetached,
                 SourceChange::Kind::kNoRowsDetached);
}

std::string published_formula(const catalog::Catalog& catalog, const Table& table,
                              const catalog::Column& column) {
  std::vector<catalog::FunctionText> functions;
  for (const catalog::Routine& each : catalog.routines()) {
    if (each.extension == catalog::kNoOid && !each.is_procedure && !each.aggregation) {
      functions.push_back({each.name, routine_arguments(each, false, catalog, {}),
                           routine_result(each, catalog, {}), each.body, each.strict,
                           absl::StrJoin(each.settings, " ")});
    }
  }
  return catalog::with_digest_of_calls(show_expression(column.generated_sql, &table, catalog, {}),
                                       functions);
}

void log_added_column(Edit& edit, const Table& table, const catalog::Column& column,
                      types::Value in_old_rows) {
  constexpr std::size_t kLongestValue = 64 << 10;
  const CatalogPtr newest = edit.catalog();
  SourceChange change{.kind = SourceChange::Kind::kColumnAdded, .object = column.name};
  if (column.is_generated()) {
    change.old_label = SourceChange::kAsFormula;
    change.new_label = published_formula(*newest, table, column);
    change.new_label.resize(std::min(change.new_label.size(), kLongestValue));  // So it differs.
  } else if (!in_old_rows.is_null()) {
    const std::string text = types::to_text(in_old_rows, column.type.id,
                                            types::as_in_a_stream(edit.context().functions));
    const bool is_long = text.size() > kLongestValue;
    change.old_label = is_long ? SourceChange::kAsDigest : SourceChange::kAsText;
    change.new_label = is_long ? SourceChange::digest_of(text) : text;
  }
  log_source_change(edit, *newest, table, std::move(change));
}

void log_changed_formulas(Edit& edit, const catalog::Catalog& before) {
  const CatalogPtr newest = edit.catalog();
  if (!newest->has_publications()) {
    return;
  }
  std::set<Oid> users;
  for (const catalog::Routine& routine : before.routines()) {
    std::ranges::copy(newest->users_of(routine.oid), std::inserter(users, users.end()));
  }
  for (const Oid user : users) {
    const Table* table = newest->find_table(user);
    if (table == nullptr || table->listings.empty()) {
      continue;
    }
    for (const catalog::ColumnPosition position : table->live_columns()) {
      const catalog::Column& column = table->columns[position];
      if (const std::vector<Oid> called = catalog::objects_in(column.generated_sql);
          catalog::hash_of_routines(before, called, catalog::Reach::kNamed) !=
          catalog::hash_of_routines(*newest, called, catalog::Reach::kNamed)) {
        log_source_change(edit, *newest, *table,
                          {.kind = SourceChange::Kind::kFormulaChanged, .object = column.name});
      }
    }
  }
}

void log_renamed_label(Edit& edit, const Table& table, const types::EnumType& type,
                       const std::string& from, const std::string& to) {
  log_source_change(edit, *edit.catalog(), table,
                    {.kind = SourceChange::Kind::kLabelRenamed,
                     .object = type.name,
                     .old_label = from,
                     .new_label = to});
}

}  // namespace baton::sql::ddl
