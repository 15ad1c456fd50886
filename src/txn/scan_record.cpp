#include "txn/scan_record.h"

#include "txn/key_span.h"

namespace baton::txn {

ScanRecord::ScanRecord(const TreeView& tree, const KeyRange& range, Direction direction)
    : tree_(tree), direction_(direction), lower_(range.lower), upper_(range.upper) {}

void ScanRecord::pass_through(std::string_view key) {
  if (direction_ == Direction::kForward) {
    tree_.record({tree_.id(), lower_, key, KeySpan::End::kIncluded});
    lower_.assign(key).push_back('\0');
  } else {
    tree_.record(KeySpan::of_range(tree_.id(), {key, upper_}));
    upper_ = key;
  }
}

void ScanRecord::pass_below(std::string_view key) {
  if (key > lower_) {
    tree_.record(KeySpan::of_range(tree_.id(), {lower_, key}));
    lower_ = key;
  }
}

void ScanRecord::pass_the_rest() {
  tree_.record(KeySpan::of_range(tree_.id(), {lower_, upper_}));
  upper_ = lower_;
}

}  // namespace baton::txn
