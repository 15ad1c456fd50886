#include "pages/local_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/parallel.h"
#include "base/schedule_point.h"
#include "io/reserve.h"
#include "log/file_format.h"
#include "pages/changes.h"
#include "pages/surplus_queues.h"

namespace baton::pages {
namespace {

// The body: the redo position, the state, the first version page that is kept, and then for each
// slice its first page and its root.
constexpr log::FileFormat kCheckpointFormat{.magic = "BATONCKP", .version = 5, .oldest_version = 1};
// The same, but no journal has a bundle.
constexpr log::FileFormat kFormatBeforeBundles{.magic = kCheckpointFormat.magic, .version = 4};

// A large folder's slices are read and committed side by side, since each mostly waits for the
// disk. But new threads that take slices' locks slow every request, so a commit starts few.
constexpr std::size_t kSlicesReadByAThread = 8;
constexpr std::size_t kSlicesCommittedByAThread = 128;

void for_slices(std::size_t count, std::size_t for_a_thread,
                absl::FunctionRef<void(std::size_t)> work) {
  constexpr std::size_t kMostThreads = 32;
  if (const std::size_t threads = std::min(count / for_a_thread, kMostThreads); threads > 1) {
    return run_tasks(threads, count, [&](std::size_t, std::size_t index) { work(index); });
  }
  for (std::size_t index = 0; index < count; ++index) {
    work(index);
  }
}

}  // namespace

void require_known_format(const std::filesystem::path& dir) {
  try {
    kCheckpointFormat.read(io::system_disk(), dir / kCheckpointFile);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kFeatureNotSupported) {
      throw;
    }
  }
}

LocalStore::LocalStore(const Folder& folder, ChunkPool& chunks, Tally& tally, DamagedSlices damaged)
    : disk_(folder.disk()),
      checkpoint_file_(folder.checkpoint_file()),
      dir_(folder.pages_dir()),
      format_(folder.format()),
      chunks_(chunks),
      tally_(tally),
      remover_(disk_),
      queue_files_(disk_, dir_) {
  if (!disk_.exists(checkpoint_file_)) {
    return;
  }
  const auto [version, body] = kCheckpointFormat.read_with_version(disk_, checkpoint_file_);
  is_of_earlier_format_ = version < kFormatBeforeBundles.version;
  ByteReader in(body);
  checkpoint_ = {.redo = in.varint<Lsn>(), .state = std::string(in.sized())};
  versions_start_ = in.varint<PageId>();
  std::vector<std::pair<PageId, SliceRoot>> roots;
  while (!in.done()) {
    const auto first = in.varint<PageId>();
    roots.emplace_back(first, SliceRoot::read(in, version));
  }
  const Lsn redo = checkpoint_.redo;
  const bool has_long_journals =
      std::ranges::any_of(roots, [](const auto& each) { return !each.second.folds.empty(); });
  for_slices(roots.size(), has_long_journals ? 2 : kSlicesReadByAThread, [&](std::size_t index) {
    auto& [first, root] = roots[index];
    std::shared_ptr<Slice> slice;
    try {
      slice = std::make_shared<Slice>(disk_, path_of(first), first, std::move(root), redo, chunks_);
    } catch (const SqlError& error) {
      if (damaged == DamagedSlices::kRefuse || error.state == sqlstate::kObjectInUse) {
        throw;
      }
      needs_mending_ = has_left_slices_out_ = true;
      return;
    }
    if (slice->wants_renewal()) {
      needs_mending_ = true;
    }
    const std::scoped_lock lock(mutex_);
    add(first, std::move(slice));
  });
}

std::shared_ptr<Slice> LocalStore::add(PageId first, std::shared_ptr<Slice> slice) {
  if (const std::size_t number = raw(first) / pages_in_slice(first); number < kQuickSlices) {
    quick_slices_[number] = slice.get();
  }
  if (frames_ != nullptr && !frames_->cede(bytes_ceded_for(first))) {
    frames_ = nullptr;
    spdlog::warn("the page maps have outgrown their room in this node's memory; give it more");
  }
  return slices_[first] = std::move(slice);
}

void LocalStore::forget_versions() {
  const std::scoped_lock lock(mutex_);
  slices_.erase(slices_.lower_bound(kFirstVersionPage), slices_.end());
  versions_start_ = kFirstVersionPage;
  needs_mending_ = true;
}

