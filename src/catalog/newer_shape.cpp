#include "catalog/newer_shape.h"

#include <algorithm>
#include <ranges>

namespace baton::catalog {
namespace {

bool keeps_columns(const Table& seen, const Table& newest) {
  const auto is_same = [](const Column& a, const Column& b) {
    return a.name == b.name && a.type.id == b.type.id && a.dropped == b.dropped;
  };
  return std::ranges::mismatch(seen.columns, newest.columns, is_same).in1 == seen.columns.end();
}

bool has_what_it_names(const Catalog& snapshot, const Table& seen, const Table& newest) {
  const auto exists = [&](Oid oid) { return oid == kNoOid || snapshot.find_table(oid) != nullptr; };
  const auto is_built_in = [](const Column& column) { return raw(column.type.id) < kFirstUserOid; };
  return std::ranges::all_of(newest.columns | std::views::drop(seen.columns.size()), is_built_in) &&
         std::ranges::all_of(newest.columns, [&](const Column& column) {
           return exists(column.identity_sequence) &&
                  std::ranges::all_of(column.default_uses, exists);
         });
}

// Upserts and foreign keys look rows up by these, in the snapshot too.
bool keeps_keys(const Table& seen, const Table& newest) {
  const auto unique_trees = [](const Table& table) {
    return table.indexes | std::views::filter([](const Index& index) {
             return index.is_declared_unique() && index.readable;
           }) |
           std::views::transform(&Index::tree);
  };
  return std::ranges::equal(unique_trees(seen), unique_trees(newest)) &&
         std::ranges::equal(seen.foreign_keys, newest.foreign_keys, {}, &ForeignKey::oid,
                            &ForeignKey::oid) &&
         seen.referenced_by == newest.referenced_by;
}

}  // namespace

TablePtr adapt_newer_shape(const Catalog& snapshot, const Table& newest) {
  const Table& seen = snapshot.table(newest.oid);
  if (seen.kind != TableKind::kTable || seen.tree != newest.tree || seen.schema != newest.schema ||
      seen.name != newest.name || !keeps_columns(seen, newest) || !keeps_keys(seen, newest) ||
      !has_what_it_names(snapshot, seen, newest) ||
      !std::ranges::equal(seen.listings, newest.listings, {}, &Listing::oid, &Listing::oid)) {
    return nullptr;
  }
  auto adapted = std::make_shared<Table>(newest);
  adapted->revision = seen.revision;
  for (Index& index : adapted->indexes) {
    const auto known = std::ranges::find(seen.indexes, index.tree, &Index::tree);
    index.readable = index.readable && known != seen.indexes.end() && known->readable;
  }
  return adapted;
}

}  // namespace baton::catalog
