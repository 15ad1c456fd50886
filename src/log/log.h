// The node's copy of the one log. Thread-safe.
//
// appended: every record before it has its position. durable: synced to this node's disk.
// saved: durable on the primary and on one synchronous replica. Only saved log may be shown to a
// client, replayed, or reflected in a page on disk.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/thread_mutex.h"
#include "io/disk.h"
#include "log/brake.h"
#include "log/checksums.h"
#include "log/control.h"
#include "log/history.h"
#include "log/holds.h"
#include "log/housekeeper.h"
#include "log/mirror.h"
#include "log/numbering.h"
#include "log/read_ahead.h"
#include "log/record.h"
#include "log/ring.h"
#include "log/segments.h"
#include "log/writer.h"
#include "runtime/crowded_watermark.h"

namespace baton::log {

// Runs, on any thread, when the record at a position is damaged on this disk. It returns what a
// peer's Log::lend() gives for that position and history, or nothing.
using OnDamage = std::function<std::string(Lsn, const History&)>;

struct Beyond;

struct LogOptions {
  std::filesystem::path dir;
  std::filesystem::path mirror_dir;  // Empty for none. A mirror takes the place of `on_damage`.
  std::size_t buffer_bytes = 16 << 20;
  std::size_t segment_bytes = 16 << 20;  // For a new log. An existing one keeps its own.
  std::uint64_t keep_bytes = 0;          // The newest log that is always kept, for absent replicas.
  bool holds_all_at_first = false;       // See take_first_hold().
  // With no room left it goes on in the files that it has, and keeps no log for other nodes.
  bool lives_on_its_files = false;
  // It has no files but the control file, and so only as much log as the buffer holds. It takes
  // only saved log, counts that as durable at once, and opens where it was created.
  bool is_in_memory = false;
  // So much of what opening checks stays in memory for the first Reader.
  std::size_t kept_for_replay_bytes = 0;
  Housekeeper::Limits limits;
  io::Disk* disk = &io::system_disk();
  OnDamage on_damage;  // May be empty.
};

class Log {
 public:
  // Opens or creates the log and finds its end by reading on from `known_saved`, a record boundary.
  // Throws SqlError (XX001) and erases nothing if log that was once whole is not, and cannot be
  // mended. It starts as a follower, with saved() at `known_saved` or a later position that it
  // remembers.
  Log(const LogOptions& options, Lsn known_saved);
  // Whatever is not durable by now is lost.
  ~Log();

  // Creates an empty log that goes on from the end of `history`, where the checksum is that, for a
  // copy of a peer's folder. `earlier` is what that peer's marks_before() gave, or empty.
  static void create_after(const LogOptions& options, const History& history, Checksum checksum,
                           std::vector<Mark> earlier);

  Lsn appended() const { return ring_.reserved(); }
  // The end of the newest batch, which may not be durable yet.
  Lsn batched() const { return writer_.batched(); }
  Lsn durable() const { return writer_.durable(); }
  Lsn saved() const { return Lsn{saved_.value()}; }
  Epoch last_epoch() const;
  // Ends at appended().
  History history() const;
  // Whose formats to write. It only rises, and on a primary only before lead(): an epoch's first
  // record has it, and raises it on every node that takes that record.
  ClusterVersion version() const { return version_.load(); }
  // Durably. Throws SqlError (0A000) if this release is too old for it.
  void raise_version(ClusterVersion version);
  const Numbering& numbering() const { return numbering_; }
  Numbering& numbering() { return numbering_; }

  // Each starts a flush if one is needed, and returns whether the position was reached in time.
  bool wait_saved(Lsn position, Deadline deadline, runtime::Interruptible interruptible);
  bool wait_durable(Lsn position, Deadline deadline);
  // Starts syncing everything appended, without waiting.
  void request_flush();
  // Syncs everything appended on the calling thread, which saves two wake-ups. Returns durable().
  Lsn flush();
  // Since the last call. A long batch counts as several.
  std::optional<Duration> take_quickest_sync() { return writer_.take_quickest_sync(); }
  SpentTime take_time_in_syncs() { return writer_.take_time_in_syncs(); }

