#include "tree/leaf_stream.h"

namespace baton::tree {

bool LeafStream::copy_leaf(const Target& target, PageBuffer& copy, const Need& need, Reach reach) {
  if (reach == Reach::kAheadOnce && !loans_ && forest_.pool.bypass().is_in_use()) {
    loans_ = std::make_unique<ScanLoans>(forest_, tree_, way_);
  }
  if (reach != Reach::kThisLeaf && loans_ && loans_->copy_leaf(target, copy, need)) {
    has_bypassed_ = true;
    return true;
  }
  if (reach != Reach::kThisLeaf && !loans_) {
    const bool is_forward = way_ == Way::kForward;
    read_ahead_.advance(*path_, is_forward ? 1 : -1,
                        is_forward ? std::optional<std::string_view>(need.upper) : need.lower);
  }
  path_ = tree::copy_leaf(forest_, tree_, target, copy, need);
  has_bypassed_ = false;
  return path_.has_value();
}

void LeafStream::reset() {
  read_ahead_.reset();
  loans_.reset();
  path_.reset();
  has_bypassed_ = false;
}

}  // namespace baton::tree