void LocalStore::prepare() {
  // The last process may have died between replacing the checkpoint file and syncing its name. The
  // blocks of the checkpoint before must not be reused while a power cut could bring it back.
  disk_.sync_folder(checkpoint_file_.parent_path());
  disk_.create_folder(dir_);
  for (const std::string& name : disk_.list(dir_)) {
    const auto first = log::parse_numbered_name(name);
    if (first && !slices_.contains(PageId{*first})) {
      disk_.remove(dir_ / name);
    }
  }
  // An earlier release must refuse the folder from before anything that it cannot read is in it.
  if (is_of_earlier_format_ || needs_mending_ ||
      !kCheckpointFormat.has_both_copies(disk_, checkpoint_file_)) {
    commit(last_checkpoint(), [] { return true; });
  }
  merge_surplus_queues(*this, chunks_);
}

std::filesystem::path LocalStore::path_of(PageId first) const {
  return dir_ / log::numbered_name(raw(first));
}

bool LocalStore::is_slice_dropped(PageId first) const {
  return is_dropped(PageId{raw(first) + pages_in_slice(first) - 1});
}

std::shared_ptr<Slice> LocalStore::find(PageId page) const {
  if (const std::size_t number = raw(page) / pages_in_slice(PageId{}); number < kQuickSlices) {
    return {std::shared_ptr<Slice>(), quick_slices_[number].load()};
  }
  const std::scoped_lock lock(mutex_);
  const auto found = slices_.find(slice_start(page));
  return found == slices_.end() || is_dropped(page) ? nullptr : found->second;
}

std::shared_ptr<Slice> LocalStore::find_or_add(PageId page) {
  const PageId first = slice_start(page);
  const std::scoped_lock lock(mutex_);
  if (is_slice_dropped(first)) {
    return nullptr;
  }
  const auto found = slices_.find(first);
  return found != slices_.end() ? found->second
                                : add(first, std::make_shared<Slice>(disk_, path_of(first), first,
                                                                     SliceRoot(), Lsn{}, chunks_));
}

bool LocalStore::can_hold_unsaved(PageId page, Lsn saved) {
  const auto slice = find(page);
  if (slice) {
    slice->queue_saved(saved);
  }
  return slice && slice->can_hold_unsaved(page);
}

void LocalStore::hold_unsaved(PageId page, std::string list) {
  tally_.bytes_queued += list.size();
  find(page)->hold_unsaved(page, std::move(list));
}

void LocalStore::copy_unsaved(PageId page, std::string& list) const {
  if (const auto slice = is_version_page(page) ? nullptr : find(page)) {
    slice->copy_unsaved(page, list);
  }
}

void LocalStore::queue_saved(Lsn saved) {
  for (const auto& slice : tree_slices()) {
    slice->queue_saved(saved);
  }
}

void LocalStore::erase(PageId page) {
  if (const auto slice = find(page)) {
    slice->erase(page);
  }
}

void LocalStore::spoil(PageId page) {
  if (const auto slice = find(page)) {
    slice->spoil(page);
  }
}

bool LocalStore::queue_anyway(PageId page, std::string_view list) {
  const auto slice = list.empty() ? nullptr : find(page);
  return slice && slice->queue(page, list, ChunkPool::Force::kYes).has_value();
}

bool LocalStore::needs_room(PageId page, std::size_t bytes) const {
  std::string queue;
  return copy_queue(page, locate(page).extent, queue) && queue.size() > QueueFiles::kHeadBytes &&
         queue.size() + bytes > ChangeQueues::kMostBytes;
}

void LocalStore::make_room(PageId page, std::size_t bytes) {
  const auto [slice, extent, unused] = locate(page);
  if (std::string queue;
      needs_room(page, bytes) && copy_queue(page, extent, queue) && !queue.empty()) {
    const std::scoped_lock lock(chains_mutex_);
    slice->replace_queue(page, extent, queue, queue_files_.store(page, queue));
  }
}

// A page that is written with no new contents keeps its checksum, and so would get its old queue
// back from the journal, after the files have gone.
std::vector<QueueFiles::Chain> LocalStore::find_unused_chains() {
  const std::scoped_lock lock(chains_mutex_);
  std::vector<QueueFiles::Chain> unused;
  for (const QueueFiles::Chain chain : queue_files_.list()) {
    const auto [slice, extent, on_disk] = locate(chain.page);
    if (slice && !slice->is_loaded()) {
      continue;
    }
    if (std::string queue;
        copy_queue(chain.page, extent, queue) && QueueFiles::chain_of(chain.page, queue) != chain) {
      unused.push_back(chain);
      if (slice) {
        slice->renew_journal();
      }
    }
  }
  return unused;
}

