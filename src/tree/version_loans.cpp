#include "tree/version_loans.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "log/file_format.h"
#include "tree/excerpt.h"

namespace baton::tree {
namespace {

constexpr std::size_t kVersionsWorthTheirPage = 16;
// A page enters the pool if the scan keeps coming back to it among about so many others.
constexpr std::size_t kMostVersionPagesInUse = 4096;

PageId page_with(VersionAddress address) { return version_page_id(page_number_of(address)); }

// Removes and gives those at the front that share a page.
std::span<const VersionAddress> take_those_of_page(std::span<const VersionAddress>& rest) {
  const auto end = std::ranges::find_if(
      rest, [&](VersionAddress address) { return page_with(address) != page_with(rest.front()); });
  return {std::exchange(rest, {end, rest.end()}).begin(), end};
}

}  // namespace

bool VersionLoans::is_at_hand(VersionAddress address) {
  const PageId page = page_with(address);
  if (forest_.pool.is_cached(page) || forest_.versions.is_dropped(page) ||
      fetched_.contains(address)) {
    return true;
  }
  wanted_.push_back(address);
  return false;
}

void VersionLoans::fetch() {
  if (wanted_.empty()) {
    return;
  }
  pages::BufferPool& pool = forest_.pool;
  if (!recent_misses_) {
    recent_misses_.emplace(std::min(pool.capacity() / 4, kMostVersionPagesInUse));
  }
  std::ranges::sort(wanted_, {}, [](VersionAddress address) {
    return std::pair(pages::shard_of(page_with(address)), address);
  });
  wanted_.erase(std::ranges::unique(wanted_).begin(), wanted_.end());

  std::vector<PageId> for_pool;
  std::vector<std::shared_ptr<pages::Loan>> loans;
  std::vector<Wish> wishes;
  for (std::span<const VersionAddress> rest = wanted_; !rest.empty();) {
    const std::span<const VersionAddress> addresses = take_those_of_page(rest);
    const PageId page = page_with(addresses.front());
    if (addresses.size() >= kVersionsWorthTheirPage || recent_misses_->note(page) ||
        !pool.bypass().can_borrow(page)) {
      for_pool.push_back(page);
      continue;
    }
    if (!loans.empty() && loans.back()->can_add(page)) {
      loans.back()->more_pages.push_back(page);
    } else {
      loans.emplace_back(std::make_shared<pages::Loan>())->page = page;
      wishes.push_back({tree_});
    }
    std::ranges::copy(addresses, std::back_inserter(wishes.back().versions));
  }
  for (const VersionAddress address : std::exchange(wanted_, {})) {
    fetched_.try_emplace(address);
  }
  for (std::size_t each = 0; each < loans.size(); ++each) {
    loans[each]->wish = wishes[each].encode();
  }
  pool.bypass().ask(loans);
  pool.fetch(for_pool);
  for (std::size_t each = 0; each < loans.size(); ++each) {
    log::is_undamaged([&] { take(*loans[each], wishes[each].versions); });
  }
}

void VersionLoans::take(pages::Loan& loan, std::span<const VersionAddress> addresses) {
  for (const std::string_view excerpt : await_excerpts(forest_.pool.bypass(), loan)) {
    ByteReader in(versions_in(excerpt));
    for (const VersionAddress address : take_those_of_page(addresses)) {
      fetched_[address] = bytes_.copy(in.done() ? "" : in.sized());
    }
  }
}

std::string_view VersionLoans::find(VersionAddress address) const {
  const auto found = fetched_.find(address);
  return found != fetched_.end() ? found->second : "";
}

void VersionLoans::clear() {
  wanted_.clear();
  fetched_.clear();
  bytes_.reset();
}

}  // namespace baton::tree
