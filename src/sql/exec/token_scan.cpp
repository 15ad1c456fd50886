#include "sql/exec/token_scan.h"

#include "catalog/keys.h"
#include "runtime/task.h"

namespace baton::sql::exec {

std::optional<std::string_view> TokenScan::List::seek(const txn::TreeView& index,
                                                      std::string_view row_key) {
  constexpr std::size_t kEntriesAtOnce = 64;
  const auto row_of = [&](const txn::Entry& entry) { return entry.key.substr(token.size()); };
  entries = {std::ranges::lower_bound(entries, row_key, {}, row_of), entries.end()};
  if (entries.empty() && !has_ended) {
    runtime::yield_point();
    const std::string lower = token + std::string(row_key);
    std::string upper = token;
    const txn::KeyRange range{
        lower, catalog::skip_past(upper) ? std::optional<std::string_view>(upper) : std::nullopt};
    scan ? scan->restart(range) : void(scan.emplace(index, range, txn::Direction::kForward));
    entries = scan->next(kEntriesAtOnce);
    has_ended = entries.empty();
  }
  return has_ended ? std::nullopt : std::optional(row_of(entries.front()));
}

TokenScan::TokenScan(const plan::TableScan& scan, State& state)
    : scan_(scan), state_(state), fetcher_(*scan.table->table, *scan.searches.front().index) {
  for (const plan::TokenSearch& search : scan.searches) {
    operands_.push_back(make_evaluator(search.operand, {state}));
  }
}

// Each open list keeps a copy of a leaf, so their number has a bound.
void TokenScan::add_groups(const plan::TokenSearch& search, Value operand) {
  constexpr std::size_t kMostGroups = 12;
  constexpr std::size_t kMostInGroup = 100;
  const types::Tokens tokens =
      operand.is_null() ? types::Tokens()
                        : types::tokens_sought(search.index->parts[search.part].tokens, search.test,
                                               operand, search.operand->type.id);
  const bool shares_group = operand.is_null() || types::needs_only_one(search.test);
  if (groups_.size() == kMostGroups || (shares_group && tokens.size() > kMostInGroup)) {
    return;
  }
  if (shares_group) {
    groups_.emplace_back();
  }
  for (const std::uint64_t token : tokens) {
    if (shares_group || groups_.size() < kMostGroups) {
      List& list = (shares_group ? groups_.back() : groups_.emplace_back()).emplace_back();
      list.tree = search.index->tree;
      catalog::append_number(catalog::token_in_part(token, search.part), list.token);
    }
  }
}

bool TokenScan::start(const txn::KeyRange& range) {
  groups_.clear();
  row_key_ = range.lower;
  end_ = range.upper;
  Arena arena;
  for (std::size_t i = 0; i < operands_.size(); ++i) {
    add_groups(scan_.searches[i], operands_[i]->scalar(arena));
  }
  return !groups_.empty();
}

bool TokenScan::advance_to_match() {
  for (std::size_t agreeing = 0, next = 0; agreeing < groups_.size(); ++agreeing) {
    std::optional<std::string_view> least;
    for (List& list : groups_[next++ % groups_.size()]) {
      const std::optional<std::string_view> found =
          list.seek(state_.view().of(list.tree).for_use(use_), row_key_);
      least = found && (!least || *found < *least) ? found : least;
    }
    if (!least || (end_ && *least >= *end_)) {
      return false;
    }
    if (*least != row_key_) {
      row_key_ = *least;
      agreeing = 0;
    }
  }
  return true;
}

std::span<const txn::Entry> TokenScan::next(std::size_t wanted, Arena& arena) {
  for (; fetcher_.queued() < wanted && advance_to_match(); row_key_ += '\0') {
    fetcher_.add_row_key(arena.copy(row_key_));
  }
  return fetcher_.rows_of({}, state_.view(), arena);
}

}  // namespace baton::sql::exec