LocalStore::Place LocalStore::locate(PageId page) const {
  std::shared_ptr<Slice> slice = find(page);
  const auto [extent, queue] =
      slice ? slice->find_with_queue(page) : std::pair<Extent, StoredQueue>();
  return {std::move(slice), extent, queue};
}

bool LocalStore::has(PageId page) const { return !locate(page).extent.is_absent(); }

std::optional<PageId> LocalStore::first_stored_from(PageId page) const {
  const std::scoped_lock lock(mutex_);
  for (auto each = slices_.lower_bound(slice_start(page)); each != slices_.end(); ++each) {
    const PageId from = is_version_page(each->first) ? std::max(page, versions_start_) : page;
    if (const auto stored = each->second->first_stored_from(from)) {
      return stored;
    }
  }
  return std::nullopt;
}

std::vector<Slice::Stored> LocalStore::list_in_file_order(PageId first) const {
  const auto slice = [&] {
    const std::scoped_lock lock(mutex_);
    return slices_.contains(first) ? slices_.at(first) : nullptr;
  }();
  std::vector<Slice::Stored> pages = slice ? slice->list_stored() : std::vector<Slice::Stored>();
  const PageId kept = first_stored_from(first).value_or(slice_end(first));
  std::erase_if(pages, [&](const Slice::Stored& each) { return each.page < kept; });
  std::ranges::sort(pages, {}, [](const Slice::Stored& each) { return each.extent.first_block(); });
  return pages;
}

std::uint64_t LocalStore::bytes_from(PageId first) const {
  const std::scoped_lock lock(mutex_);
  std::uint64_t bytes = 0;
  for (auto each = slices_.lower_bound(first); each != slices_.end(); ++each) {
    bytes += each->second->live_bytes();
  }
  return bytes;
}

Checkpoint LocalStore::last_checkpoint() const {
  const std::scoped_lock lock(mutex_);
  return checkpoint_;
}

void LocalStore::drop_versions_before(PageId end) {
  const std::scoped_lock lock(mutex_);
  versions_start_ = std::max(versions_start_, end);
}

std::vector<std::shared_ptr<Slice>> LocalStore::tree_slices() const {
  std::vector<std::shared_ptr<Slice>> found;
  const std::scoped_lock lock(mutex_);
  std::transform(slices_.begin(), slices_.lower_bound(kFirstVersionPage), std::back_inserter(found),
                 [](const auto& each) { return each.second; });
  return found;
}

std::vector<std::string> LocalStore::check_own_files() {
  std::vector<std::string> findings;
  const auto find_damaged = [&](const std::string& what) {
    findings.push_back(what + " is damaged on disk, and the next checkpoint replaces it");
    needs_mending_ = true;
  };
  if (!kCheckpointFormat.has_both_copies(disk_, checkpoint_file_)) {
    find_damaged("the checkpoint file");
  }
  std::unique_lock lock(mutex_);
  const Slices slices = slices_;
  lock.unlock();
  for (const auto& [first, slice] : slices) {
    if (const auto path = path_of(first); !slice->root().map.empty() && !disk_.exists(path)) {
      findings.push_back(
          fmt::format("file \"{}\" is missing, and a start needs it", path.string()));
    } else if (slice->check_own_pages()) {
      find_damaged(fmt::format("the page map in file \"{}\"", path.string()));
    }
  }
  return findings;
}

bool LocalStore::give_back_space() {
  return std::ranges::any_of(tree_slices(), &Slice::shrink_a_little);
}

// Compacting writes several pages for each that changes, which a disk with ample room is spared.
bool LocalStore::compact(std::uint64_t free_bytes) {
  constexpr std::uint64_t kShareOfFreeDivisor = 32;
  std::vector slices = tree_slices();
  std::uint64_t wasted = 0;
  for (const auto& slice : slices) {
    wasted += slice->file().with_blocks([](const BlockAllocator& blocks) {
      return std::uint64_t{blocks.limit()} * io::kBlockBytes - blocks.live_bytes();
    });
  }
  if (wasted <= free_bytes / kShareOfFreeDivisor || !disk_.allows(io::DiskUse::kSpares)) {
    return false;
  }
  std::ranges::rotate(slices, slices.begin() + ++compacting_turns_ % slices.size());
  return std::ranges::any_of(slices, &Slice::compact_a_little);
}