  // `witness` is told of durable() now, and of each later one before anyone else can see it, with
  // the nonce of the newest epoch. It must not wait. Call this before anything is appended.
  void set_witness(std::function<void(Nonce, Lsn)> witness);

  // ---- On a primary ----

  // Starts appending, with an epoch record. Returns that record's position. With no replicas,
  // whatever is durable is saved, and the version is this release's newest. A past that is in
  // doubt is so at least from `parted_at`, where another history is known to have left this one.
  enum class Replicas : bool { kNone, kSynchronous };
  enum class Past : bool { kWhole, kInDoubt };
  Lsn lead(Epoch epoch, Replicas replicas, Past past = Past::kWhole, Lsn parted_at = kNeverParted);
  bool leads_replicas() const { return role_.load() == Role::kPrimary; }

  // Returns the record's position. Waits, uninterruptibly, only when the buffer is full. The record
  // is written soon, and at once if anyone waits for it.
  Lsn append(RecordType type, std::string_view payload) {
    return append_within(Lsn{UINT64_MAX}, type, payload);
  }
  // The same, but it returns zero, having done nothing, if that would be after `latest`.
  Lsn append_within(Lsn latest, RecordType type, std::string_view payload);

  // A synchronous replica holds the log durably up to `position`. saved() is the lesser of
  // durable() and the best such report, once that has reached lead()'s record.
  void acknowledge(Lsn position);
  // Whether no synchronous replica has room for more log. Writers look before they add data.
  void set_replicas_full(bool full) { replicas_full_ = full; }
  bool replicas_full() const { return replicas_full_.load(std::memory_order_relaxed); }
  // Whether recovery needs so much log that no more should be added. They look at this too.
  bool is_overgrown() const { return housekeeper_.is_overgrown(); }
  // While the log is longer than its allowance, await_allowance() waits, interruptibly. Appending
  // itself never does, since its callers hold latches. One thread sets it.
  void set_allowance(std::optional<Lsn> end);
  void await_allowance();
  // That also slows its callers once the log has grown by this much since the last such call.
  void give_room(std::uint64_t bytes) { brake_.give_room(appended(), bytes); }

  // ---- On a follower, from one thread at a time ----

  // Takes the bytes of a peer's log that start at `from`: at appended(), or where the last call's
  // bytes ended. A partial record is held back until the rest comes, or until a call starts at
  // appended() again. Throws SqlError (XX001) at a bad checksum or any other `from`. The bytes are
  // synced within about 100 ms, so a voter calls flush() next. A node that is sent only saved log
  // says so, and then knows after a crash that all it has is saved.
  enum class Bytes : bool { kPerhapsUnsaved, kSaved };
  void append_bytes(Lsn from, std::string_view bytes, Bytes kind = Bytes::kPerhapsUnsaved);

  // A log in memory lets go of old log whatever holds there are, but of none that replay has yet to
  // note here. So append_bytes() may wait for replay, unless await_room() has just returned true
  // and the bytes are under a quarter of the buffer. Any other log always has room.
  void note_replayed(Lsn position) { replayed_.advance(raw(position)); }
  // await_room() also waits for one other reader, while that says where it is. It must keep going.
  void note_listened(std::optional<Lsn> position) { listened_ = position.value_or(kNoListener); }
  bool await_room(Deadline deadline);
  bool is_in_memory() const { return is_in_memory_; }

  // The primary's saved position. saved() is the lesser of that and appended(), so call this only
  // after cutting whatever the primary does not share.
  void follow_saved(Lsn position);

  // Durably removes the log after `end`, a record boundary at or after saved().
  void cut(Lsn end);

  // ---- Comparing ----

