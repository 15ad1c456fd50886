#include "sql/ddl/orphan_search.h"

#include <algorithm>

namespace baton::sql::ddl {

void OrphanSearch::add(std::span<const types::Value> row) {
  constexpr std::size_t kMostWaiting = 128;
  const std::size_t nulls = catalog::gather_key(key_.columns, row, values_);
  if (nulls > 0 && (!key_.match_full || nulls == values_.size())) {
    return;
  }
  buffer_.clear();
  for (const types::Value value : values_) {
    types::pack_value(value, buffer_);
  }
  if (!packed_.empty() && packed_.back() == buffer_) {
    return;
  }
  const auto place = nulls == 0 ? parents_.locate(values_) : std::nullopt;
  if (!place || place->first != tree_ || sought_.size() == kMostWaiting) {
    finish();
  }
  if (!place) {
    throw Orphan(buffer_);
  }
  tree_ = place->first;
  sought_.push_back(arena_.copy(place->second));
  packed_.push_back(arena_.copy(buffer_));
}

void OrphanSearch::finish() {
  std::vector<std::optional<std::string_view>> found(sought_.size());
  view_.of(tree_).read_many(sought_, arena_, found);
  for (std::size_t each = 0; each < found.size(); ++each) {
    if (!found[each]) {
      throw Orphan(packed_[each]);
    }
  }
  sought_.clear();
  packed_.clear();
  arena_.reset();
}

}  // namespace baton::sql::ddl
