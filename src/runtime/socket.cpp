#include "runtime/socket.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <exception>
#include <limits>
#include <list>
#include <system_error>

#include "runtime/resolver.h"
#include "runtime/tls.h"
#include "runtime/worker.h"

namespace baton::runtime {
namespace {

// The most that is encrypted ahead of the network, or read ahead of decryption.
constexpr std::size_t kEncryptedBatchBytes = 128 << 10;

NetworkError failure(std::string_view action, int code = errno) {
  return NetworkError(fmt::format("cannot {}: {}", action, std::generic_category().message(code)),
                      code);
}

std::size_t require_some(std::optional<std::size_t> received) {
  if (!received) {
    throw failure("receive", ETIMEDOUT);
  }
  if (*received == 0) {
    throw NetworkError("the peer closed the connection");
  }
  return *received;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

Descriptor open_socket(const SocketAddress& target, Congestion congestion) {
  Descriptor fd(socket(target.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd.is_open()) {
    throw failure("open a socket");
  }
  if (congestion == Congestion::kLossBased) {
    constexpr std::string_view kAlwaysAllowed = "reno";
    setsockopt(fd.get(), IPPROTO_TCP, TCP_CONGESTION, kAlwaysAllowed.data(), kAlwaysAllowed.size());
  }
  return fd;
}

void set_option(const Descriptor& fd, int level, int option, int value) {
  setsockopt(fd.get(), level, option, &value, sizeof value);
}

// Debian's /etc/hosts sends a machine's own name to 127.0.1.1, where no other machine could call
// it.
std::vector<SocketAddress> places_to_listen(const Address& address) {
  constexpr std::uint32_t kOwnNameOnDebian = 0x7F000101;
  const auto resolved = resolve(address.host, address.port);
  const auto is_ipv4 = [](const SocketAddress& place) {
    return place.storage.ss_family == AF_INET;
  };
  std::vector<SocketAddress> places;
  bool has_all_ipv4 = false;
  for (SocketAddress place : resolved) {
    auto& internet = reinterpret_cast<sockaddr_in&>(place.storage);
    const auto is_same = [&](const SocketAddress& other) {
      return other.size == place.size && std::memcmp(other.get(), place.get(), place.size) == 0;
    };
    if ((has_all_ipv4 && is_ipv4(place)) || std::ranges::any_of(places, is_same)) {
      continue;
    }
    if (!address.is_loopback() && is_ipv4(place) &&
        ntohl(internet.sin_addr.s_addr) == kOwnNameOnDebian) {
      internet.sin_addr.s_addr = htonl(INADDR_ANY);
      has_all_ipv4 = true;
      std::erase_if(places, is_ipv4);
    }
    places.push_back(place);
  }
  return places;
}

Descriptor listen_on(SocketAddress place, const Address& address, Congestion congestion) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in&>(place.storage).sin_port = htons(address.port);
  Descriptor fd = open_socket(place, congestion);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(fd.get(), place.get(), place.size) != 0 || listen(fd.get(), SOMAXCONN) != 0) {
    const int code = errno;
    throw failure("listen on " + address.to_string(), code);
  }
  return fd;
}

// `query` is getsockname or getpeername.
Address address_of(const Descriptor& fd, decltype(&getpeername) query) {
  sockaddr_storage storage{};
  auto* name = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (query(fd.get(), name, &size) != 0 ||
      getnameinfo(name, size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    throw failure("read a socket's address");
  }
  return {host.data(), static_cast<std::uint16_t>(std::stoi(port.data()))};
}

// A name may also have addresses that are not this machine's. A port that was picked at one address
// may be taken at another.
std::vector<Descriptor> listen_on_all(const Address& address, Congestion congestion,
                                      int picks = 16) {
  std::vector<Descriptor> all;
  std::exception_ptr elsewhere;
  for (const SocketAddress& place : places_to_listen(address)) {
    const std::uint16_t port =
        all.empty() ? address.port : address_of(all.front(), &getsockname).port;
    try {
      all.push_back(listen_on(place, {address.host, port}, congestion));
    } catch (const NetworkError& error) {
      if (error.error_number == EADDRINUSE && port != address.port && picks > 1) {
        return listen_on_all(address, congestion, picks - 1);
      }
      if (error.error_number != EADDRNOTAVAIL && error.error_number != EAFNOSUPPORT &&
          error.error_number != EINVAL) {
        throw;
      }
      elsewhere = std::current_exception();
    }
  }
  if (all.empty()) {
    std::rethrow_exception(elsewhere);
  }
  return all;
}

// It is readable while any of them is.
Descriptor union_of(const std::vector<Descriptor>& sockets) {
  Descriptor any(epoll_create1(EPOLL_CLOEXEC));
  for (const Descriptor& each : sockets) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = each.get()}};
    if (!any.is_open() || epoll_ctl(any.get(), EPOLL_CTL_ADD, each.get(), &event) != 0) {
      throw failure("watch a socket");
    }
  }
  return any;
}

