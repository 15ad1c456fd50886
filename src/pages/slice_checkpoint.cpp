// Storing a slice's map and journal, and reading them back. What a checkpoint writes follows what
// has changed since the last one, and not the size of the slice.
//
// The journal's pages make one stream of items. An item is a page's index plus one, the checksum of
// the stored page, how many bytes of its queue came before, and the sized bytes that follow those.
// A page's piece of a bundle is not counted or listed there. A bundle's item starts with its first
// page's index plus one, beyond the slice's pages. Then come whether the group's queues begin
// again, and the bundle. A zero pads the stream to the end of a page.
//
// A page of amendments is their number, and then each one's index and extent.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/schedule_point.h"
#include "io/batch.h"
#include "log/file_format.h"
#include "pages/changes.h"
#include "pages/slice.h"

namespace baton::pages {
namespace {

// So many pages are looked at before the lock is let go.
constexpr std::size_t kPagesInOneLook = 128;
constexpr std::size_t kJournalBytesInOneWrite = 16 * kPageBytes;
// A whole journal can be larger than a small node's memory.
constexpr std::size_t kJournalPagesInOneRead = 64;
constexpr std::size_t kLongestJournalItem = ChangeQueues::kMostBytes + 64;
constexpr std::size_t kSmallJournalBytes = 16 * io::kBlockBytes;
// These fill one block.
constexpr std::size_t kAmendmentsInPage = 390;
// A map page is stored again once that takes no more than about eight times its amendments' room.
constexpr double kAmendmentsWorthAPage = 200;
constexpr std::size_t kFewestReadsInBatch = 8;

// The slice's own pages are checksummed under numbers that no real page has.
constexpr std::uint64_t kAmendmentPage = std::uint64_t{2} << 61;
constexpr std::uint64_t kFoldPage = std::uint64_t{3} << 61;
constexpr std::uint64_t kMapPage = std::uint64_t{2} << 62;
constexpr std::uint64_t kJournalPage = std::uint64_t{3} << 62;

std::string padded_to_pages(std::string bytes) {
  bytes.resize((bytes.size() + kPageBytes - 1) / kPageBytes * kPageBytes);
  return bytes;
}

// From 1 to 2. Slices fill at the same rate, and must not all start afresh in the same checkpoint.
double stagger(PageId first) {
  constexpr std::uint64_t kSteps = 64;
  return 1 + static_cast<double>(raw(first) / pages_in_slice(first) % kSteps) / kSteps;
}

}  // namespace

// A kind plus a number stands for that kind's pages from that one on.
PageId Slice::own_page_id(std::uint64_t kind, std::size_t index) const {
  return PageId{kind + raw(first_) + index};
}

bool Slice::read_copy(PageId id, Extent extent, char* out) const {
  std::string packed;
  return log::is_undamaged([&] { packed = file_.read(extent); }) &&
         unpack_page(nullptr, id, extent, packed, out);
}

void Slice::read_own_page(PageId id, const Twins& twins, char* out) {
  if (read_copy(id, twins[0], out)) {
    return;
  }
  if (!read_copy(id, twins[1], out)) {
    throw SqlError(sqlstate::kDataCorrupted, "the page map in file \"{}\" is damaged",
                   file_.path().string());
  }
  spdlog::error("the page map in file \"{}\" is damaged, and its second copy is used",
                file_.path().string());
  renews_journal_ = true;
}

void Slice::read_own_pages(std::uint64_t kind, std::span<const Twins> pages, char* out) {
  std::vector<bool> is_read(pages.size());
  if (pages.size() >= kFewestReadsInBatch) {
    std::vector<std::size_t> asked;
    std::vector<io::Request> requests;
    for (std::size_t index = 0; index < pages.size(); ++index) {
      if (const Extent extent = pages[index][0]; extent.sectors > 0) {
        asked.push_back(index);
        requests.push_back({&file_.file(), extent.offset(), extent.bytes()});
      }
    }
    io::Reads(std::move(requests), io::Need::kNow, [&](std::size_t each, std::string_view bytes) {
      const std::size_t index = asked[each];
      is_read[index] = unpack_page(nullptr, own_page_id(kind, index), pages[index][0], bytes,
                                   out + index * kPageBytes);
    }).wait(runtime::Interruptible::kNo);
  }
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (!is_read[index]) {
      read_own_page(own_page_id(kind, index), pages[index], out + index * kPageBytes);
    }
    if (pages[index][0] == pages[index][1] && pages[index][0].sectors > 0) {
      renews_journal_ = true;
    }
  }
}