bool LocalStore::has_dropped_files() const {
  if (needs_mending_ || std::ranges::any_of(tree_slices(), &Slice::awaits_checkpoint)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  const auto oldest = slices_.lower_bound(kFirstVersionPage);
  return oldest != slices_.end() && is_slice_dropped(oldest->first);
}

std::optional<StoredQueue> LocalStore::copy_queue(PageId page, Extent extent,
                                                  std::string& list) const {
  list.clear();
  if (const auto slice = find(page)) {
    return slice->copy_queue(page, extent, list);
  }
  return extent.is_absent() ? std::optional(StoredQueue{}) : std::nullopt;
}

LocalStore::Queue LocalStore::queue_for(PageId page, const Place& place, std::string_view read,
                                        std::string& list) const {
  const std::optional<StoredQueue> on_disk = copy_queue(page, place.extent, list);
  if (!on_disk || (on_disk->bytes > 0 && *on_disk != place.queue)) {
    return Queue::kPageHasMoved;
  }
  if (QueueFiles::chain_of(page, list)) {
    return Queue::kNeedsDisk;
  }
  if (on_disk->bytes > 0) {
    const auto earlier = on_disk->list_in(read, page, place.extent.checksum);
    if (!earlier || earlier->size() + list.size() > ChangeQueues::kMostBytes) {
      return Queue::kNeedsDisk;
    }
    list.insert(0, *earlier);
  }
  return Queue::kCopied;
}

// Returns false if the page or its queue has moved. The piece comes first, then any files.
bool LocalStore::apply_queue(PageId page, const Place& place, char* out) const {
  std::string list;
  const std::optional<StoredQueue> on_disk = copy_queue(page, place.extent, list);
  if (!on_disk) {
    return false;
  }
  schedule_point("pages.read.queue_located");
  const std::string read =
      on_disk->bytes > 0 ? place.slice->file().read(on_disk->offset, on_disk->bytes) : "";
  const std::optional<std::string_view> earlier =
      on_disk->bytes > 0 ? on_disk->list_in(read, page, place.extent.checksum) : "";
  apply_changes(format_, earlier.value_or(""), out);
  if (earlier && log::is_undamaged([&] { queue_files_.apply(format_, page, list, out); })) {
    apply_changes(format_, list, out);
    return true;
  }
  if (copy_queue(page, place.extent, list) == on_disk) {
    throw SqlError(sqlstate::kDataCorrupted, "the changes queued for page {} are damaged",
                   raw(page));
  }
  return false;
}

// During a read the page may be moved, written or dropped, and its blocks reused or cut off.
void LocalStore::read(PageId page, char* out) {
  while (true) {
    const Place place = locate(page);
    const auto& [slice, extent, unused] = place;
    schedule_point("pages.read.located");
    if (unpack_page(format_, page, extent, slice ? slice->file().read(extent) : "", out)) {
      if (apply_queue(page, place, out)) {
        return;
      }
    } else if (locate(page).extent == extent) {
      throw SqlError(sqlstate::kDataCorrupted, "page {} in file \"{}\" is damaged", raw(page),
                     slice->file().path().string());
    }
  }
}

void LocalStore::read(PageId page, PackedPages& to) {
  const auto [slice, extent, unused] = locate(page);
  schedule_point("pages.read.located");
  const std::string packed = slice ? slice->file().read(extent) : "";
  if (std::string list; slice && is_intact(page, extent, packed) &&
                        slice->copy_queue(page, extent, list) == StoredQueue{} && list.empty()) {
    return to.add(page, extent, packed);
  }
  std::array<char, kPageBytes> bytes;
  read(page, bytes.data());
  to.add(format_, page, bytes.data());
}

void LocalStore::write(std::span<const PageImage> pages) {
  std::vector<PageImage> sorted(pages.begin(), pages.end());
  std::ranges::sort(sorted, {}, &PageImage::id);
  thread_local PackedPages packed;  // Fresh memory would take two page faults for each page.
  packed.clear();
  for (const PageImage& page : sorted) {
    packed.add(format_, page.id, page.data);
  }
  write(packed);
}

void LocalStore::write(PackedPages& pages) {
  tally_.bytes_written += pages.bytes.size();
  const char* bytes = pages.bytes.data();
  for (std::size_t first = 0, end = 0; first < pages.ids.size(); first = end) {
    const char* first_bytes = bytes;
    for (; end < pages.ids.size() && slice_start(pages.ids[end]) == slice_start(pages.ids[first]);
         ++end) {
      bytes += pages.extents[end].bytes();
    }
    if (const auto slice = find_or_add(pages.ids[first])) {
      slice->write(std::span(pages.ids).subspan(first, end - first),
                   std::span(pages.extents).subspan(first, end - first), first_bytes);
    }
  }
  tally_.pages_written += pages.ids.size();  // Only now, since Room takes them for paid.
}

bool LocalStore::queue(PageId page, std::string_view list) {
  const auto slice = format_ != nullptr && !is_version_page(page) ? find(page) : nullptr;
  const std::optional<std::size_t> bytes =
      slice ? slice->queue(page, list, ChunkPool::Force::kNo) : std::nullopt;
  if (bytes.value_or(0) == 0) {
    return bytes.has_value();
  }
  tally_.bytes_queued += list.size();
  if (*bytes / ChangeQueues::kLongBytes != (*bytes - list.size()) / ChangeQueues::kLongBytes) {
    const std::scoped_lock lock(long_queues_lock_);
    long_queues_.push_back(page);
    chunks_.doorbell.ring();
  }
  return true;
}

std::vector<PageId> LocalStore::take_long_queues(std::size_t most) {
  const std::scoped_lock lock(long_queues_lock_);
  const auto first = long_queues_.end() - std::min(most, long_queues_.size());
  std::vector<PageId> taken(first, long_queues_.end());
  long_queues_.erase(first, long_queues_.end());
  return taken;
}

bool LocalStore::commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) {
  queue_saved(checkpoint.redo);
  const std::vector<QueueFiles::Chain> unused_chains = find_unused_chains();
  PageId versions_start{};
  Slices kept;
  std::vector<PageId> dropped;
  {
    const std::scoped_lock lock(mutex_);
    versions_start = versions_start_;
    for (const auto& [first, slice] : slices_) {
      if (is_slice_dropped(first)) {
        dropped.push_back(first);
      } else {
        kept[first] = slice;
      }
    }
  }
  // Every file is written before any is synced, so the first sync does most of the others' work.
  std::vector<Slice*> written;
  std::vector<Slice*> changed;
  for (const auto& [first, slice] : kept) {
    if (slice->has_changed()) {
      changed.push_back(slice.get());
    }
  }
  // Without room for a journal, the position stays. The maps are stored all the same, since only
  // that frees blocks. The room is taken first on a disk that may be full before they are written.
  std::vector journaling(changed.size(), Slice::Journaling::kRenew);
  if (!disk_.allows(io::DiskUse::kSpares)) {
    std::uint64_t spare = io::reserve_for_journals(dir_.parent_path());
    for (std::size_t index = 0; index < changed.size(); ++index) {
      journaling[index] = changed[index]->fit_journal(spare);
    }
  }
  const bool is_whole = std::ranges::count(journaling, Slice::Journaling::kNothing) == 0;
  const Checkpoint reached = is_whole ? checkpoint : last_checkpoint();
  std::string body;
  ByteWriter out(body);
  out.varint(reached.redo).sized(reached.state).varint(versions_start);
  std::mutex written_mutex;
  for_slices(changed.size(), kSlicesCommittedByAThread, [&](std::size_t index) {
    if (changed[index]->begin_checkpoint(journaling[index])) {
      const std::scoped_lock lock(written_mutex);
      written.push_back(changed[index]);
    }
  });
  for_slices(written.size(), kSlicesCommittedByAThread,
             [&](std::size_t index) { written[index]->file().file().sync(); });
  for (const auto& [first, slice] : kept) {
    if (!slice->root().map.empty()) {
      slice->root().write(out.varint(first));
    }
  }
  disk_.sync_folder(dir_);
  if (!approve()) {
    return false;
  }
  schedule_point("pages.commit.before_replace");
  const bool has_bundles = std::ranges::any_of(kept | std::views::values, &Slice::has_had_bundles);
  (has_bundles ? kCheckpointFormat : kFormatBeforeBundles).replace(disk_, checkpoint_file_, body);
  needs_mending_ = false;
  if (std::ranges::none_of(changed, &Slice::wants_renewal)) {  // Or a journal still names them.
    std::ranges::for_each(unused_chains, [this](auto chain) { queue_files_.remove(chain); });
  }

  for (const auto& [first, slice] : kept) {
    slice->end_checkpoint();
  }
  const std::scoped_lock lock(mutex_);
  checkpoint_ = reached;
  for (const PageId first : dropped) {
    slices_.erase(first);
    remover_.add(path_of(first));
  }
  return is_whole;
}

}  // namespace baton::pages