bool wait_on_thread(pollfd request, Deadline deadline) {
  const timespec timeout = to_timespec(std::max(deadline - Clock::now(), Duration::zero()));
  return ppoll(&request, 1, deadline == kNever ? nullptr : &timeout, nullptr) != 0;
}

}  // namespace

std::optional<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::uint32_t port = 0;
  if (colon == std::string_view::npos || colon == 0 ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) ||
      port > std::numeric_limits<std::uint16_t>::max()) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return Address{std::string(host), static_cast<std::uint16_t>(port)};
}

std::string Address::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool Address::is_loopback() const {
  in_addr number{};
  return host == "localhost" || host == "::1" ||
         (inet_pton(AF_INET, host.c_str(), &number) == 1 &&
          ntohl(number.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

struct Socket::Encryption {
  std::unique_ptr<TlsSession> session;
  // The writer's alone: encrypted bytes on their way, and how many plain ones they stand for.
  std::string unsent;
  std::size_t sent = 0;
  std::size_t plain_bytes = 0;
};

Socket::Socket(Descriptor fd) : fd_(std::move(fd)) {
  set_option(fd_, IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer that vanishes without a word is noticed within two minutes.
  set_option(fd_, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(fd_, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(fd_, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(fd_, IPPROTO_TCP, TCP_KEEPCNT, 6);
}

Socket::Socket(Socket&&) noexcept = default;

Socket& Socket::operator=(Socket&& other) noexcept {
  std::swap(watch_, other.watch_);
  std::swap(fd_, other.fd_);
  std::swap(encryption_, other.encryption_);
  return *this;
}

Socket::~Socket() {
  end_tls();
  leave_fiber();
}

void Socket::leave_fiber() {
  if (Worker* worker = Worker::current(); worker != nullptr && watch_) {
    worker->unwatch(fd_.get());
    watch_.reset();
  }
}

Socket Socket::connect(const Address& address, Deadline deadline, Congestion congestion) {
  return connect_to_any(resolve(address.host, address.port), address.to_string(), deadline,
                        congestion);
}

// The attempts take turns, and none is given up before the deadline.
Socket Socket::connect_to_any(std::span<const SocketAddress> targets, const std::string& name,
                              Deadline deadline, Congestion congestion) {
  constexpr Duration kTurn = std::chrono::milliseconds(100);
  std::list<std::pair<SocketAddress, std::optional<Socket>>> attempts;
  for (const SocketAddress& target : targets) {
    attempts.emplace_back(target, std::nullopt);
  }
  while (true) {
    auto& [target, socket] = attempts.front();
    if (!socket) {
      socket = Socket(open_socket(target, congestion));
    }
    const Deadline end = attempts.size() == 1 ? deadline : std::min(deadline, after(kTurn));
    int code = 0;
    // Asking again reports how the first attempt has ended.
    do {
      code = ::connect(socket->fd_.get(), target.get(), target.size) == 0 ? 0 : errno;
    } while ((code == EINPROGRESS || code == EALREADY) &&
             socket->wait(Direction::kOut, end, Interruptible::kNo));
    if (code == 0 || code == EISCONN) {
      return std::move(*socket);
    }
    const bool is_silent = code == EINPROGRESS || code == EALREADY;
    if (is_silent && end < deadline) {
      attempts.splice(attempts.end(), attempts, attempts.begin());
    } else if (attempts.size() > 1) {
      attempts.pop_front();
    } else {
      throw failure("connect to " + name, is_silent ? ETIMEDOUT : code);
    }
  }
}

Watch* Socket::watch() {
  if (Worker* worker = Worker::current(); worker != nullptr && !watch_) {
    watch_ = std::make_unique<Watch>();
    if (!worker->watch(fd_.get(), *watch_)) {
      throw failure("watch a socket");
    }
  }
  return watch_.get();
}

// Call when the socket is known to be drained or full. Returns false at the deadline.
bool Socket::wait(Direction direction, Deadline deadline, Interruptible interruptible) {
  if (watch() == nullptr) {
    const short events = direction == Direction::kIn ? POLLIN : POLLOUT;
    return wait_on_thread({.fd = fd_.get(), .events = events}, deadline);
  }
  Watch::Side& side = direction == Direction::kIn ? watch_->in : watch_->out;
  Task& task = Task::current();
  side = {.ready = false, .waiter = &task};
  const absl::Cleanup leave = [&] { side.waiter = nullptr; };
  while (!side.ready) {
    if (interruptible == Interruptible::kYes) {
      task.check_interrupt();
    }
    if (deadline != kNever && Clock::now() >= deadline) {
      return false;
    }
    task.park_until(deadline);
  }
  return true;
}

std::optional<std::size_t> Socket::receive(std::span<char> into, Deadline deadline,
                                           Interruptible interruptible) {
  Watch* state = watch();
  for (bool ready = state == nullptr || state->in.ready;; ready = false) {
    if (!ready && !wait(Direction::kIn, deadline, interruptible)) {
      return std::nullopt;
    }
    const ssize_t count = recv(fd_.get(), into.data(), into.size(), 0);
    if (count >= 0) {
      // A short read has drained the socket, so the next one can wait without asking first.
      if (state != nullptr && count > 0 && static_cast<std::size_t>(count) < into.size()) {
        state->in.ready = state->hung_up;
      }
      return count;
    }
    if (!would_block()) {
      throw failure("receive");
    }
  }
}

std::size_t Socket::send(std::string_view bytes, Deadline deadline, Interruptible interruptible) {
  do {
    const ssize_t count = ::send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count >= 0) {
      return count;
    }
    if (!would_block()) {
      throw failure("send");
    }
  } while (wait(Direction::kOut, deadline, interruptible));
  return 0;
}

// The buffer is filled only after the last wait, so a thread's fibers can share it.
std::optional<std::size_t> Socket::receive_encrypted(Deadline deadline,
                                                     Interruptible interruptible) {
  thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kEncryptedBatchBytes);
  const auto count = receive({buffer.get(), kEncryptedBatchBytes}, deadline, interruptible);
  encryption_->session->put_input({buffer.get(), count.value_or(0)});
  return count;
}

// Returns false at the deadline.
bool Socket::send_encrypted(Deadline deadline, Interruptible interruptible) {
  Encryption& state = *encryption_;
  while (state.sent < state.unsent.size()) {
    const std::size_t count =
        send(std::string_view(state.unsent).substr(state.sent), deadline, interruptible);
    if (count == 0) {
      return false;
    }
    state.sent += count;
  }
  std::string().swap(state.unsent);
  state.sent = 0;
  return true;
}

// A failure leaves an alert that tells the peer why.
bool Socket::advance_handshake() {
  try {
    return encryption_->session->advance_handshake();
  } catch (const NetworkError&) {
    end_tls();
    throw;
  }
}

void Socket::end_tls() {
  if (encryption_ && encryption_->unsent.empty()) {
    const std::string farewell = encryption_->session->close();
    ::send(fd_.get(), farewell.data(), farewell.size(), MSG_NOSIGNAL);
  }
}

void Socket::start_tls(std::unique_ptr<TlsSession> session, Deadline deadline,
                       Interruptible interruptible) {
  encryption_ = std::make_unique<Encryption>(Encryption{.session = std::move(session)});
  while (true) {
    const bool finished = advance_handshake();
    encryption_->unsent = encryption_->session->take_output();
    if (!send_encrypted(deadline, interruptible)) {
      throw failure("send", ETIMEDOUT);
    }
    if (finished) {
      return;
    }
    require_some(receive_encrypted(deadline, interruptible));
  }
}

const TlsSession* Socket::tls() const { return encryption_ ? encryption_->session.get() : nullptr; }

std::optional<std::size_t> Socket::read_some(std::span<char> into, Deadline deadline,
                                             Interruptible interruptible) {
  if (!encryption_) {
    return receive(into, deadline, interruptible);
  }
  for (bool has_received = false;; has_received = true) {
    if (const std::optional<std::size_t> plain = encryption_->session->decrypt(into)) {
      return plain;
    }
    // A peer can keep sending records that hold no data.
    if (has_received) {
      interruptible == Interruptible::kYes ? yield_point() : yield_if_due();
      if (Clock::now() >= deadline) {
        return std::nullopt;
      }
    }
    if (const auto count = receive_encrypted(deadline, interruptible); count.value_or(0) == 0) {
      return count;
    }
  }
}

std::size_t Socket::write_some(std::string_view bytes, Deadline deadline,
                               Interruptible interruptible) {
  if (!encryption_) {
    return send(bytes, deadline, interruptible);
  }
  Encryption& state = *encryption_;
  if (state.unsent.empty()) {
    state.plain_bytes = std::min(bytes.size(), kEncryptedBatchBytes);
    state.unsent = state.session->encrypt(bytes.substr(0, state.plain_bytes));
  }
  if (bytes.size() < state.plain_bytes) {
    throw NetworkError("an earlier write was left unfinished");
  }
  return send_encrypted(deadline, interruptible) ? state.plain_bytes : 0;
}

void Socket::read_exact(std::span<char> into, Deadline deadline) {
  while (!into.empty()) {
    into = into.subspan(require_some(read_some(into, deadline)));
  }
}

void Socket::write_all(std::string_view bytes, Deadline deadline) {
  while (!bytes.empty()) {
    const std::size_t count = write_some(bytes, deadline);
    if (count == 0) {
      throw failure("send", ETIMEDOUT);
    }
    bytes.remove_prefix(count);
  }
}

void Socket::shutdown() { ::shutdown(fd_.get(), SHUT_RDWR); }

void Socket::on_hang_up(std::function<void()> action) { watch()->on_hang_up = std::move(action); }

Address Socket::local() const { return address_of(fd_, &getsockname); }

Address Socket::peer() const { return address_of(fd_, &getpeername); }

Listener::Listener(const Address& address, Congestion congestion)
    : sockets_(listen_on_all(address, congestion)), any_(union_of(sockets_)) {}

std::uint16_t Listener::port() const { return address_of(sockets_.front(), &getsockname).port; }

void Listener::shutdown() {
  for (const Descriptor& socket : sockets_) {
    ::shutdown(socket.get(), SHUT_RDWR);
  }
}

std::optional<Socket> Listener::accept(Deadline deadline) {
  while (true) {
    // The kernel has those that are ready take turns.
    epoll_event ready{.data = {.fd = sockets_.front().get()}};
    epoll_wait(any_.fd_.get(), &ready, 1, 0);
    Descriptor fd(accept4(ready.data.fd, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (fd.is_open()) {
      return Socket(std::move(fd));
    }
    if (errno == EINVAL) {
      return std::nullopt;
    }
    if (would_block()) {
      if (!any_.wait(Socket::Direction::kIn, deadline, Interruptible::kNo)) {
        return std::nullopt;
      }
    } else if (errno != ECONNABORTED) {
      // Out of descriptors or memory. The connection stays in the backlog until there is room.
      sleep_for(std::chrono::milliseconds(10));
      if (Clock::now() >= deadline) {
        return std::nullopt;
      }
    }
  }
}

}  // namespace baton::runtime
