// Moving a slice's queues into bundles, and copying those back into memory.
//
// No lock is held across the disk's work. A group is copied, its bundle is read and written, and
// the result counts only if the group has meanwhile gained changes and nothing else.

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/schedule_point.h"
#include "io/batch.h"
#include "io/waiting_disk.h"
#include "pages/changes.h"
#include "pages/queue_files.h"
#include "pages/slice.h"

namespace baton::pages {
namespace {

constexpr std::size_t kBundlePlaces = ChangeQueues::kGroupPages;
// A longer queue is a damaged page's, and stays as it is. Whether that one must go to a file
// (queue_files.h) is decided in two steps, between which it must not get shorter.
constexpr std::size_t kLongestRegroupedBytes = ChangeQueues::kMostBytes / 3;

// Recovery queues again what only a bundle has.
void append_later_changes(std::string_view list, std::string& to) {
  Lsn last = last_position(to);
  for (ByteReader from(list); !from.done();) {
    const auto position = from.varint<Lsn>();
    if (const std::string_view change = from.sized(); position > last) {
      add_change(last = position, change, to);
    }
  }
}

}  // namespace

struct Slice::Regrouping {
  // Adds each queue to its piece, unless it begins with files or the bundle is full. Returns
  // whether that changes anything.
  bool take_queues(PageId first_page) {
    std::size_t bytes = 0;
    std::ranges::for_each(pieces, [&](auto& piece) { bytes += Bundle::kHeadBytes + piece.size(); });
    bool has_taken = false;
    for (std::size_t place = 0; place < kBundlePlaces; ++place) {
      const auto rest = std::string_view(queues[place]).substr(taken[place]);
      if (!rest.empty() && bytes + rest.size() <= Bundle::kMostBytes &&
          !QueueFiles::chain_of(PageId{raw(first_page) + place}, rest)) {
        bytes += rest.size();
        taken[place] += rest.size();
        has_taken = true;
        old.live == 0 || old.is_in_memory ? static_cast<void>(pieces[place] += rest)
                                          : append_later_changes(rest, pieces[place]);
      }
    }
    return has_taken;
  }

