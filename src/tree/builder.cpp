#include "tree/builder.h"

#include "base/check.h"
#include "base/short_bytes.h"
#include "runtime/task.h"
#include "tree/descent.h"
#include "tree/page_change.h"
#include "tree/stamp.h"
#include "tree/structure.h"

namespace baton::tree {
namespace {

// What is left holds the upper fence, and later inserts.
std::size_t room_in_leaf(std::string_view lower) {
  return pages::kPageBytes - NodeView::empty_bytes({lower}) - kMaxKeyBytes;
}

char* put_short_varint(std::size_t number, char* to) {
  for (; number >= 0x80; number >>= 7) {
    *to++ = static_cast<char>(number | 0x80);
  }
  *to = static_cast<char>(number);
  return to + 1;
}

}  // namespace

void add_empty_leaf(Forest& forest, TreeId tree, const Fences& fences) {
  PageBuffer buffer;
  Node leaf(buffer.bytes);
  leaf.reset(tree, 0, fences);
  append_leaf(forest, tree, leaf);
}

Builder::Builder(Forest& forest, TreeId tree, Fences range, bool keeps_packed)
    : forest_(forest),
      tree_(tree),
      keeps_packed_(keeps_packed),
      upper_(range.upper),
      free_bytes_(room_in_leaf(range.lower)),
      last_key_(range.lower) {}

void Builder::add(std::string_view key, std::string_view value) {
  CHECK(count_ == 0 || comes_before(last_key_, key), "a tree is built from keys out of order");
  const std::size_t bytes = NodeView::entry_bytes(key.size(), payload_bytes(value.size()));
  if (bytes > free_bytes_) {
    // The neighbour comes first, since a leaf is rebuilt when it gets its upper fence.
    const std::string_view separator = separator_between(last_key_, key);
    add_empty_leaf(forest_, tree_, {separator, upper_});
    finish();
    free_bytes_ = room_in_leaf(separator);
    runtime::yield_point();
  }
  char* const stored_key = put_short_varint(key.size(), put_short_varint(count_++, run_end_));
  run_end_ = copy_few(value, put_short_varint(value.size(), copy_few(key, stored_key)));
  free_bytes_ -= bytes;
  last_key_ = {stored_key, key.size()};
}

void Builder::finish() {
  const PageId leaf = descend(forest_, tree_, {last_key_}).value().node.id();
  PageChange change(forest_);
  change.insert_run(change.latch(leaf), {}, 0, {run_.bytes, run_end_});
  if (keeps_packed_) {
    change.keep_packed();
  }
  change.commit();
  run_end_ = run_.bytes;
  count_ = 0;
}

}  // namespace baton::tree
