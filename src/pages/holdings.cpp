#include "pages/holdings.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/error.h"
#include "io/background.h"
#include "log/file_format.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

// The body: the node's Kind, the shards that it holds, and then any holes.
constexpr log::FileFormat kShardListFormat{"BATONSHD", 1};
constexpr std::size_t kMostWaitingCheckpoints = 64;

std::filesystem::path shard_list(const Folder& folder) {
  return folder.pages_dir() / kShardListFile;
}

// Its Keeping, or this.
enum class Kind : std::uint8_t { kWithoutLog = 3 };

Kind kind_of(const Folder& folder) {
  return folder.keeps_log() ? Kind{raw(folder.keeping())} : Kind::kWithoutLog;
}

const char* describe(Kind kind) {
  constexpr std::array kKinds = {"a node that stores every page",
                                 "a node that reads from page servers", "a page server",
                                 "a borrowing replica"};
  return kKinds.at(raw(kind));
}

// Sixteen entries for each page of the pool take less than a hundredth as much memory as it does.
std::size_t count_change_entries(const Folder& folder) {
  return std::bit_ceil(
      std::clamp<std::size_t>(folder.pool_bytes() / kPageBytes * 16, 1 << 12, 1 << 22));
}

}  // namespace

struct Holdings::ShardList {
  explicit ShardList(const Folder& folder);

  ShardSet held = ShardSet::kAll;
  std::vector<PageId> holes;
};

Holdings::ShardList::ShardList(const Folder& folder) {
  if (!folder.disk().exists(folder.checkpoint_file())) {
    held = folder.keeping() == Keeping::kNothing ? ShardSet::kNone : ShardSet::kAll;
    return;
  }
  Kind made_for{raw(Keeping::kEverything)};
  if (folder.disk().exists(shard_list(folder))) {
    const std::string body = kShardListFormat.read(folder.disk(), shard_list(folder));
    ByteReader in(body);
    made_for = in.fixed<Kind>();
    held = in.fixed<ShardSet>();
    while (!in.done()) {
      holes.push_back(in.varint<PageId>());
    }
  }
  if (made_for != kind_of(folder)) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "this data folder was made for {}, but the settings are those of {}",
                   describe(made_for), describe(kind_of(folder)));
  }
}

void write_shard_list(const Folder& folder, ShardSet held, const std::set<PageId>& holes) {
  if (folder.keeping() != Keeping::kEverything) {
    std::string body;
    ByteWriter out(body);
    out.fixed(kind_of(folder)).fixed(held);
    for (const PageId hole : holes) {
      if (covers(held, hole)) {
        out.varint(hole);
      }
    }
    folder.disk().create_folder(folder.pages_dir());
    kShardListFormat.replace(folder.disk(), shard_list(folder), body);
  }
}

// A list that cannot be read leaves the folder to be replaced as any damaged one is.
void forget_folder_without_log(const StorageOptions& options) {
  const std::filesystem::path list = options.dir / kPagesDir / kShardListFile;
  bool had_no_log = false;
  log::is_undamaged([&] {
    had_no_log =
        options.disk->exists(list) &&
        ByteReader(kShardListFormat.read(*options.disk, list)).fixed<Kind>() == Kind::kWithoutLog;
  });
  if (had_no_log || (!options.keeps_log && inspect_folder(options) == FolderState::kEmpty)) {
    const Folder emptied(options, Folder::Purpose::kReplace);
  }
}

Holdings::Holdings(const Folder& folder, LocalStore& local)
    : Holdings(folder, local, ShardList(folder)) {}

Holdings::Holdings(const Folder& folder, LocalStore& local, const ShardList& list)
    : folder_(folder),
      local_(local),
      kept_(list.held),
      filled_(kept_.load()),
      held_(kept_.load()),
      change_mask_(count_change_entries(folder) - 1),
      changes_((change_mask_ + 1) * sizeof(std::atomic<Lsn>),
               io::Mapping::HugePages{keeping() != Keeping::kEverything}),
      any_change_(local.last_checkpoint().redo) {
  for (const PageId hole : list.holes) {
    if (!local.has(hole)) {
      leave_hole(hole, any_change_);
    }
  }
  if (keeping() ==
      Keeping::kShards) {  // A crash may have come before release()'s erasure was stored.
    erase(ShardSet::kAll - list.held);
  }
}

void Holdings::prepare() {
  if (!folder_.disk().exists(folder_.checkpoint_file())) {
    write_shard_list(folder_, held_);
  }
}

