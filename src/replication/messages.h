// The conversation between a follower and its primary:
//
//   follower: Request    primary: Answer
//   if the answer is to copy, the primary sends a folder's chunks, and they start again
//   then, each at its own pace:   primary: Batch...    follower: Report...
//
// Reading a malformed message throws SqlError (XX001).
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"
#include "log/history.h"
#include "replication/channel.h"

namespace baton::replication {

// An idle primary sends an empty batch this often, and the follower reports in return.
inline constexpr Duration kHeartbeat = std::chrono::milliseconds(200);
// Either end hangs up on a peer that does nothing for this long in the middle of some work.
inline constexpr Duration kPatience = std::chrono::seconds(30);

struct Request {
  bool has_folder = true;  // Otherwise it holds an unfinished copy.
  Lsn saved{};             // Its pages may reflect the log this far, so it cannot cut earlier.
  log::History history;

  void write(std::string& out) const;
  static Request read(std::string_view message);
};

struct Answer {
  bool copy = false;
  Lsn from{};      // The follower cuts its log here, and the batches start here.
  Lsn appended{};  // The follower has caught up when it holds this much.

  void write(std::string& out) const;
  static Answer read(std::string_view message);
};

struct Batch {
  bool synchronous = false;  // Sync and report at once.
  Lsn saved{};
  // Since the Report with this ticket, the primary holds the floor at or below `held`.
  std::uint64_t ticket = 0;
  TxnId held{};
  Lsn from{};
  std::string_view bytes;  // Last, so the sender may leave it empty and append the log itself.

  void write(std::string& out) const;
  static Batch read(std::string_view message);
};

struct Report {
  Lsn durable{};
  TxnId xmin{};              // Zero if it is not being reported this time.
  std::uint64_t ticket = 0;  // Rises when the follower wants a prompt answer about `xmin`.

  void write(std::string& out) const;
  static Report read(std::string_view message);
};

template <typename Message>
void send(Channel& channel, const Message& message) {
  message.write(channel.draft());
  channel.send_draft(after(kPatience));
}

}  // namespace baton::replication
