#include "paging/freed_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "pages/lent_page.h"
#include "tree/page_map.h"

namespace baton::paging {
namespace {

// Their list must fit in the disk's last megabytes.
constexpr std::size_t kMostHoles = 256 << 10;

// Returns a position at which the map was as given, no earlier than this node's saved one.
Lsn borrow_map(txn::Store& store, pages::PageSource& peers, PageId id, tree::PageBuffer& map) {
  const auto loan = std::make_shared<pages::Loan>();
  loan->page = id;
  loan->saved = store.log().saved();
  loan->needed = pages::point_at(store.log(), loan->saved);
  peers.ask({&loan, 1});
  loan->answered.wait(1, kNever, runtime::Interruptible::kNo);
  if (loan->error) {
    throw SqlError(*loan->error);
  }
  if (!pages::unpack_from_peer(id, loan->packed, map.bytes)) {
    throw pages::damaged_on_the_way(id);
  }
  return std::max(loan->saved, pages::page_lsn(map.bytes));
}

}  // namespace

std::optional<Lsn> erase_freed_pages(txn::Store& store, pages::PageSource& peers) {
  pages::Storage& storage = store.storage();
  const auto map = std::make_unique<tree::PageBuffer>();
  std::size_t holes = storage.holdings().lost_pages().size();
  std::optional<Lsn> filled_by;
  for (PageId id{}; holes < kMostHoles; id = tree::next_map(id)) {
    const Lsn position = borrow_map(store, peers, id, *map);
    if (pages::page_lsn(map->bytes) == Lsn{}) {
      break;
    }
    const std::vector<PageId> in_use = tree::pages_in_use(id, map->bytes);
    std::vector<PageId> freed;
    for (PageId page = id; page < tree::next_map(id) && holes < kMostHoles;
         page = successor(page)) {
      if (covers(storage.holdings().held(), page) && !std::ranges::binary_search(in_use, page) &&
          storage.local().locate(page).extent.sectors > 0) {
        freed.push_back(page);
        ++holes;
      }
    }
    if (!freed.empty()) {
      spdlog::warn(
          "this node has no room to catch up, and erases {} pages that are freed later in the log",
          freed.size());
      storage.borrower().give_up(freed, position);
      filled_by = std::max(filled_by, std::optional(position));
    }
  }
  return filled_by;
}

}  // namespace baton::paging
