// TCP connections, with or without TLS, whose waits have deadlines, for fibers and threads alike.
//
// On plain threads, one may read while another writes. A socket that a fiber has read or written
// belongs to that fiber, which must also destroy it. shutdown() is safe from anywhere.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "runtime/descriptor.h"
#include "runtime/task.h"

namespace baton::runtime {

struct SocketAddress;
struct Watch;
class TlsSession;

// The connection is refused, broken, closed too early or too slow.
class NetworkError : public std::runtime_error {
 public:
  explicit NetworkError(const std::string& message, int code = 0)
      : std::runtime_error(message), error_number(code) {}

  int error_number;  // Such as ECONNREFUSED or ETIMEDOUT. Zero at the end of the stream.
};

struct Address {
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;

  // Reads "host:port" or "[v6]:port".
  static std::optional<Address> parse(std::string_view text);
  std::string to_string() const;
  // By its spelling alone: "localhost", 127.x.x.x or ::1.
  bool is_loopback() const;
  friend bool operator==(const Address&, const Address&) = default;
};

// kLossBased is for traffic that commits wait for. A system's default may be BBR, which paces
// bursts and every ten seconds holds a connection to four packets.
enum class Congestion : bool { kSystemDefault, kLossBased };

class Socket {
 public:
  static Socket connect(const Address& address, Deadline deadline,
                        Congestion congestion = Congestion::kSystemDefault);
  // To whichever answers first, of one or more. `name` is for the error.
  static Socket connect_to_any(std::span<const SocketAddress> targets, const std::string& name,
                               Deadline deadline,
                               Congestion congestion = Congestion::kSystemDefault);
  Socket(Socket&&) noexcept;
  Socket& operator=(Socket&&) noexcept;
  ~Socket();

  // Runs the handshake, after which everything is encrypted. Nobody else may be using the socket.
  void start_tls(std::unique_ptr<TlsSession> session, Deadline deadline,
                 Interruptible interruptible = Interruptible::kNo);
  // Null on a plain connection.
  const TlsSession* tls() const;

  // Returns how many bytes came, zero at the end of the stream, or nothing at the deadline. Only a
  // fiber is woken by an interrupt.
  std::optional<std::size_t> read_some(std::span<char> into, Deadline deadline,
                                       Interruptible interruptible = Interruptible::kNo);
  // Returns how many bytes went, which is zero only at the deadline. After that or an interrupt,
  // the next write must start with the same bytes, since TLS may have sent some of them.
  std::size_t write_some(std::string_view bytes, Deadline deadline,
                         Interruptible interruptible = Interruptible::kNo);

  // These throw at the deadline or the end of the stream.
  void read_exact(std::span<char> into, Deadline deadline);
  void write_all(std::string_view bytes, Deadline deadline);

  // Ends both directions, and so any wait on this socket.
  void shutdown();

  // From the owning fiber: gives the socket up, so that plain threads may use it.
  void leave_fiber();

  // From the owning fiber. `action` runs on its worker, outside any fiber, and must not wait.
  void on_hang_up(std::function<void()> action);

  Address peer() const;
  Address local() const;

 private:
  friend class Listener;
  enum class Direction : bool { kIn, kOut };

  struct Encryption;

  explicit Socket(Descriptor fd);
  std::optional<std::size_t> receive(std::span<char> into, Deadline deadline,
                                     Interruptible interruptible);
  std::size_t send(std::string_view bytes, Deadline deadline, Interruptible interruptible);
  std::optional<std::size_t> receive_encrypted(Deadline deadline, Interruptible interruptible);
  bool send_encrypted(Deadline deadline, Interruptible interruptible);
  bool advance_handshake();
  void end_tls();
  Watch* watch();
  bool wait(Direction direction, Deadline deadline, Interruptible interruptible);

  std::unique_ptr<Watch> watch_;  // Only once a fiber has used the socket.
  Descriptor fd_;
  std::unique_ptr<Encryption> encryption_;
};

class Listener {
 public:
  // At every address of that host which this machine has. Port zero picks a free one.
  explicit Listener(const Address& address, Congestion congestion = Congestion::kSystemDefault);

  std::uint16_t port() const;

  // Returns nothing at the deadline, and at once after shutdown().
  std::optional<Socket> accept(Deadline deadline);
  void shutdown();

 private:
  std::vector<Descriptor> sockets_;
  Socket any_;  // Only to wait for one of them.
};

}  // namespace baton::runtime
