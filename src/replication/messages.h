// The conversation between a follower and the node that it takes log from:
//
//   follower: Request    primary: Answer
//   if the answer names a relay, the follower hangs up and makes its Request there
//   if the answer is to copy, the copy follows (copying.h), and then another Request and Answer
//   then, each at its own pace:   sender: Batch...    follower: Report...
//
// Reading a malformed message throws SqlError (XX001).
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "log/checksums.h"
#include "log/history.h"
#include "replication/channel.h"
#include "runtime/socket.h"

namespace baton::replication {

// An idle primary sends an empty batch this often, and the follower reports in return.
inline constexpr Duration kHeartbeat = std::chrono::milliseconds(200);
// Either end hangs up on a peer that does nothing for this long in the middle of some work.
inline constexpr Duration kPatience = std::chrono::seconds(30);
inline constexpr std::size_t kMaxBatchBytes = 512 << 10;

// From this one on, a Request may only compare, and an Answer has earlier marks.
inline constexpr unsigned kProtocolWithEarlierMarks = 6;
// From this one on, a Standing tells of its node's room.
inline constexpr unsigned kProtocolWithRoom = 7;

// A node, as others know it.
struct Peer {
  std::string name;
  runtime::Address address;
  bool whole = true;  // It stores every page, so it can be copied.
  // Only the primary knows these two.
  bool may_vote = whole;
  std::string zone{};
  bool borrows = false;    // It keeps no pages, and only its newest log. It is not whole.
  bool is_abroad = false;  // It is of the standby cluster. Only the primary knows.
};

struct Request {
  bool has_folder = true;  // Otherwise it holds an unfinished copy, or has been told to copy.
  bool damaged = false;    // It can go on, but wants a copy once the cluster can do without it.
  bool guest = false;      // To a relay: what the primary's Answer said.
  Lsn saved{};             // Its pages may reflect the log this far, so it cannot cut earlier.
  log::History history;
  log::Checksum checksum{};    // At the end of that.
  bool only_compares = false;  // It wants the answer's checksums, and no place.

  void write(std::string& out) const;
  static Request read(std::string_view message);
};

struct Answer {
  Duration wait{};  // If not zero, there is no place yet. Ask again after about this long.
  bool copy = false;
  Lsn from{};                   // The follower cuts its log here, and the batches start here.
  Lsn appended{};               // The follower has caught up when it holds this much.
  std::uint64_t placement = 0;  // Rises with each answer of one primary.
  bool guest = false;           // The place is lent for catching up. Then ask again.
  Peer relay;                   // It has no name if the sender of this answer sends the log too.
  // From the primary: its log where the two histories end or part, and at a recent position.
  log::Mark shared;
  log::Mark recent;
  bool sends_missed_log = false;         // To an unfinished copy, next, and then an empty message.
  std::vector<log::Mark> before_shared;  // Newest first, since that one may not be known.

  void write(std::string& out) const;
  static Answer read(std::string_view message);
};

// Orders one replica's standings, which overtake each other when their path changes.
struct StandingOrder {
  std::uint64_t placement = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const StandingOrder&) const = default;
};

// What one replica tells the primary. Relays pass it on unchanged, or drop it for a newer one.
struct Standing {
  std::string name;
  StandingOrder stamp;
  TxnId xmin{};
  std::uint64_t ticket = 0;  // If not zero, it waits for a Confirmation of `xmin`.
  Lsn oldest{};              // Of the log that it keeps.
  Lsn durable{};
  Lsn appended{};
  Lsn replayed{};
  bool ready = false;      // It is level with the primary, and can feed others.
  std::size_t guests = 0;  // That it is feeding.
  bool urgent = false;     // Relays pass it on at once.
  bool out_of_room = false;
  // The newest pulse's time, plus however long this replica and the relays have since held it back.
  // The primary's clock is ahead of that by the round trip. Zero before the first.
  Duration echo{};
  std::uint64_t room_for_chores = UINT64_MAX;  // See txn/retention.h. No limit if it is not known.
};

// Since that replica's Standing with this ticket, the primary holds the floor at or below `held`.
struct Confirmation {
  std::string name;
  std::uint64_t placement = 0;
  std::uint64_t ticket = 0;
  TxnId held{};
};

struct Batch {
  bool synchronous = false;  // Sync and report at once.
  Lsn saved{};
  std::uint64_t pulse = 0;  // Only the primary makes a higher one, so a rise shows a path to it.
  bool level = false;       // The sender keeps up with the primary, and has no more to send.
  bool in_office = true;    // The primary that made that pulse has not stepped aside.
  // Only with a new pulse: when the primary sent it, by its clock, and who is to feed nobody.
  Duration pulse_time{};
  std::vector<std::string> slow;
  std::vector<Confirmation> confirmations;
  Lsn from{};
  std::size_t unpacked_bytes = 0;  // Zero if `bytes` are not compressed.
  std::string_view bytes;  // Last, so the sender may leave it empty and append the log itself.

  void write(std::string& out) const;
  static Batch read(std::string_view message);
};

struct Report {
  Lsn durable{};
  std::vector<Standing> standings;  // The follower's own, and those of the replicas below it.

  void write(std::string& out, unsigned protocol) const;
  static Report read(std::string_view message, unsigned protocol);
};

template <typename Message>
void send(Channel& channel, const Message& message) {
  message.write(channel.draft());
  channel.send_draft(after(kPatience));
}

void send(Channel& channel, const Report& report);

Answer ask(Channel& channel, const Request& request);

}  // namespace baton::replication
