#include "pages/local_store.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"

namespace baton::pages {
namespace {

// The body: the redo position, the state, the first version page that is kept, and then for each
// slice its first page and its root.
constexpr log::FileFormat kCheckpointFormat{"BATONCKP", 1};

}  // namespace

void require_known_format(const std::filesystem::path& dir) {
  try {
    kCheckpointFormat.read(log::system_disk(), dir / kCheckpointFile);
  } catch (const SqlError& error) {
    if (error.state == sqlstate::kFeatureNotSupported) {
      throw;
    }
  }
}

LocalStore::LocalStore(const Folder& folder)
    : disk_(folder.disk()),
      checkpoint_file_(folder.checkpoint_file()),
      dir_(folder.pages_dir()),
      remover_(disk_) {
  if (!disk_.exists(checkpoint_file_)) {
    return;
  }
  const std::string body = kCheckpointFormat.read(disk_, checkpoint_file_);
  ByteReader in(body);
  checkpoint_ = {.redo = in.varint<Lsn>(), .state = std::string(in.sized())};
  versions_start_ = in.varint<PageId>();
  while (!in.done()) {
    const auto first = in.varint<PageId>();
    Slice::Root root(in.varint());
    std::ranges::generate(root, [&] { return in.fixed<Extent>(); });
    slices_[first] = std::make_shared<Slice>(disk_, path_of(first), first, std::move(root));
  }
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
  if (!disk_.exists(checkpoint_file_)) {
    commit({}, [] { return true; });
  }
}

std::filesystem::path LocalStore::path_of(PageId first) const {
  return dir_ / log::numbered_name(raw(first));
}

bool LocalStore::is_slice_dropped(PageId first) const {
  return is_dropped(PageId{raw(first) + pages_in_slice(first) - 1});
}

std::shared_ptr<Slice> LocalStore::find(PageId page) const {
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
  auto& slice = slices_[first];
  if (!slice) {
    slice = std::make_shared<Slice>(disk_, path_of(first), first, Slice::Root{});
  }
  return slice;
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

bool LocalStore::has(PageId page) const {
  const auto slice = find(page);
  return slice && slice->has(page);
}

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

bool LocalStore::give_back_space() {
  return std::ranges::any_of(tree_slices(), &Slice::shrink_a_little);
}

bool LocalStore::has_dropped_files() const {
  if (std::ranges::any_of(tree_slices(), &Slice::awaits_checkpoint)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  const auto oldest = slices_.lower_bound(kFirstVersionPage);
  return oldest != slices_.end() && is_slice_dropped(oldest->first);
}

void LocalStore::read(PageId page, char* out) {
  const auto slice = find(page);
  if (slice && slice->read(page, out)) {
    return;
  }
  // The page may have been dropped, and its file cut short, during the read.
  if (slice && find(page)) {
    throw SqlError(sqlstate::kDataCorrupted, "page {} in file \"{}\" is damaged", raw(page),
                   path_of(slice_start(page)).string());
  }
  std::fill_n(out, kPageBytes, 0);
}

void LocalStore::write(std::span<const PageImage> pages) {
  std::vector<PageImage> sorted(pages.begin(), pages.end());
  std::ranges::sort(sorted, {}, &PageImage::id);
  for (auto run = sorted.begin(); run != sorted.end();) {
    const auto end = std::find_if(run, sorted.end(), [&](const PageImage& page) {
      return slice_start(page.id) != slice_start(run->id);
    });
    if (const auto slice = find_or_add(run->id)) {
      slice->write({run, end});
    }
    run = end;
  }
}

bool LocalStore::commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) {
  std::string body;
  ByteWriter out(body);
  Slices kept;
  std::vector<PageId> dropped;
  {
    const std::scoped_lock lock(mutex_);
    out.varint(checkpoint.redo).sized(checkpoint.state).varint(versions_start_);
    for (const auto& [first, slice] : slices_) {
      if (is_slice_dropped(first)) {
        dropped.push_back(first);
      } else {
        kept[first] = slice;
      }
    }
  }
  for (const auto& [first, slice] : kept) {
    if (const Slice::Root root = slice->begin_checkpoint(); !root.empty()) {
      out.varint(first).varint(root.size());
      std::ranges::for_each(root, [&](Extent extent) { out.fixed(extent); });
    }
  }
  disk_.sync_folder(dir_);
  if (!approve()) {
    return false;
  }
  schedule_point("pages.commit.before_replace");
  kCheckpointFormat.replace(disk_, checkpoint_file_, body);

  for (const auto& [first, slice] : kept) {
    slice->end_checkpoint();
  }
  const std::scoped_lock lock(mutex_);
  checkpoint_ = checkpoint;
  for (const PageId first : dropped) {
    slices_.erase(first);
    remover_.add(path_of(first));
  }
  return true;
}

}  // namespace baton::pages
