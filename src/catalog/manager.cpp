#include "catalog/manager.h"

#include <algorithm>
#include <array>
#include <mutex>

#include "catalog/shape_rows.h"
#include "catalog/virtual_table.h"

namespace baton::catalog {
namespace {

// Columns: last_value, log_cnt, is_called.
void sequence_row(const VirtualContext& context, RowSink& sink) {
  const CounterState state = context.session.read_sequence(context.table);
  sink.add(std::array{types::Value::of_int(state.last), types::Value::of_int(0),
                      types::Value::of_bool(state.called)});
}

}  // namespace

Manager::Manager(std::vector<Table> system_tables) {
  for (Table& table : system_tables) {
    system_tables_.push_back(std::make_shared<const Table>(std::move(table)));
  }
}

CatalogPtr Manager::committed(const txn::View& view) {
  const Lsn version = view.schema_version();
  if (CatalogPtr cached = find_cached(version)) {
    return cached;
  }
  const std::scoped_lock loading(loading_);
  if (CatalogPtr cached = find_cached(version)) {
    return cached;
  }
  CatalogPtr loaded = load(view);
  CatalogPtr evicted;  // Freed after the spin lock is released.
  const std::scoped_lock lock(lock_);
  cache_.emplace_front(version, loaded);
  if (cache_.size() > kCachedCatalogs) {
    evicted = std::move(cache_.back().second);
    cache_.pop_back();
  }
  return loaded;
}

CatalogPtr Manager::load(const txn::View& view) {
  StoredShapes shapes = read_shapes(view);
  shapes.schemas.push_back({kSystemSchema, "pg_catalog"});
  shapes.schemas.push_back({kInformationSchema, "information_schema"});
  std::vector<TablePtr> tables = system_tables_;
  for (Table& table : shapes.tables) {
    if (table.kind == TableKind::kSequence) {
      table.virtual_rows = sequence_row;
    }
    tables.push_back(std::make_shared<const Table>(std::move(table)));
  }
  return std::make_shared<const Catalog>(std::move(shapes.schemas), std::move(tables));
}

CatalogPtr Manager::find_cached(Lsn version) {
  const std::scoped_lock lock(lock_);
  const auto found = std::ranges::find(cache_, version, &std::pair<Lsn, CatalogPtr>::first);
  if (found == cache_.end()) {
    return nullptr;
  }
  std::rotate(cache_.begin(), found, found + 1);
  return cache_.front().second;
}

}  // namespace baton::catalog