std::string Slice::read_own_pages(std::uint64_t kind, std::span<const Twins> pages) {
  std::string bytes(pages.size() * kPageBytes, '\0');
  read_own_pages(kind, pages, bytes.data());
  return bytes;
}

std::vector<Twins> Slice::write_own_pages(PackedPages& pages) {
  std::vector<Twins> written(pages.extents.size());
  for (std::size_t copy = 0; copy < Twins().size(); ++copy) {
    file_.write(pages.extents, pages.bytes.data(), SliceFile::Placing::kOwnBlocks);
    for (std::size_t index = 0; index < written.size(); ++index) {
      written[index][copy] = pages.extents[index];
    }
  }
  return written;
}

void Slice::append_own_pages(std::uint64_t kind, std::string_view bytes, std::vector<Twins>& to) {
  thread_local PackedPages pages;
  pages.clear();
  for (std::size_t at = 0; at < bytes.size(); at += kPageBytes) {
    pages.add(nullptr, own_page_id(kind, to.size() + at / kPageBytes),
              padded_to_pages(std::string(bytes.substr(at, kPageBytes))).data());
  }
  std::ranges::copy(write_own_pages(pages), std::back_inserter(to));
}

void Slice::renew_own_pages() {
  map_page_changed_.assign(map_page_changed_.size(), true);
  renews_map_ = true;
  renews_journal_ = true;
}

bool Slice::check_own_pages() {
  std::array<char, kPageBytes> bytes;
  bool sound = true;
  for (const auto& [kind, pages] :
       {std::pair(kMapPage, &root_.map), std::pair(kAmendmentPage, &root_.amendments),
        std::pair(kFoldPage, &root_.folds), std::pair(kJournalPage, &root_.journal)}) {
    for (std::size_t index = 0; index < pages->size(); ++index) {
      for (const Extent extent : (*pages)[index]) {
        sound = sound && read_copy(own_page_id(kind, index), extent, bytes.data());
      }
    }
  }
  if (!sound) {
    const std::scoped_lock lock(mutex_);
    renew_own_pages();
  }
  return mend_bundles() || !sound;
}

// ---- Loading ----

void Slice::load(const ChunkPool& chunks) {
  load_map();
  unfold_journal();
  if (root_.journal.size() > kJournalPagesInOneRead &&
      chunks.used_bytes() + kJournalPagesInOneRead * kPageBytes < chunks.most_loaded_bytes()) {
    queues_.expect_large_load();
  }
  load_queues(chunks, chunks.most_loaded_bytes());
  stored_pages_ = std::ranges::count_if(map_, [](Extent extent) { return extent.sectors > 0; });
  file_.with_blocks([this](BlockAllocator& blocks) WITHOUT_LOCK_CHECKS {
    const auto mark_live = [&](Extent extent) { blocks.mark_live(extent); };
    std::ranges::for_each(map_, mark_live);
    std::ranges::for_each(root_.journal | std::views::join, mark_live);
    std::ranges::for_each(root_.folds | std::views::join, mark_live);
    for (std::size_t first = 0; first < bundles_.end(); first += ChangeQueues::kGroupPages) {
      mark_live(bundles_.of(first).extent);
    }
    blocks.begin_checkpoint();
    pin_map(blocks);
  });
  for (std::size_t index = 0; index < bundles_.end(); ++index) {
    if (index >= map_.size() ||
        map_[index].sectors == 0) {  // It went after the journal was written.
      drop_queue(index);
    }
  }
  if (renews_journal_) {
    renew_own_pages();
  }
  count_journal();
}

// A map of version 1 is converted in memory, and the next checkpoint stores all of it anew.
void Slice::load_map() {
  map_.grow_to(root_.map.size() * kEntriesPerMapPage);
  read_own_pages(kMapPage, root_.map, reinterpret_cast<char*>(map_.begin()));
  renews_map_ = std::exchange(root_.has_version_1_map, false);
  map_page_changed_.assign(root_.map.size(), renews_map_);
  for (Extent& extent : std::span(map_.begin(), renews_map_ ? map_.size() : 0)) {
    extent = Extent::from_version_1(std::bit_cast<std::uint64_t>(extent));
  }
  const std::string amendments = read_own_pages(kAmendmentPage, root_.amendments);
  for (std::size_t at = 0; at < amendments.size(); at += kPageBytes) {
    ByteReader from(std::string_view(amendments).substr(at, kPageBytes));
    last_amended_.resize(from.varint());
    for (Index& index : last_amended_) {
      index = from.fixed<Index>();
      map_[index] = from.fixed<Extent>();
      map_page_changed_[index / kEntriesPerMapPage] = true;
    }
  }
}

