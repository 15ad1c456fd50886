#include "tree/builder.h"

#include "base/check.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/page_change.h"
#include "tree/stamp.h"
#include "tree/structure.h"

namespace baton::tree {
static const std::size_t cut = getenv("LAB_LEAF") ? pages::kPageBytes - atoi(getenv("LAB_LEAF")) : 0;
namespace {

// What is left holds the upper fence, and later inserts.
std::size_t room_in_leaf(std::string_view lower) {
  return pages::kPageBytes - NodeView::empty_bytes({lower}) - cut - kMaxKeyBytes * (pages::kPageBytes - cut) / pages::kPageBytes;
}

}  // namespace

Builder::Builder(Forest& forest, TreeId tree)
    : forest_(forest), tree_(tree), free_bytes_(room_in_leaf({})) {}

void Builder::add(std::string_view key, std::string_view value) {
  CHECK(count_ == 0 || last_key_ < key, "a tree is built from keys out of order");
  const std::size_t bytes = NodeView::entry_bytes(key.size(), payload_bytes(value.size()));
  if (bytes > free_bytes_) {
    // The neighbour comes first, since a leaf is rebuilt when it gets its upper fence.
    const std::string_view separator = separator_between(last_key_, key);
    PageBuffer buffer;
    Node next(buffer.bytes);
    next.reset(tree_, 0, {separator});
    append_leaf(forest_, tree_, next);
    finish();
    free_bytes_ = room_in_leaf(separator);
    runtime::yield_point();
  }
  add_to_run(count_++, {key, value}, run_);
  free_bytes_ -= bytes;
  last_key_ = key;
}

void Builder::finish() {
  const PageId leaf = descend(forest_, tree_, {last_key_}).value().node.id();
  PageChange change(forest_);
  change.insert_run(change.latch(leaf), {}, 0, run_);
  change.commit();
  run_.clear();
  count_ = 0;
}

}  // namespace baton::tree