  // Equal histories do not show that two logs are the same: see checksums.h. This may read a
  // segment from the disk, unless the position is recent. The log there must not be cut meanwhile.
  Mark mark_at(Lsn position);
  bool contradicts(Mark theirs) { return theirs.contradicts(mark_at(theirs.position).checksum); }
  // Has mark_at() know a saved position after the log there is gone, and from the next second on
  // after a restart too. It is forgotten after some hundreds of later calls. Reads as mark_at().
  void pin_mark_at(Lsn position);
  // The last few that are known up to there, newest first, even if that log is gone. Reads nothing.
  std::vector<Mark> last_marks_up_to(Lsn position) { return checksums_.last_up_to(position, 8); }
  // For a copy whose log starts there. Oldest first, and a few thousand at most.
  std::vector<Mark> marks_before(Lsn position) { return checksums_.inherited_at(position); }
  // At or after durable().
  Mark newest_mark() { return checksums_.newest(); }
  // As mark_at(), but at the first position that will do if the log there is gone.
  Mark mark_from(Lsn position);

  // ---- Sending ----

  // Appends to `out` whole records from between two boundaries, and returns their length: at most
  // `max_bytes`, which must be enough for any record. Those not yet synced are included; one still
  // being copied in is not, but the listener runs again after it. Recent log comes from memory. The
  // rest is read and checked on the calling thread, and needs a Hold. Throws as a Reader does.
  std::size_t read_bytes(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out);
  // For a peer whose own copy is damaged: some saved records from `from` on, if both logs hold the
  // same there and this one's are sound.
  std::string lend(Lsn from, const History& theirs);
  // Whether lend() has met damage. It cannot run `on_damage`, which would ask a peer in turn.
  bool has_failed_to_lend() const { return failed_to_lend_.load(); }

  // `listener` runs when a batch starts, and when saved() moves, though on a primary only once it
  // has reached batched(): until then the next batch brings the news. It runs on any thread, and
  // must only wake something. Setting another, or nullptr, waits until it is not running.
  void set_listener(std::function<void()> listener);

  // Reads from the disk all that opening at `known_saved` would, and describes each damage. One to
  // the control file is mended. Blocks the thread.
  std::vector<std::string> check(Lsn known_saved);

  // ---- Keeping ----

  // Empty if the log at `from` is already gone.
  std::optional<Hold> hold(Lsn from) { return from < oldest() ? std::nullopt : holds_.add(from); }
  // With that option, a hold on all that the log had when it was opened, for whoever knows who else
  // needs it. Call it once.
  std::optional<Hold> take_first_hold() { return std::exchange(first_hold_, std::nullopt); }
  // The first position that is still kept, and that comes after any damage which was not mended.
  Lsn oldest() const { return std::max(holds_.oldest(), sound_from_.load()); }
  // The same, less what a log in memory may let go before a follower can come for it.
  Lsn oldest_to_offer() const;
  // The first record boundary in [from, limit], where `limit` is one. Needs a Hold.
  Lsn boundary_from(Lsn from, Lsn limit);

  // Keeps the log from a record boundary on for change streams, in place of the last such call, or
  // as much of that as is still here. A copy of this log must start no later.
  void keep_for_consumers(std::optional<Lsn> from);
  std::optional<Lsn> kept_for_consumers();

  // Whether commits have waited for this log since it was opened, as for a voter's.
  bool are_syncs_awaited() const { return housekeeper_.are_syncs_awaited(); }

  // Syncs the log up to saved(), and records that it can never again end before there. This also
  // happens by itself, about once a second.
  void remember_saved();
  // The log will never again be opened with a `known_saved` below `position`. Nothing is recycled
  // before the first call, which leaves time to add holds.
  void release_before(Lsn position) { housekeeper_.release_before(position); }

 private:
  friend class Reader;
  enum class Role { kFollower, kAlone, kPrimary };