void Slice::unfold_journal() {
  const std::string folds = read_own_pages(kFoldPage, root_.folds);
  std::vector<Twins> folded(root_.folds.size() * SliceRoot::kPagesInFold);
  for (std::size_t index = 0; index < folded.size(); ++index) {
    folded[index] = baton::load<Twins>(&folds[index / SliceRoot::kPagesInFold * kPageBytes +
                                              index % SliceRoot::kPagesInFold * sizeof(Twins)]);
  }
  root_.journal.insert(root_.journal.begin(), folded.begin(), folded.end());
}

// Only the first load takes the bundle, since pages may have been written before a later one.
void Slice::load_bundle(std::size_t first, ByteReader& from, std::size_t start) {
  const bool begins_again = from.fixed<bool>();
  const Bundle bundle = Bundle::read(from);
  if (!has_loaded_bundles_) {
    bundles_.load(first, bundle);
  }
  for (std::size_t index = std::max(first, start);
       begins_again && index < first + ChangeQueues::kGroupPages; ++index) {
    queues_.clear(index);
    recovered_.forget(index);
  }
}

void Slice::load_queues(const ChunkPool& chunks, std::size_t most_bytes) {
  const std::size_t start = std::exchange(loaded_end_, pages_in_slice(first_));
  const auto leave_last_pages_out = [&]() WITHOUT_LOCK_CHECKS {
    if (is_loaded()) {
      queues_.end_load();  // Whole slabs would never use the chunks that this frees.
    }
    while (loaded_end_ > start && chunks.used_bytes() > most_bytes) {
      queues_.clear(--loaded_end_);
    }
  };
  const auto load_item = [&](ByteReader& from) WITHOUT_LOCK_CHECKS {
    const std::size_t number = from.varint();
    if (number == 0) {
      from.bytes(from.remaining() % kPageBytes);
      return;
    }
    const std::size_t index = number - 1;
    if (index >= pages_in_slice(first_)) {
      return load_bundle(index - pages_in_slice(first_), from, start);
    }
    const auto checksum = from.fixed<std::uint32_t>();
    const std::size_t before = from.varint();
    const std::string_view list = from.sized();
    if (index >= map_.size() || map_[index].sectors == 0 || map_[index].checksum != checksum) {
      return;  // The page has been written since.
    }
    if (index < start || index >= loaded_end_) {
      return;
    }
    if (before == 0) {
      queues_.clear(index);
    }
    if (before == queues_.bytes(index)) {
      queues_.add(index, list, ChunkPool::Force::kYes);
      recovered_.note(index, last_position(list));
    }
    if (chunks.used_bytes() > most_bytes) {
      leave_last_pages_out();
    }
  };
  std::string stream;
  for (std::size_t first = 0, end = 0; first < root_.journal.size(); first = end) {
    end = std::min(first + kJournalPagesInOneRead, root_.journal.size());
    const std::size_t left_over = stream.size();
    stream.resize(left_over + (end - first) * kPageBytes);
    read_own_pages(kJournalPage + first, std::span(root_.journal).subspan(first, end - first),
                   &stream[left_over]);
    ByteReader from(stream);
    while (from.remaining() > (end < root_.journal.size() ? kLongestJournalItem : 0)) {
      load_item(from);
    }
    stream.erase(0, stream.size() - from.remaining());
  }
  queues_.end_load();
  added_at_journal_ = queues_.added_bytes();
  has_loaded_bundles_ = true;
}

// ---- Storing ----

void Slice::count_journal() {
  std::uint64_t bytes = 0;
  for (const Twins& twins : root_.journal) {
    bytes += std::max<std::uint64_t>(twins[0].bytes(), io::kBlockBytes);
  }
  journal_bytes_ = bytes;
}

// About what a journal that began again would have.
std::uint64_t Slice::bytes_to_journal() const {
  return queues_.total_bytes() - bundles_.total_copied() + bundles_.count() * Bundle::kJournalBytes;
}

// Once most of it is about pages that have been written since, or is the padding of short writes.
bool Slice::is_journal_wasteful() const {
  const double wanted = (1 + stagger(first_)) * static_cast<double>(bytes_to_journal());
  return journal_bytes_ >
         static_cast<std::uint64_t>(wanted) + (bytes_to_journal() > 0 ? kSmallJournalBytes : 0);
}

