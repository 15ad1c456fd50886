#include "runtime/socket.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <limits>
#include <system_error>

#include "runtime/worker.h"

namespace baton::runtime {
namespace {

NetworkError failure(std::string_view action, int code = errno) {
  return NetworkError(fmt::format("cannot {}: {}", action, std::generic_category().message(code)),
                      code);
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

using AddressList = std::unique_ptr<addrinfo, void (*)(addrinfo*)>;

AddressList resolve(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  int code = 0;
  run_blocking([&] {
    code = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &found);
  });
  if (code != 0) {
    throw NetworkError(fmt::format("cannot resolve {}: {}", address.host, gai_strerror(code)));
  }
  return {found, &freeaddrinfo};
}

Descriptor open_socket(const addrinfo& target, Congestion congestion) {
  Descriptor fd(socket(target.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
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

Descriptor listen_on(const Address& address, Congestion congestion) {
  const AddressList targets = resolve(address);
  Descriptor fd = open_socket(*targets, congestion);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(fd.get(), targets->ai_addr, targets->ai_addrlen) != 0 ||
      listen(fd.get(), SOMAXCONN) != 0) {
    throw failure("listen on " + address.to_string());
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
  return *this;
}

Socket::~Socket() {
  if (Worker* worker = Worker::current(); worker != nullptr && watch_) {
    worker->unwatch(fd_.get());
  }
}

Socket Socket::connect(const Address& address, Deadline deadline, Congestion congestion) {
  const AddressList targets = resolve(address);
  int code = 0;
  for (const addrinfo* target = targets.get(); target != nullptr; target = target->ai_next) {
    Socket socket(open_socket(*target, congestion));
    // Asking again reports how the first attempt has ended.
    do {
      code = ::connect(socket.fd_.get(), target->ai_addr, target->ai_addrlen) == 0 ? 0 : errno;
    } while ((code == EINPROGRESS || code == EALREADY) &&
             socket.wait(Direction::kOut, deadline, Interruptible::kNo));
    if (code == 0 || code == EISCONN) {
      return socket;
    }
  }
  throw failure("connect to " + address.to_string(),
                code == EINPROGRESS || code == EALREADY ? ETIMEDOUT : code);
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

std::optional<std::size_t> Socket::read_some(std::span<char> into, Deadline deadline,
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

std::size_t Socket::write_some(std::string_view bytes, Deadline deadline,
                               Interruptible interruptible) {
  do {
    const ssize_t count = send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count >= 0) {
      return count;
    }
    if (!would_block()) {
      throw failure("send");
    }
  } while (wait(Direction::kOut, deadline, interruptible));
  return 0;
}

void Socket::read_exact(std::span<char> into, Deadline deadline) {
  while (!into.empty()) {
    const std::optional<std::size_t> count = read_some(into, deadline);
    if (!count) {
      throw failure("receive", ETIMEDOUT);
    }
    if (*count == 0) {
      throw NetworkError("the peer closed the connection");
    }
    into = into.subspan(*count);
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

Address Socket::peer() const { return address_of(fd_, &getpeername); }

Listener::Listener(const Address& address, Congestion congestion)
    : socket_(listen_on(address, congestion)) {}

std::uint16_t Listener::port() const { return address_of(socket_.fd_, &getsockname).port; }

std::optional<Socket> Listener::accept(Deadline deadline) {
  while (true) {
    Descriptor fd(accept4(socket_.fd_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (fd.is_open()) {
      return Socket(std::move(fd));
    }
    if (errno == EINVAL) {
      return std::nullopt;
    }
    if (would_block()) {
      if (!socket_.wait(Socket::Direction::kIn, deadline, Interruptible::kNo)) {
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
