#include "pages/busy_groups.h"

#include <bit>

#include "pages/change_queues.h"

namespace baton::pages {
namespace {

// With so many, two busy groups seldom want the same one.
constexpr std::size_t kCountsForABusyGroup = 8;
// The counts are halved in turn, one after so many misses.
constexpr std::size_t kMissesForAHalving = 2;
constexpr std::size_t kMissesOfABusyGroup = kCountsForABusyGroup * kMissesForAHalving;

std::size_t group_number(PageId page) { return raw(page) / ChangeQueues::kGroupPages; }

}  // namespace

BusyGroups::BusyGroups(std::size_t most_groups)
    : index_bits_(std::countr_zero(std::bit_ceil(kCountsForABusyGroup * most_groups))),
      counts_(sizeof(Count) << index_bits_) {}

std::atomic<BusyGroups::Count>& BusyGroups::count_at(std::size_t index) const {
  const std::size_t mask = (std::size_t{1} << index_bits_) - 1;
  return reinterpret_cast<std::atomic<Count>*>(counts_.data())[index & mask];
}

std::uint8_t BusyGroups::tag_of(std::size_t group) const { return group >> index_bits_; }

// Another group's miss wears a count down, and takes it over at zero.
void BusyGroups::note_miss(PageId page) {
  constexpr auto kRelaxed = std::memory_order_relaxed;
  const std::size_t group = group_number(page);
  Count count = count_at(group).load(kRelaxed);
  if (count.misses == 0) {
    count = {tag_of(group), 1};
  } else if (count.tag != tag_of(group)) {
    --count.misses;
  } else if (count.misses < UINT8_MAX) {
    ++count.misses;
  }
  count_at(group).store(count, kRelaxed);

  if (const std::size_t misses = misses_.fetch_add(1, kRelaxed); misses % kMissesForAHalving == 0) {
    Count aged = count_at(misses / kMissesForAHalving).load(kRelaxed);
    aged.misses /= 2;
    count_at(misses / kMissesForAHalving).store(aged, kRelaxed);
  }
}

bool BusyGroups::has(PageId page) const {
  const Count count = count_at(group_number(page)).load(std::memory_order_relaxed);
  return count.tag == tag_of(group_number(page)) && count.misses >= kMissesOfABusyGroup;
}

}  // namespace baton::pages