  std::size_t first = 0;
  Bundle old;
  Bundle::Checksums checksums{};
  ChangeQueues::Lists queues;  // As they were in memory.
  ChangeQueues::Lists pieces;
  std::array<std::size_t, kBundlePlaces> taken{};  // How much of each queue its piece has.
  Bundle made;
  bool is_written = false;
  bool is_damaged = false;
};

std::vector<Slice::Regrouping> Slice::begin_regrouping(std::span<const std::size_t> groups) const {
  std::vector<Regrouping> all(groups.size());
  for (std::size_t index = 0; index < groups.size(); ++index) {
    Regrouping& each = all[index];
    each.first = groups[index];
    const std::scoped_lock lock(mutex_);
    each.made = each.old = bundles_.of(each.first);
    queues_.copy_group(each.first, each.queues);
    for (std::size_t place = 0; place < kBundlePlaces && each.first < map_.size(); ++place) {
      each.checksums[place] = map_[each.first + place].checksum;
      each.taken[place] = bundles_.bytes_copied(each.first + place);
      each.pieces[place].assign(each.queues[place], 0, each.taken[place]);
    }
  }
  return all;
}

void Slice::read_bundles(std::span<Regrouping> all, bool those_in_memory) const {
  std::vector<Regrouping*> asked;
  for (Regrouping& each : all) {
    if (each.old.live != 0 && each.old.is_in_memory == those_in_memory) {
      asked.push_back(&each);
    }
  }
  std::ranges::sort(asked, {}, [](const Regrouping* each) { return each->old.extent.offset(); });
  std::vector<io::Request> requests(asked.size());
  std::ranges::transform(asked, requests.begin(), [this](const Regrouping* each) {
    return io::Request{&file_.file(), each->old.extent.offset(), each->old.extent.bytes()};
  });
  io::Reads(std::move(requests), io::Need::kSoon, [&](std::size_t index, std::string_view bytes) {
    Regrouping& each = *asked[index];
    for (std::size_t place = 0; place < kBundlePlaces; ++place) {
      if (each.old.bytes_of(place) == 0) {
        continue;
      }
      const StoredQueue piece = each.old.piece_of(place);
      const std::size_t at = std::min(piece.offset - each.old.extent.offset(), bytes.size());
      const auto list =
          piece.list_in(bytes.substr(at, piece.bytes), PageId{raw(first_) + each.first + place},
                        each.checksums[place]);
      each.is_damaged = each.is_damaged || !list;
      each.pieces[place] = list.value_or("");
      each.made.live &= each.pieces[place].empty() ? ~(1U << place) : ~0U;
    }
  }).wait(runtime::Interruptible::kNo);
}

bool Slice::end_regrouping(const Regrouping& each) {
  thread_local ChangeQueues::Lists queues;
  const std::scoped_lock lock(mutex_);
  if (bundles_.of(each.first) != each.old) {
    return false;
  }
  queues_.copy_group(each.first, queues);
  for (std::size_t place = 0; place < kBundlePlaces; ++place) {
    if (!each.pieces[place].empty() &&
        (map_[each.first + place].checksum != each.checksums[place] ||
         map_[each.first + place].sectors == 0 || !queues[place].starts_with(each.queues[place]))) {
      return false;
    }
  }
  const bool was_all_in_memory = each.old.live == 0 || each.old.is_in_memory;
  if (!was_all_in_memory || !each.made.is_in_memory) {
    for (std::size_t place = 0; place < kBundlePlaces; ++place) {
      if (each.pieces[place].empty()) {
        continue;
      }
      const PageId page{raw(first_) + each.first + place};
      if (queues[place].size() > kLongestRegroupedBytes ||
          (each.made.is_in_memory && QueueFiles::chain_of(page, queues[place]))) {
        return false;
      }
      queues[place].replace(0, each.taken[place],
                            each.made.is_in_memory ? std::string_view(each.pieces[place]) : "");
    }
    using enum ChunkPool::Force;
    if (!queues_.replace_group(each.first, queues, each.made.is_in_memory ? kNo : kYes)) {
      return false;
    }
  }
  bundles_.replace(each.first, each.made);
  has_new_changes_ = true;
  return true;
}

Slice::Bundled Slice::bundle(std::span<const std::size_t> groups, Bundling how) {
  std::vector<Regrouping> all = begin_regrouping(groups);
  read_bundles(all, false);
  std::string bytes;
  std::vector<Extent> extents;
  for (Regrouping& each : all) {
    const PageId first{raw(first_) + each.first};
    const bool is_in_memory =
        how == Bundling::kLoad ||
        (how != Bundling::kSpill && (each.old.live == 0 || each.old.is_in_memory));
    if (!each.is_damaged && how != Bundling::kLoad &&
        (each.take_queues(first) || how == Bundling::kMove)) {
      each.made = Bundle::pack(first, each.pieces, each.checksums, bytes);
      each.is_written = true;
      extents.push_back(each.made.extent);
    }
    each.made.is_in_memory = is_in_memory && each.made.live != 0;
  }
  file_.write(extents, bytes.data(), SliceFile::Placing::kOwnBlocks);
  schedule_point("pages.bundle.written");
  Bundled done{.bytes_written = bytes.size()};
  for (auto extent = extents.begin(); Regrouping & each : all) {
    each.made.extent = each.is_written ? *extent++ : each.made.extent;
    if (!each.is_damaged && each.made != each.old && end_regrouping(each)) {
      ++done.groups;
    } else if (each.is_written) {
      file_.with_blocks([&](BlockAllocator& blocks) { blocks.free(each.made.extent); });
    }
  }
  return done;
}

std::vector<std::size_t> Slice::list_groups(std::size_t& next, std::size_t most,
                                            Bundling how) const {
  constexpr std::size_t kMostLookedAt = 1024;
  std::vector<std::size_t> groups;
  while (groups.size() < most && next < pages_in_slice(first_)) {
    const std::scoped_lock lock(mutex_);
    next = next < std::max(queues_.end(), bundles_.end()) ? next : pages_in_slice(first_);
    for (const std::size_t end = std::min(next + kMostLookedAt, pages_in_slice(first_));
         groups.size() < most && next < end; next += kBundlePlaces) {
      const auto is_wanted = [&](std::size_t page) WITHOUT_LOCK_CHECKS {
        return how == Bundling::kLoad    ? bundles_.bytes_on_disk(page) > 0
               : how == Bundling::kStore ? queues_.bytes(page) > bundles_.bytes_copied(page)
               : how == Bundling::kSpill ? queues_.bytes(page) > 0
                                         : bundles_.of(page).live != 0;
      };
      if (std::ranges::any_of(std::views::iota(next, next + kBundlePlaces), is_wanted)) {
        groups.push_back(next);
      }
    }
  }
  return groups;
}

bool Slice::mend_bundles() {
  bool was_damaged = false;
  for (std::size_t next = 0; next < pages_in_slice(first_);) {
    std::vector<Regrouping> all =
        begin_regrouping(list_groups(next, kGroupsAtOnce, Bundling::kMove));
    read_bundles(all, true);
    std::vector<std::size_t> damaged;
    for (const Regrouping& each : all) {
      const std::scoped_lock lock(mutex_);
      if (each.is_damaged && bundles_.of(each.first).extent == each.old.extent) {
        damaged.push_back(each.first);
      }
    }
    io::try_without_waiting([&] { bundle(damaged, Bundling::kMove); });
    was_damaged = was_damaged || !damaged.empty();
  }
  return was_damaged;
}

}  // namespace baton::pages
