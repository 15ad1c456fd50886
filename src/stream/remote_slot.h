// A subscription's slot on its publisher.
#pragma once

#include "stream/progress.h"
#include "stream/publisher.h"

namespace baton::stream {

// Returns the progress of a subscription that starts there.
Progress create_remote_slot(Publisher& publisher, const catalog::Subscription& subscription);
// Waits a few seconds for its consumer to leave. False if there was no such slot.
bool drop_remote_slot(Publisher& publisher, const std::string& slot);

bool is_in_recovery(Publisher& publisher);
SqlError replica_is_behind();
// The grammar of replication commands has its own keywords, and no escapes.
std::string in_quotes(const std::string& text, const std::string& quote = "\"");
// The value of pgoutput's option, in quotes.
std::string publication_names(const catalog::Subscription& subscription);

// The end of its log. A PostgreSQL standby may not have replayed all of that.
Lsn current_position(Publisher& publisher);
// Its next query sees the commits up to here.
Lsn visible_position(Publisher& publisher);
Lsn confirmed_position(Publisher& publisher, const std::string& slot);
// Where the slot of a stream that has started is. It asks the same server over a second connection.
Lsn position_of_held_slot(const Publisher& streaming, const std::string& slot);

// 55000. The publisher has lost commits that the subscriber has, and uses their positions again.
// The evidence may not last, so whoever catches this stores Progress::kPartedTimeline.
struct LostCommits : SqlError {
  explicit LostCommits(const std::string& message);
};

// Throws 55000 if the slot is further on than its subscriber.
void require_no_gap(const std::string& slot, Lsn confirmed, Lsn passed);

// Throws 55000 if the slot is to be taken as it is found, but was named before the subscriber's own
// `last_loss` of commits, as clients number it.
void require_fresh_naming(const Progress& progress, const TableStarts& starts, Lsn last_loss);

// Where a stream starts.
enum class StreamFrom : bool {
  kAfterLastApplied,
  // The slot is before the last transaction that was applied. So is that of a publisher whose disk
  // has been put back, and only getting that transaction again tells the two apart.
  kBeforeLastApplied,
};

// Throws 55000 unless the slot would give every change that the subscriber lacks, and the publisher
// has every one that the subscriber has: it may be another server, or have failed over to a standby
// that was behind. Brings `progress` and `starts` up to date with its history.
StreamFrom require_continuity(Publisher& publisher, const catalog::Subscription& subscription,
                              Progress& progress, TableStarts& starts);

// Whether it is a replica that has yet to reach `newest`, or all that the subscription has passed.
// Only a primary that lacks a commit has lost it.
bool is_lagging_replica(Publisher& publisher, const Progress& progress, Lsn newest);

// Throws 55000 if the slot, once it is held, turns out to be ahead of the subscriber.
void start_stream(Publisher& publisher, const catalog::Subscription& subscription,
                  const Progress& progress, StreamFrom from);

// A PostgreSQL standby goes on to a new timeline without a word to those that it serves. So it is
// asked, over a connection of its own.
class TimelineWatch {
 public:
  explicit TimelineWatch(Publisher& publisher);

  // Call before storing a position that the publisher has given.
  void update(Progress& progress);

 private:
  std::optional<Publisher> standby_;
};

// The snapshot can be imported until the connection's next command, which should drop the slot.
struct SnapshotSlot {
  std::string name;
  Lsn position{};  // The snapshot has exactly the transactions whose commits start before this.
  std::string snapshot;
};
SnapshotSlot create_snapshot_slot(Publisher& publisher);

}  // namespace baton::stream
