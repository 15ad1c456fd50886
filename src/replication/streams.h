// The followers that one node feeds itself, as the primary or as a relay. Thread-safe.
//
// Each has a thread that sends and a thread that reads its reports, so a slow one holds up nobody
// else. Commits reach a sender only through wake(), which never waits for it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_mutex.h"
#include "log/log.h"
#include "replication/channel.h"
#include "replication/messages.h"
#include "replication/parcels.h"
#include "runtime/sync.h"

namespace baton::replication {

enum class Seat : std::uint8_t { kNone, kVoter, kChild, kGuest };

class Streams {
 public:
  // What differs between a primary and a relay.
  class Source {
   public:
    struct Health {
      std::uint64_t pulse = 0;
      Deadline pulse_rose;
      Deadline was_level;
      bool in_office = true;
    };

    virtual ~Source() = default;

    virtual void hear(std::vector<Standing> standings) = 0;
    virtual Health health(Deadline now) = 0;
    // Fills in what goes with a new pulse.
    virtual void describe_pulse(Batch& batch, Deadline now) = 0;
  };
  struct Start {
    Lsn from;
    log::Hold hold;
    log::Checksum to_compare{};  // The follower's at `from`. It gets nothing if ours differs.
  };

  Streams(log::Log& log, Source& source) : log_(log), source_(source), parcels_(log) {}

  // Serves one follower until its connection ends, replacing any earlier connection of that name.
  // `agree` answers its requests, and returns nothing if it is to get no log here.
  void serve(const std::string& follower, Channel& channel,
             const std::function<std::optional<Start>()>& agree);
  // From `agree`. Returns false if `most` others already have such a seat.
  bool seat(const std::string& follower, Seat seat, std::size_t most);
  std::size_t count(Seat seat);
  void dismiss(Seat seat);
  void dismiss(const std::string& follower);
  // Ends every serve(), now and later, and waits for them.
  void close();

  // `fed` get log before it is saved. From the moment this returns, only `counted` can save log.
  // A follower that is no longer among `voters` loses its seat. Returns whether anything changed.
  bool set_voters(const std::vector<std::string>& counted, const std::vector<std::string>& fed,
                  const std::vector<std::string>& voters);
  // After that time, on the read lease's clock, no report saves log.
  void count_until(Deadline until) { counts_until_ = until; }
  // The most that a report has been counted for. No more than this will be saved without another.
  Lsn acknowledged() const { return acknowledged_; }
  // How far each follower that takes log holds it durably.
  std::map<std::string, Lsn> followers();

  // Whether commits would go on, and stay on two nodes, if this follower dropped its log.
  bool can_spare(const std::string& follower);

  // Sends it down the streams that asked for it.
  void confirm(const Confirmation& confirmation);
  // Followers that no commit waits for get the parcels that this node packs this often.
  static constexpr Duration kShortestInterval = std::chrono::milliseconds(5);
  void set_interval(Duration interval) { interval_ = interval; }
  // From `agree`. That follower gets them no more often than this.
  void set_least_interval(const std::string& follower, Duration interval);
  Parcels& parcels() { return parcels_; }
  // There may be something new to send.
  void wake() { changes_.advance(++change_count_); }

 private:
  struct Stream {
    std::string name;
    Channel& channel;
    std::atomic<Seat> seat = Seat::kNone;
    std::atomic<bool> fed = false;
    std::atomic<bool> ended = false;
    std::atomic<bool> has_confirmations = false;
    Duration least_interval{};  // Set before its sender starts.
    // The rest is guarded by mutex_.
    bool counted = false;
    Lsn durable{};                                      // Zero until it reports.
    std::map<std::string, std::uint64_t> awaited;       // Tickets, by replica.
    std::map<std::string, Confirmation> confirmations;  // Yet to be sent.
  };
  // What a sender has put in its channel's draft.
  struct Draft {
    std::size_t log_bytes = 0;
    bool more = false;
    bool paced = false;
  };

  bool enter(Stream& stream);
  void leave(Stream& stream);
  void assign(Stream& stream) REQUIRES_LOCK(mutex_);
  void acknowledge_if_counted(const Stream& stream) REQUIRES_LOCK(mutex_);
  void end(Stream& stream);
  std::size_t count_locked(Seat seat) const REQUIRES_LOCK(mutex_);

  void read_reports(Stream& stream);
  void send_log(Stream& stream, Start start);
  Batch next_batch(Stream& stream, Lsn from, Deadline started, Deadline now);
  std::vector<Confirmation> take_confirmations(Stream& stream);
  Draft draft_unsaved(Batch& batch, std::string& out);
  Draft draft_saved(Batch& batch, std::string& out);

  log::Log& log_;
  Source& source_;
  Parcels parcels_;
  std::atomic<Duration> interval_ = kShortestInterval;
  std::atomic<Deadline> counts_until_ = kNever;
  std::atomic<Lsn> acknowledged_{};  // Written under mutex_.
  runtime::Watermark changes_;
  std::atomic<std::uint64_t> change_count_ = 0;

  ThreadMutex mutex_;
  std::condition_variable stream_left_;
  std::map<std::string, Stream*> streams_ GUARDED_BY_LOCK(mutex_);
  std::vector<std::string> counted_ GUARDED_BY_LOCK(mutex_);
  std::vector<std::string> fed_ GUARDED_BY_LOCK(mutex_);
  std::vector<std::string> voters_ GUARDED_BY_LOCK(mutex_);
  bool closed_ GUARDED_BY_LOCK(mutex_) = false;
};

}  // namespace baton::replication
