#include "catalog/child_forecast.h"

#include <algorithm>

#include "runtime/task.h"

namespace baton::catalog {

ChildForecast::ChildForecast(DeferredChecks& checks, const Table& child, const ForeignKey& key,
                             const txn::View& view,
                             absl::FunctionRef<ChildFinder::Key(Arena&)> next_key)
    : checks_(checks),
      tree_(child.tree),
      foreign_key_(key.oid),
      finder_(child, key, checks.make_overflow) {
  constexpr std::size_t kMostKeys = 1024;
  for (std::size_t count = 0; count < kMostKeys && (count == 0 || !finder_.is_full()); ++count) {
    const ChildFinder::Key next = next_key(finder_.arena());
    if (next.empty()) {
      break;
    }
    if (finder_.add(next)) {
      found_.emplace_back();
    }
  }
  std::size_t bytes = 0;
  finder_.for_each(view, false, [&](std::size_t number, const std::string& row) {
    if (number >= found_.size() || found_[number].has_more) {
      return;
    }
    found_[number].rows.push_back(row);
    for (bytes += sizeof(std::string) + row.size();
         bytes > KeyQueue::kBlockBytes && found_.size() > 1; found_.pop_back()) {
      for (const std::string& dropped : found_.back().rows) {
        bytes -= sizeof(std::string) + dropped.size();
      }
    }
    found_.front().has_more = bytes > KeyQueue::kBlockBytes;
  });
  checks.forecasts.push_back(this);
}

ChildForecast::~ChildForecast() { std::erase(checks_.forecasts, this); }

bool ChildForecast::covers(ChildFinder::Key key) const {
  return finder_.number_of(key).value_or(SIZE_MAX) < found_.size();
}

const std::vector<std::string>* ChildForecast::children_of(ChildFinder::Key key,
                                                           const txn::View& view) {
  const std::size_t number = finder_.number_of(key).value();
  std::string value;
  const auto still_has_key = [&](const std::string& row) {
    runtime::yield_point();
    return view.of(tree_).read(row, value) && finder_.number_of({row, value}, view) == number;
  };
  const auto& [rows, has_more] = found_[number];
  return !has_more && std::ranges::all_of(rows, still_has_key) ? &rows : nullptr;
}

void ChildForecast::note_new_child(Oid foreign_key, ChildFinder::Key key) {
  if (foreign_key == foreign_key_ && covers(key)) {
    found_[finder_.number_of(key).value()].has_more = true;
  }
}

}  // namespace baton::catalog
