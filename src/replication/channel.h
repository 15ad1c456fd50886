// Whole messages between two nodes that have proved to each other that they know a secret. The
// secret never travels. The messages are encrypted if the Secret says so.
//
// A link is silent only if no bytes move. So once the peer has proved itself, each part of a
// message that gets through renews the time that its deadline gave.
//
// On plain threads, one may receive while another sends. Failures throw runtime::NetworkError.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/ids.h"
#include "base/release.h"
#include "replication/secret.h"
#include "runtime/socket.h"

namespace baton::replication {

inline constexpr std::size_t kMaxMessageBytes = 4 << 20;

// A node speaks every protocol in a range, and two speak the newest that both do. They have the
// numbers of the cluster versions. A change to any message between nodes takes a new one, and keeps
// the old message for Channel::protocol() below it.
struct Protocols {
  unsigned oldest = raw(kThisRelease.oldest);
  unsigned newest = raw(kThisRelease.newest);
};

// The peer is a Baton node of a release that is too old or too new.
struct NoCommonProtocol : runtime::NetworkError {
  using NetworkError::NetworkError;
};

class Channel {
 public:
  explicit Channel(runtime::Socket socket);

  // Comes first, at both ends.
  enum class Side : char { kDialer = 'd', kAcceptor = 'a' };
  void authenticate(Side side, const Secret& secret, Deadline deadline, Protocols spoken = {});
  unsigned protocol() const { return protocol_; }

  void send(std::string_view message, Deadline deadline);
  // The same without a copy: append the message to what draft() returns.
  std::string& draft();
  void send_draft(Deadline deadline);
  // Gives up only once no byte has gone for `patience`, and `is_peer_there` then says no.
  void send_draft_while(Duration patience, const std::function<bool()>& is_peer_there);

  // Whether a wait to receive obeys the task's interrupts. At first it does not.
  void set_interruptible(runtime::Interruptible interruptible) { interruptible_ = interruptible; }
  // Valid until the next call. `meanwhile` runs whenever a part has come and more is to follow.
  using Meanwhile = absl::FunctionRef<void()>;
  std::string_view receive(Deadline deadline, Meanwhile meanwhile = [] {});
  // Returns whether the next message has begun to arrive by the deadline.
  bool await_message(Deadline deadline);
  // Whether receive() would return without reading from the socket.
  bool has_message() const;

  // From any thread. Ends every wait, now and later.
  void shutdown() { socket_.shutdown(); }
  void leave_fiber() { socket_.leave_fiber(); }

 private:
  class Patience;

  void prove_by_tls(Side side, std::string_view secret, Deadline deadline);
  void prove_by_signature(Side side, std::string_view secret, std::string_view greetings,
                          Deadline deadline);
  void write(std::string_view bytes, Patience& patience,
             const std::function<bool()>& is_peer_there = {});
  bool read_more(std::size_t wanted_bytes, Deadline deadline);
  void fill(std::size_t bytes, Patience& patience, Meanwhile meanwhile);

  runtime::Socket socket_;
  std::size_t max_message_bytes_;
  unsigned protocol_ = 0;
  runtime::Interruptible interruptible_ = runtime::Interruptible::kNo;
  std::string out_;
  std::string in_;
  std::size_t begin_ = 0;  // [begin_, end_) of in_ has arrived and is unread.
  std::size_t end_ = 0;
};

}  // namespace baton::replication