bool Holdings::lacks(PageId page) const {
  const bool filled = covers(filled_.load(), page);
  if (filled && !any_lost_.load()) [[likely]] {
    return false;
  }
  if (keeping() == Keeping::kNothing) {
    return needed_for(page) > log::kLogStart;  // A new cluster opens before its page servers do.
  }
  if (!covers(kept_.load(), page)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  return lost_.contains(page) || !(covers(filled_.load(), page) || arrived_.contains(page));
}

// The newest version pages change all the time, so they are kept apart from the lowest tree pages.
std::atomic<Lsn>& Holdings::last_change(PageId page) const {
  const std::uint64_t number = is_version_page(page) ? ~raw(page) : raw(page);
  return reinterpret_cast<std::atomic<Lsn>*>(changes_.data())[number & change_mask_];
}

Lsn Holdings::needed_for(PageId page) const {
  return std::max(any_change_.load(), last_change(page).load());
}

void Holdings::note_change(PageId page, Lsn position) { io::raise(last_change(page), position); }

void Holdings::lose(PageId page, Lsn saved) {
  note_change(page, saved);
  const std::scoped_lock lock(mutex_);
  lost_.insert(page);
  any_lost_ = true;
}

bool Holdings::is_lost(PageId page) const {
  if (!any_lost_.load()) [[likely]] {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  return lost_.contains(page);
}

bool Holdings::keep_missed(PageId page, std::string_view list) {
  if (local_.queue_anyway(page, list)) {
    return true;
  }
  if (local_.needs_room(page, list.size())) {
    return false;
  }
  local_.spoil(page);
  return true;
}

bool Holdings::reads_well(PageId page) {
  try {
    std::array<char, kPageBytes> bytes;
    local_.read(page, bytes.data());
    return local_.has(page);
  } catch (const SqlError&) {
    return false;
  }
}

bool Holdings::regain(PageId page) {
  if (!any_lost_.load()) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  const bool was_lost = lost_.erase(page) != 0;
  any_lost_ = !lost_.empty();
  return was_lost;
}

std::vector<PageId> Holdings::lost_pages() const {
  const std::scoped_lock lock(mutex_);
  return {lost_.begin(), lost_.end()};
}

std::set<PageId> Holdings::holes() const {
  const std::scoped_lock lock(mutex_);
  return holes_;
}

ShardSet Holdings::with_holes() const {
  ShardSet shards{};
  for (const PageId hole : holes()) {
    shards = shards | only(shard_of(hole));
  }
  for (const PageId lost : lost_pages()) {
    shards = shards | only(shard_of(lost));
  }
  return shards;
}

void Holdings::leave_hole(PageId page, Lsn saved) {
  lose(page, saved);
  const std::scoped_lock lock(mutex_);
  holes_.insert(page);
}

void Holdings::begin_keeping(ShardSet shards) {
  erase(shards);
  const std::scoped_lock no_writes(writing_);
  kept_ = kept_ | shards;
}

void Holdings::mark_filled(ShardSet shards) {
  const std::scoped_lock lock(mutex_);
  filled_ = filled_ | shards;
  arrived_ = {};
}

void Holdings::mark_held(ShardSet shards) {
  write_shard_list(folder_, held_ | shards, holes());
  held_ = held_ | shards;
}

// The list goes first: once replay skips a record, no checkpoint may count as having the shard.
void Holdings::release(ShardSet shards, const log::Log& log) {
  held_ = held_ - shards;
  write_shard_list(folder_, held_, holes());
  {
    const std::scoped_lock writing(writing_);
    const std::scoped_lock lock(mutex_);
    io::raise(any_change_, log.saved());
    filled_ = filled_ - shards;
    kept_ = kept_ - shards;
    const auto goes = [&](PageId page) { return covers(shards, page); };
    absl::erase_if(arrived_, goes);
    absl::erase_if(lost_, goes);
    std::erase_if(holes_, goes);
  }
  erase(shards);
}

void Holdings::erase(ShardSet shards) {
  for (auto page = local_.first_stored_from({}); page;
       page = local_.first_stored_from(successor(*page))) {
    if (covers(shards, *page)) {
      local_.erase(*page);
    }
  }
}

std::optional<PageId> Holdings::first_stored_from(PageId page) const {
  return keeping() == Keeping::kEverything ? local_.first_stored_from(page) : std::nullopt;
}

void Holdings::write(std::span<const PageImage> pages) {
  if (keeping() == Keeping::kEverything) {
    return local_.write(pages);
  }
  const std::shared_lock writing(writing_);
  std::vector<PageImage> kept;
  for (const PageImage& page : pages) {
    if (covers(kept_.load(), page.id)) {
      kept.push_back(page);
    } else {
      note_change(page.id, page_lsn(page.data));
    }
  }
  local_.write(kept);
  const std::scoped_lock lock(mutex_);
  for (const PageImage& page : kept) {
    if (!covers(filled_.load(), page.id)) {
      arrived_.insert(page.id);
    }
  }
}

bool Holdings::queue(PageId page, std::string_view list) {
  if (keeping() != Keeping::kNothing) {
    return queue_if_kept(page, list);
  }
  note_change(page, last_position(list));
  return true;
}

bool Holdings::queue_if_kept(PageId page, std::string_view list) {
  std::shared_lock writing(writing_, std::defer_lock);
  return (keeping() == Keeping::kEverything || writing.try_lock()) && !lacks(page) &&
         local_.queue(page, list);
}

bool Holdings::commit_own_pages(const Checkpoint& checkpoint,
                                const std::function<bool()>& approve) {
  std::set<PageId> filled = holes();
  std::erase_if(filled, [this](PageId hole) { return !local_.has(hole); });
  if (!local_.commit(checkpoint, approve)) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(holes_, [&](PageId hole) { return filled.contains(hole) && local_.has(hole); });
  return true;
}

bool Holdings::commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) {
  if (keeping() != Keeping::kNothing) {
    return commit_own_pages(checkpoint, approve);
  }
  if (waiting_.size() == kMostWaitingCheckpoints) {
    waiting_.pop_back();
  }
  waiting_.insert(std::ranges::upper_bound(waiting_, checkpoint.redo, {}, &Checkpoint::redo),
                  checkpoint);
  const auto too_new = std::ranges::upper_bound(waiting_, folder_.peers()->oldest_needed_log(), {},
                                                &Checkpoint::redo);
  if (too_new == waiting_.begin()) {
    return true;
  }
  const Checkpoint newest = std::move(*std::prev(too_new));
  waiting_.erase(waiting_.begin(), too_new);
  return local_.commit(newest, approve);
}

}  // namespace baton::pages