Slice::Journaling Slice::fit_journal(std::uint64_t& spare_bytes) {
  constexpr std::uint64_t kItemHeadBytes = 10;
  std::unique_lock lock(mutex_);
  const bool renews = renews_journal_ || is_journal_wasteful();
  const std::uint64_t all = bytes_to_journal();
  const std::uint64_t added = std::min(queues_.added_bytes() - added_at_journal_, all) +
                              bundles_.count_news() * Bundle::kJournalBytes;
  const std::uint64_t heads = kItemHeadBytes * queues_.count();
  lock.unlock();
  const auto has_room = [&](std::uint64_t bytes) {
    return file_.make_room(Twins().size() * (bytes + std::min(bytes, heads)), spare_bytes);
  };
  if (renews && has_room(all)) {
    return Journaling::kRenew;
  }
  return has_room(added) ? Journaling::kAppend : Journaling::kNothing;
}

void Slice::add_to_journal(std::size_t first, bool renews, std::string& stream) {
  using News = Bundles::News;
  const News news = bundles_.take_news(first);
  const bool begins_again = renews || news == News::kReplaced;
  if (renews ? bundles_.of(first).live != 0 : news != News::kNone) {
    ByteWriter to(stream);
    bundles_.of(first).write(to.varint(pages_in_slice(first_) + first + 1).fixed(begins_again));
  }
  const auto add_item = [&](std::size_t index, std::size_t before, std::string_view list)
                            REQUIRES_LOCK(mutex_) {
                              const std::size_t bundled = bundles_.bytes_copied(index);
                              list.remove_prefix(bundled - std::min(bundled, before));
                              if (!list.empty()) {
                                ByteWriter to(stream);
                                to.varint(index + 1).fixed(map_[index].checksum);
                                to.varint(before - std::min(bundled, before)).sized(list);
                              }
                            };
  queues_.store(first, begins_again ? ChangeQueues::Part::kAll : ChangeQueues::Part::kNew,
                add_item);
}

// Adds what has been queued since the last call, or starts again.
bool Slice::write_journal(bool may_renew) {
  std::unique_lock lock(mutex_);
  const bool renews = may_renew && (renews_journal_ || is_journal_wasteful());
  if (renews) {
    journal_bytes_ = 0;
    renews_journal_ = false;
  }
  added_at_journal_ = queues_.added_bytes();
  if (!std::exchange(has_new_changes_, false) && !renews) {
    return false;
  }
  std::vector<Extent> unused = bundles_.take_retired();
  for (std::vector<Twins>* pages : {&root_.journal, &root_.folds}) {
    if (renews) {
      std::ranges::copy(*pages | std::views::join, std::back_inserter(unused));
      pages->clear();
    }
  }
  // The last checkpoint still pins those that it names.
  file_.with_blocks([&](BlockAllocator& blocks) WITHOUT_LOCK_CHECKS {
    const std::uint32_t before = blocks.count_live();
    std::ranges::for_each(unused, [&](Extent extent) { blocks.free(extent); });
    most_live_blocks_ -= std::min(most_live_blocks_, before - blocks.count_live());
  });
  // Fresh memory would take page faults under the lock, and giving it back interrupts every core.
  thread_local std::string stream;
  stream.clear();
  const auto last = [this]()
                        REQUIRES_LOCK(mutex_) { return std::max(queues_.end(), bundles_.end()); };
  for (std::size_t index = 0; index < last() || !stream.empty(); lock.lock()) {
    for (const std::size_t end = std::min(index + kPagesInOneLook, last()); index < end;
         index += ChangeQueues::kGroupPages) {
      add_to_journal(index, renews, stream);
    }
    const bool is_last = index >= last();
    lock.unlock();
    if (is_last || stream.size() >= kJournalBytesInOneWrite) {
      append_own_pages(kJournalPage, stream, root_.journal);
      stream.clear();
    }
  }
  lock.unlock();
  fold_journal();
  count_journal();
  return true;
}

void Slice::fold_journal() {
  std::string folds;
  for (std::size_t first = root_.folds.size() * SliceRoot::kPagesInFold;
       first + SliceRoot::kPagesInFold <= root_.journal.size(); first += SliceRoot::kPagesInFold) {
    folds.append(reinterpret_cast<const char*>(&root_.journal[first]),
                 SliceRoot::kPagesInFold * sizeof(Twins));
    folds = padded_to_pages(std::move(folds));
  }
  append_own_pages(kFoldPage, folds, root_.folds);
}

