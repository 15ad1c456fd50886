#include "tree/row_loans.h"

#include <algorithm>

#include "tree/excerpt.h"

namespace baton::tree {

bool RowLoans::add(std::size_t number, PageId leaf, std::string_view key) {
  if (!forest_.pool.bypass().suits(leaf)) {
    return false;
  }
  rows_.push_back({number, leaf, key});
  return true;
}

void RowLoans::ask() {
  if (rows_.empty()) {
    return;
  }
  loans_ = std::make_shared_for_overwrite<pages::Loan[]>(rows_.size());
  absl::InlinedVector<std::shared_ptr<pages::Loan>, kLookupsInFlight> each;
  for (pages::Loan* loan = loans_.get(); const Row& row : rows_) {
    loan->page = row.leaf;
    loan->wish = Wish{tree_, row.key}.encode();
    each.emplace_back(loans_, loan++);
  }
  forest_.pool.bypass().ask(each);
}

Lookup RowLoans::take(std::size_t number, std::string_view key, Stamp& stamp, std::string& value) {
  const auto found = std::ranges::lower_bound(rows_, number, {}, &Row::number);
  if (found == rows_.end() || found->number != number) {
    return Lookup::kLeafChanged;
  }
  pages::Bypass& bypass = forest_.pool.bypass();
  pages::Loan& loan = loans_[found - rows_.begin()];
  const Lookup lookup = copy_entry(await_excerpts(bypass, loan).front(), stamp, value);
  if (lookup == Lookup::kFound) {
    forest_.rows.offer(
        loan.page, [&] { return bypass.is_still_newest(loan); }, tree_, key, stamp, value);
  }
  return lookup;
}

bool read_or_borrow_entry(Forest& forest, TreeId tree, std::string_view key, Stamp& stamp,
                          std::string& value) {
  if (const std::optional<PageId> leaf = guess_leaf(forest, tree, key);
      leaf && !forest.pool.is_cached(*leaf)) {
    if (forest.rows.is_in_use() && forest.rows.find(tree, key, stamp, value)) {
      ++forest.rows.hits;
      return true;
    }
    if (RowLoans loans(forest, tree); loans.add(0, *leaf, key)) {
      loans.ask();
      if (const Lookup lookup = loans.take(0, key, stamp, value); lookup != Lookup::kLeafChanged) {
        return lookup == Lookup::kFound;
      }
    }
  }
  return read_entry(forest, tree, key, stamp, value);
}

}  // namespace baton::tree