  Lsn recover(Lsn known_saved, std::size_t kept_bytes);
  ReadAhead::Parts take_checked(Lsn from);
  bool may_hide_more(Lsn end, const Beyond& beyond) const;
  void note_file(Lsn end);
  void note_whether_all_is_saved(bool is_all_saved);
  void add_epoch(Lsn start, std::string_view payload);
  void forget_epochs_from(Lsn end);
  template <typename TryAppend>
  Lsn append_when_room(TryAppend try_append);
  void append_held_back();
  void append_in_memory(std::string_view records);
  void learn_from_peer(Lsn position);
  void on_durable();
  void extend_checksums(Lsn end);
  void update_saved();
  void notify_listener();
  std::size_t readable_bytes(Lsn from, Lsn limit) const;
  bool copy(Lsn from, std::span<char> out);
  std::size_t append_sound(Lsn from, Lsn limit, std::size_t max_bytes, std::string& out);
  std::string mend(Lsn from, const History& history, Lsn writable_end);
  std::string mend_or_throw(Lsn from, std::size_t max_bytes);

  const bool is_in_memory_;
  const OnDamage on_damage_;
  std::mutex mending_;
  std::atomic<Lsn> sound_from_{};
  std::atomic<bool> failed_to_lend_ = false;
  std::atomic<bool> replicas_full_ = false;
  std::atomic<Lsn> allowance_{};  // Zero for no limit.
  runtime::Watermark allowances_;
  Brake brake_;
  ControlFile control_;
  std::atomic<ClusterVersion> version_{};
  Numbering numbering_;
  Segments segments_;
  std::optional<Mirror> mirror_;
  Holds holds_;
  std::optional<Hold> first_hold_;
  Checksums checksums_;
  Housekeeper housekeeper_;

  ThreadMutex consumers_mutex_;
  std::optional<Lsn> consumers_from_ GUARDED_BY_LOCK(consumers_mutex_);
  std::optional<Hold> consumers_hold_ GUARDED_BY_LOCK(consumers_mutex_);

  ThreadMutex checked_mutex_;
  ReadAhead::Parts checked_ GUARDED_BY_LOCK(checked_mutex_);

  Ring ring_;
  std::shared_mutex cut_mutex_;  // Shared by those who copy out of the ring.

  std::atomic<Role> role_ = Role::kFollower;
  std::atomic<Lsn> epoch_record_{};  // On a primary, nothing more is saved until this is.
  std::atomic<Lsn> elsewhere_{};     // The best acknowledgement, or the primary's saved position.
  runtime::CrowdedWatermark saved_;
  runtime::Watermark replayed_;
  static constexpr Lsn kNoListener{UINT64_MAX};
  std::atomic<Lsn> listened_ = kNoListener;

  // Used only by the follower's thread.
  bool is_all_saved_ = false;  // As in the control file.
  std::string held_back_;
  std::vector<Record> received_;

  ThreadMutex listener_mutex_;
  std::function<void()> listener_ GUARDED_BY_LOCK(listener_mutex_);

  std::atomic<Nonce> last_nonce_{};
  std::function<void(Nonce, Lsn)> witness_ = [](Nonce, Lsn) {};

  Writer writer_;  // Last, because its thread calls back into the rest.
};

// Reads records in order, from memory when they are recent. Keeps the log that it has yet to read.
class Reader {
 public:
  // Throws SqlError if the log at `from` is gone.
  Reader(Log& log, Lsn from);

  // The next records that end at or before `limit`: all that are at hand, or none at the limit.
  // Their payloads are valid until the next call. Throws SqlError (XX001) if one is damaged and
  // no peer can mend it.
  std::span<const Record> next(Lsn limit);

 private:
  std::string_view read(std::size_t bytes);

  Log& log_;
  Hold hold_;
  Lsn position_;
  io::Mapping buffer_;
  std::optional<ReadAhead> ahead_;  // While far behind.
  std::vector<Record> records_;
};

}  // namespace baton::log