void Slice::note_remapped(std::size_t index) {
  map_page_changed_[index / kEntriesPerMapPage] = true;
  renews_map_ = renews_map_ || remapped_.size() >= map_.size() / 4;
  if (!renews_map_) {
    remapped_.push_back(index);
  }
}

bool Slice::is_worth_storing_map() const {
  const std::size_t amended = root_.amendments.size() * kAmendmentsInPage + remapped_.size();
  const auto stale = static_cast<double>(std::ranges::count(map_page_changed_, true));
  return renews_map_ || root_.map.size() != map_page_changed_.size() || root_.map.size() == 1 ||
         static_cast<double>(amended) >
             kAmendmentsInPage + stale * kAmendmentsWorthAPage * stagger(first_);
}

// The last page of amendments is written again until it is full.
std::string Slice::list_amendments() {
  if (!root_.amendments.empty() && last_amended_.size() < kAmendmentsInPage) {
    root_.amendments.pop_back();
    remapped_.insert(remapped_.end(), last_amended_.begin(), last_amended_.end());
  }
  std::ranges::sort(remapped_);
  remapped_.erase(std::ranges::unique(remapped_).begin(), remapped_.end());
  std::string pages;
  for (std::size_t first = 0; first < remapped_.size(); first += kAmendmentsInPage) {
    const std::size_t end = std::min(first + kAmendmentsInPage, remapped_.size());
    last_amended_.assign(remapped_.begin() + first, remapped_.begin() + end);
    pages = padded_to_pages(std::move(pages));
    ByteWriter to(pages);
    to.varint(last_amended_.size());
    std::ranges::for_each(last_amended_, [&](Index index) REQUIRES_LOCK(mutex_) {
      to.fixed(index).fixed(map_[index]);
    });
  }
  return pages;
}

// Only checkpoints name these pages, so only pins keep them.
void Slice::pin_map(BlockAllocator& blocks) const {
  for (const std::vector<Twins>* pages : {&root_.map, &root_.amendments}) {
    std::ranges::for_each(*pages | std::views::join, [&](Extent extent) { blocks.pin(extent); });
  }
}

bool Slice::has_changed() const {
  const std::scoped_lock lock(mutex_);
  return has_new_changes_ || renews_journal_ || renews_map_ || !remapped_.empty();
}

// The journal comes before the map is fixed. A page that is written in between then only leaves
// items that no longer apply. The other way round, its queue would be gone and its new self missed.
bool Slice::begin_checkpoint(Journaling journaling) {
  const bool journal_changed = is_loaded() && journaling != Journaling::kNothing &&
                               write_journal(journaling == Journaling::kRenew);
  schedule_point("pages.commit.journal_written");
  std::unique_lock lock(mutex_);
  const bool map_changed = renews_map_ || !remapped_.empty();
  if (!map_changed && !journal_changed) {
    return false;
  }
  std::vector<std::size_t> changed;
  std::vector<Extent> contents;
  std::string amendments;
  if (map_changed && is_worth_storing_map()) {
    for (std::size_t index = 0; index < map_page_changed_.size(); ++index) {
      if (map_page_changed_[index]) {
        changed.push_back(index);
        const Extent* first = map_.begin() + index * kEntriesPerMapPage;
        contents.insert(contents.end(), first, first + kEntriesPerMapPage);
      }
    }
    root_.map.resize(map_page_changed_.size());
    root_.amendments.clear();
    map_page_changed_.assign(map_page_changed_.size(), false);
  } else if (map_changed) {
    amendments = list_amendments();
  }
  renews_map_ = false;
  remapped_ = std::vector<Index>();
  file_.with_blocks([](BlockAllocator& blocks) { blocks.begin_checkpoint(); });
  lock.unlock();

  PackedPages pages;
  for (std::size_t each = 0; each < changed.size(); ++each) {
    pages.add(nullptr, own_page_id(kMapPage, changed[each]),
              reinterpret_cast<const char*>(&contents[each * kEntriesPerMapPage]));
  }
  std::vector<Twins> written = write_own_pages(pages);
  for (std::size_t each = 0; each < changed.size(); ++each) {
    root_.map[changed[each]] = written[each];
  }
  const std::size_t earlier = root_.amendments.size();
  append_own_pages(kAmendmentPage, amendments, root_.amendments);
  written.insert(written.end(), root_.amendments.begin() + earlier, root_.amendments.end());
  file_.with_blocks([&](BlockAllocator& blocks) {
    std::ranges::for_each(written | std::views::join, [&](Extent extent) { blocks.free(extent); });
    pin_map(blocks);
  });
  return true;
}

}  // namespace baton::pages
