// A client's socket, with buffers that turn its bytes into messages. Its waits are interruptible,
// and an interrupt leaves both streams whole. A broken connection throws runtime::NetworkError.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "pgwire/message.h"
#include "runtime/socket.h"

namespace baton::pgwire {

struct Message {
  char type;
  MessageReader body;  // Valid until the next read.
};

class Channel {
 public:
  explicit Channel(runtime::Socket socket) : socket_(std::move(socket)) {}

  runtime::Socket& socket() { return socket_; }

  // A length beyond `max_bytes` throws an error that ends the session. If there is no memory for a
  // body, it is dropped, and reading it throws 53200.
  Message read(std::size_t max_bytes);
  // Nothing, at once, unless a whole message has come.
  std::optional<Message> poll(std::size_t max_bytes);
  // The first messages on a connection have no type.
  MessageReader read_untyped(std::size_t max_bytes);
  // What has come and is yet to be read. Valid until the next read.
  std::string_view unread() const { return {in_.get() + begin_, end_ - begin_}; }
  bool has_input() const { return begin_ != end_; }
  // Whether read() would return without waiting for the client.
  bool has_message() const {
    return end_ - begin_ >= kTypedHeaderBytes &&
           std::cmp_greater(end_ - begin_, next_length(kTypedHeaderBytes));
  }
  // Gives back what large messages made the buffers grow by, and waits for input.
  void await_input();

  MessageWriter write(char type) { return {out_, type}; }
  // Gives back the room for output, if it has more than this.
  void trim_output(std::size_t kept_bytes);
  void write_raw(std::string_view bytes) { out_.append(bytes); }
  // As write_raw() and flush_if_full(). What the socket takes at once is not copied first.
  void write_much(std::string_view bytes);

  // `gate` runs before any bytes leave, and holds them back by waiting or throwing.
  void set_gate(std::function<void()> gate) { gate_ = std::move(gate); }
  // `on_stall` runs every second while the client takes nothing, with the time so far. It may
  // throw.
  void set_stall_handler(std::function<void(Duration)> on_stall) {
    on_stall_ = std::move(on_stall);
  }
  void pass_gate();
  void flush();
  // Returns whether everything has gone.
  bool flush_until(Deadline deadline);
  bool is_flushed() const { return out_.empty(); }
  bool is_full() const { return out_.size() >= kFullBytes; }
  void flush_if_full() {
    if (is_full()) [[unlikely]] {
      flush();
    }
  }

  // What has been written so far need not pass the gate.
  void release() { released_ = out_.size(); }
  // Drops what has not been released.
  void withdraw() { out_.resize(released_); }

  // For a connection's end: drops whatever has not been released, and removes both hooks.
  void settle_output();
  // Sends the rest, if the client takes it soon.
  void flush_last();

 private:
  static constexpr std::size_t kTypedHeaderBytes = 5;
  static constexpr std::size_t kSmallBytes = 4 << 10;
  static constexpr std::size_t kIdleBytes = 16 << 10;
  static constexpr std::size_t kFullBytes = 64 << 10;

  std::string_view take(std::size_t header_bytes, std::size_t max_bytes);
  Message finish_dropping();
  std::int32_t next_length(std::size_t header_bytes) const;
  bool receive(std::size_t wanted, Deadline deadline = kNever);
  void resize_input(std::size_t capacity);

  runtime::Socket socket_;
  std::function<void()> gate_;
  std::function<void(Duration)> on_stall_;

  std::unique_ptr<char[]> in_;
  std::size_t capacity_ = 0;
  std::size_t begin_ = 0;  // [begin_, end_) is unread.
  std::size_t end_ = 0;

  struct Dropped {
    char type;
    SqlError reason;
    std::size_t bytes_left;
  };
  std::unique_ptr<Dropped> dropped_;  // The message that is being read, or the last one.

  std::string out_;
  std::size_t sent_ = 0;
  std::size_t released_ = 0;  // How much of out_ may leave.
};

}  // namespace baton::pgwire
