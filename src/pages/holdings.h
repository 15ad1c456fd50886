// The page store of a node that may lack pages: the local store, and an account of what is not in
// it. A node lacks the shards that it does not keep, and any page that it found damaged.
// Thread-safe.
//
// Invariant: if a page is lacking and not in the pool, needed_for() is at or after the last record
// that this node has written or replayed for it. Eviction notes a page's position here before it
// frees the frame, and replay notes each record that it skips.
//
// A page server takes a shard on in three steps. It is *kept* once its pages are stored when they
// leave the pool, *filled* once none is lacking, and *held* once a checkpoint has them all and the
// folder's list names it. Only held shards are lent, or outlive a restart.
//
// A *hole* is a page that no node could give when its shard was copied. It is lost from the start,
// and after every restart until a checkpoint has it, since an absent page would read as blank.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <vector>

#include "base/thread_mutex.h"
#include "pages/folder.h"
#include "pages/kept_pages.h"
#include "pages/local_store.h"
#include "pages/page_source.h"
#include "pages/shards.h"

namespace baton::pages {

// Gives a folder that has no checkpoint yet its list of shards, unless it keeps everything.
void write_shard_list(const Folder& folder, ShardSet held, const std::set<PageId>& holes = {});

// For a start. Empties a folder that was made for a node which keeps no log, whatever this one is,
// and has such a node begin with a copy. Any other folder stays as it is.
void forget_folder_without_log(const StorageOptions& options);

class Holdings final : public PageStore {
 public:
  // Throws SqlError if the folder was made for another kind of node. A new page server holds every
  // shard, since all are empty where the log starts.
  Holdings(const Folder& folder, LocalStore& local);
  // Call before LocalStore::prepare().
  void prepare();

  Keeping keeping() const { return folder_.keeping(); }
  bool keeps_log() const { return folder_.keeps_log(); }
  const PageFormat* format() const { return local_.format(); }
  bool lacks(PageId page) const;
  // Whether replay should make this page when the log gives it new contents.
  bool wants_fresh(PageId page) const {
    return keeping() != Keeping::kShards || covers(kept_.load(), page);
  }

  // Whether it should leave the page alone for the record that ends at `position`.
  bool was_kept_with(PageId page, Lsn position) const {
    return kept_pages_ != nullptr && kept_pages_->has(page, position);
  }
  void set_kept_pages(const KeptPages& pages) { kept_pages_ = &pages; }

  Lsn needed_for(PageId page) const;
  void note_change(PageId page, Lsn position);
  // Starts the load that those two need, on a node that lacks most pages.
  void prefetch_change(PageId page) const {
    if (keeping() != Keeping::kEverything) {
      __builtin_prefetch(&last_change(page), 1);
    }
  }

  // The stored page cannot be read, and reflects nothing after `saved`.
  void lose(PageId page, Lsn saved);
  bool is_lost(PageId page) const;
  // Replay has passed over a change to a lost page. The fault may pass, so the list (changes.h)
  // waits beside the stored copy. If it is empty, that copy never reads well again. Returns false,
  // having done nothing, if make_room_to_miss() must come first, which blocks on the disk.
  bool keep_missed(PageId page, std::string_view list);
  void make_room_to_miss(PageId page, std::size_t bytes) { local_.make_room(page, bytes); }
  // Blocks on the disk.
  bool reads_well(PageId page);
  // Call with the page latched in the pool, or once it reads well. Returns whether it was lost.
  bool regain(PageId page);
  std::vector<PageId> lost_pages() const;
  std::set<PageId> holes() const;
  ShardSet with_holes() const;  // Or with a page that is lost.

  // The rest of this class's own calls are for one thread, and block on the disk.
  ShardSet held() const { return held_.load(); }
  void begin_keeping(ShardSet shards);
  void leave_hole(PageId page, Lsn saved);
  void mark_filled(ShardSet shards);
  void mark_held(ShardSet shards);
  // Erases their pages. Those that stay in the pool reflect nothing after what `log` has saved.
  void release(ShardSet shards, const log::Log& log);

  bool has(PageId page) const override { return local_.has(page); }
  std::optional<PageId> first_stored_from(PageId page) const override;
  Checkpoint last_checkpoint() const override { return local_.last_checkpoint(); }
  void drop_versions_before(PageId end) override { local_.drop_versions_before(end); }
  bool has_dropped_files() const override { return local_.has_dropped_files(); }
  bool give_back_space() override { return local_.give_back_space(); }
  bool compact(std::uint64_t free_bytes) override { return local_.compact(free_bytes); }
  void read(PageId page, char* out) override { local_.read(page, out); }
  void write(std::span<const PageImage> pages) override;
  bool queue(PageId page, std::string_view list) override;
  // The same, but it refuses a page that is lacking.
  bool queue_if_kept(PageId page, std::string_view list);
  // A node that keeps nothing commits a checkpoint only once every page server has the log up to
  // it, which is what keeps their log. Until then it commits an earlier one, or none.
  bool commit(const Checkpoint& checkpoint, const std::function<bool()>& approve) override;

 private:
  struct ShardList;
  Holdings(const Folder& folder, LocalStore& local, const ShardList& list);

  std::atomic<Lsn>& last_change(PageId page) const;
  void erase(ShardSet shards);
  bool commit_own_pages(const Checkpoint& checkpoint, const std::function<bool()>& approve);

  const Folder& folder_;
  LocalStore& local_;
  const KeptPages* kept_pages_ = nullptr;

  std::shared_mutex writing_;  // Shared while pages are written, and held to change kept_.
  std::atomic<ShardSet> kept_;
  std::atomic<ShardSet> filled_;
  std::atomic<ShardSet> held_;

  // Pages share entries, so a position here may be later than a page needs, but never earlier.
  const std::size_t change_mask_;
  io::Mapping changes_;
  std::atomic<Lsn> any_change_;  // Stands for every change before it, to any page.

  mutable ThreadMutex mutex_;
  absl::flat_hash_set<PageId> lost_ GUARDED_BY_LOCK(mutex_);
  absl::flat_hash_set<PageId> arrived_
      GUARDED_BY_LOCK(mutex_);  // Stored, of shards not yet filled.
  std::set<PageId> holes_ GUARDED_BY_LOCK(mutex_);
  std::atomic<bool> any_lost_ = false;

  std::deque<Checkpoint> waiting_;  // Used by commit() alone. Oldest first.
};

}  // namespace baton::pages
