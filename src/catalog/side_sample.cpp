#include "catalog/side_sample.h"

#include <array>

#include "catalog/row_layout.h"
#include "log/file_format.h"
#include "txn/scan.h"

namespace baton::catalog {

std::vector<bool> columns_in_side_tree(const txn::View& view, const Table& table) {
  constexpr std::size_t kRowsAtPlace = 16;
  constexpr double kMostSearched = 0.001;  // The table may be mostly deleted rows.
  std::array<double, 16> places{};
  for (std::size_t i = 0; i < places.size(); ++i) {
    places[i] = static_cast<double>(i) / places.size();
  }
  const txn::TreeView rows = view.of(table.tree).for_use(txn::ReadUse::kEstimate);
  const double reach = std::max(kMostSearched, kRowsAtPlace / (rows.estimate_entries() + 1));
  rows.fetch_near(places);
  RowLayouts layouts(table);
  std::vector<bool> is_there(table.columns.size());
  txn::Scan scan(rows, {}, txn::Direction::kForward);
  for (const double place : places) {
    const auto upper =
        place + reach < 1 ? std::optional(rows.key_near(place + reach)) : std::nullopt;
    scan.restart({rows.key_near(place), upper});
    log::is_undamaged([&] {
      for (const txn::Entry& row : scan.next(kRowsAtPlace)) {
        const RowLayout& layout = layouts.of(row.value);
        for (const ColumnPosition position : layout.variable) {
          is_there[position] =
              is_there[position] || layout.slots[position].load_variable(row.value.data()).large;
        }
      }
    });
  }
  return is_there;
}

}  // namespace baton::catalog
