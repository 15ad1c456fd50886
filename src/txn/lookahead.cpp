#include "txn/lookahead.h"

#include <algorithm>
#include <memory>

#include "io/disk_budget.h"
#include "tree/node.h"
#include "tree/page_change.h"

namespace baton::txn {
namespace {

using log::RecordType;

// The slots that will move, and the room for a cell.
void prefetch_for_insert(const tree::NodeView& node, const tree::WriteRecord& write) {
  constexpr int kSlotsInLine = 8;
  for (int slot = write.slot + kSlotsInLine; slot < node.count() + kSlotsInLine;
       slot += kSlotsInLine) {
    node.prefetch_slot(slot);
  }
  const std::size_t cell = std::min(write.change.size() + kCacheLineBytes, 4 * kCacheLineBytes);
  prefetch_bytes(node.back().data() - cell, cell + kCacheLineBytes);
}

}  // namespace

void Lookahead::start(std::span<const log::Record> records) {
  records_ = records;
  fetch_pages();
  for (std::size_t index = 0; index < 2 * kStageRecords; ++index) {
    decode(index);
  }
  for (std::size_t index = 0; index < kStageRecords; ++index) {
    fetch_entry(index);
  }
}

const tree::WriteRecord& Lookahead::advance_to(std::size_t index) {
  decode(index + 2 * kStageRecords);
  fetch_entry(index + kStageRecords);
  return decoded(index);
}

void Lookahead::decode(std::size_t index) {
  if (index >= records_.size()) {
    return;
  }
  const log::Record& record = records_[index];
  if (tree::WriteRecord::is_in(record)) {
    tree::WriteRecord& write = decoded(index);
    std::destroy_at(&write);  // Assigning would cost as much as decoding.
    new (&write)
        tree::WriteRecord(tree::WriteRecord::decode(record, buffers_[index % kDecodedRecords]));
    if (forest_.pool.holdings().was_kept_with(write.leaf, record.end)) {
      return;
    }
    if (const char* page = forest_.pool.guess_address(write.leaf)) {
      tree::NodeView(page).prefetch_slot(write.slot);
    }
  }
}

void Lookahead::fetch_entry(std::size_t index) {
  if (index >= records_.size() || !tree::WriteRecord::is_in(records_[index])) {
    return;
  }
  const tree::WriteRecord& write = decoded(index);
  const char* page = forest_.pool.holdings().was_kept_with(write.leaf, records_[index].end)
                         ? nullptr
                         : forest_.pool.address_if_cached(write.leaf);
  if (page == nullptr) {
    return warmer_.note_absent_leaf(write.version.tree, write.version.key);
  }
  const pages::RacyReads racy;
  const tree::NodeView node(page);
  write.version.replaced ? node.prefetch_entry(write.slot) : prefetch_for_insert(node, write);
}

void Lookahead::fetch_pages() {
  io::DiskBudget::of_this_node().note_replay(records_.front().end, forest_.log.saved(),
                                             Clock::now());
  std::vector<PageId> needed;
  for (const log::Record& record : records_) {
    // A page that was dropped is seldom among those of a record that the kept ones have.
    if (record.type == RecordType::kPages &&
        !forest_.pool.holdings().was_kept_with(pages::kNoPage, record.end)) {
      tree::PageChange::list_needed(forest_, record, needed);
    }
  }
  forest_.pool.fetch(needed);
}

}  // namespace baton::txn
