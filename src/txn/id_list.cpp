#include "txn/id_list.h"

namespace baton::txn {

IdList::Part IdList::part_of(std::vector<TxnId> ids) {
  const TxnId last = ids.back();
  return {last, std::make_shared<const std::vector<TxnId>>(std::move(ids))};
}

std::vector<TxnId> IdList::list() const {
  std::vector<TxnId> all;
  if (older_) {
    for (const Part& part : *older_) {
      all.insert(all.end(), part.ids->begin(), part.ids->end());
    }
  }
  all.insert(all.end(), newest_.begin(), newest_.end());
  return all;
}

bool IdList::older_contains(TxnId id) const {
  return std::ranges::binary_search(*std::ranges::lower_bound(*older_, id, {}, &Part::last)->ids,
                                    id);
}

void IdList::share_a_part() {
  Parts parts = older_ ? *older_ : Parts();
  parts.push_back(part_of({newest_.begin(), newest_.begin() + kIdsInPart}));
  older_ = std::make_shared<const Parts>(std::move(parts));
  newest_.erase(newest_.begin(), newest_.begin() + kIdsInPart);
}

bool IdList::erase(TxnId id) {
  if (is_older(id)) {
    return erase_older(id);
  }
  const auto* found = std::ranges::lower_bound(newest_, id);
  if (found == newest_.end() || *found != id) {
    return false;
  }
  newest_.erase(found);
  return true;
}

// Neighbours that fit in one part become one, so that there are never many more than are needed.
bool IdList::erase_older(TxnId id) {
  if (!older_contains(id)) {
    return false;
  }
  Parts parts = *older_;
  auto part = std::ranges::lower_bound(parts, id, {}, &Part::last);
  std::vector<TxnId> ids = *part->ids;
  ids.erase(std::ranges::lower_bound(ids, id));
  part = parts.erase(part);
  if (part != parts.begin() && ids.size() + std::prev(part)->ids->size() <= kIdsInPart) {
    --part;
    ids.insert(ids.begin(), part->ids->begin(), part->ids->end());
    part = parts.erase(part);
  }
  if (part != parts.end() && ids.size() + part->ids->size() <= kIdsInPart) {
    ids.insert(ids.end(), part->ids->begin(), part->ids->end());
    part = parts.erase(part);
  }
  if (!ids.empty()) {
    parts.insert(part, part_of(std::move(ids)));
  }
  older_ = parts.empty() ? nullptr : std::make_shared<const Parts>(std::move(parts));
  return true;
}

}  // namespace baton::txn
