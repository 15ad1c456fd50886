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
  for (std::size_t index = 0; index < kStages * kStageRecords; ++index) {
    take_in(index);
  }
}

const tree::WriteRecord& Lookahead::advance_to(std::size_t index) {
  take_in(index + kStages * kStageRecords);
  return decoded(index);
}

const tree::WriteRecord* Lookahead::write_at(std::size_t index) {
  return index < records_.size() && tree::WriteRecord::is_in(records_[index]) &&
                 !forest_.pool.holdings().was_kept_with(decoded(index).leaf, records_[index].end)
             ? &decoded(index)
             : nullptr;
}

// Near the start, the earlier indexes wrap round to ones that no record has.
void Lookahead::take_in(std::size_t index) {
  pages::BufferPool& pool = forest_.pool;
  if (index < records_.size() && tree::WriteRecord::is_in(records_[index])) {
    tree::WriteRecord& write = decoded(index);
    std::destroy_at(&write);  // Assigning would cost as much as decoding.
    new (&write) tree::WriteRecord(
        tree::WriteRecord::decode(records_[index], buffers_[index % kDecodedRecords]));
    pool.prefetch_bucket(write.leaf);
    pool.holdings().prefetch_change(write.leaf);
    forest_.stripes.prefetch_change(write.leaf);
    PageId& row_page = row_pages_[index % kDecodedRecords] = pages::kNoPage;
    if (write.version.replaced && forest_.rows.is_in_use()) {
      row_page = forest_.rows.page_of(write.version.tree, write.version.key);
      pool.prefetch_bucket(row_page);
    }
  }
  const auto row_page = [&](std::size_t at) { return row_pages_[at % kDecodedRecords]; };
  if (const tree::WriteRecord* write = write_at(index - kStageRecords)) {
    pool.prefetch_frame(write->leaf);
    if (const PageId page = row_page(index - kStageRecords); page != pages::kNoPage) {
      pool.prefetch_frame(page);
    }
  }
  if (const tree::WriteRecord* write = write_at(index - 2 * kStageRecords)) {
    if (const char* page = pool.address_if_cached(write->leaf)) {
      tree::NodeView(page).prefetch_slot(write->slot);
    }
    if (row_page(index - 2 * kStageRecords) != pages::kNoPage) {
      forest_.rows.prefetch(write->version.tree, write->version.key);
    }
    fetch_version(*write);
  }
  if (const tree::WriteRecord* write = write_at(index - 3 * kStageRecords)) {
    fetch_entry(*write);
  }
}

void Lookahead::fetch_version(const tree::WriteRecord& write) {
  if (const char* page =
          forest_.pool.guess_address(tree::version_page_id(tree::page_number_of(write.address)))) {
    __builtin_prefetch(page, 1);
    prefetch_bytes(page + raw(write.address) % pages::kPageBytes, 2 * kCacheLineBytes);
  }
}

void Lookahead::fetch_entry(const tree::WriteRecord& write) {
  const char* page = forest_.pool.address_if_cached(write.leaf);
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
