#include "link.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "base/check.h"

namespace baton::probe {
namespace {

void turn_on(int fd, int level, int option) {
  const int on = 1;
  setsockopt(fd, level, option, &on, sizeof on);
}

}  // namespace

Link::Link(int fd, SSL_CTX& tls, Side side) : fd_(fd), ssl_(SSL_new(&tls), SSL_free) {
  turn_on(fd, IPPROTO_TCP, TCP_NODELAY);
  SSL_set_fd(ssl_.get(), fd);
  const int result = side == Side::kServer ? SSL_accept(ssl_.get()) : SSL_connect(ssl_.get());
  CHECK(result == 1, "a TLS handshake failed");
  SSL_set_read_ahead(ssl_.get(), 1);  // One system call for a record, in place of two.
}

Link::~Link() { close(fd_); }

void Link::send(std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  SSL_write(ssl_.get(), bytes.data(), bytes.size());
}

bool Link::receive(std::string& bytes) {
  const std::scoped_lock lock(mutex_);
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  do {
    const int count = SSL_read(ssl_.get(), record.data(), record.size());
    if (count <= 0) {
      return false;
    }
    bytes.append(record.data(), count);
  } while (SSL_has_pending(ssl_.get()) != 0);
  return true;
}

bool Link::is_readable(int wait_ms) const {
  pollfd readable{.fd = fd_, .events = POLLIN};
  return poll(&readable, 1, wait_ms) > 0;
}

bool Link::await_and_receive(std::string& bytes) { return !is_readable(-1) || receive(bytes); }

SSL_CTX& load_tls(const std::string& certificate, const std::string& key) {
  SSL_CTX* tls = SSL_CTX_new(TLS_method());
  CHECK(SSL_CTX_use_certificate_chain_file(tls, certificate.c_str()) == 1 &&
            SSL_CTX_use_PrivateKey_file(tls, key.c_str(), SSL_FILETYPE_PEM) == 1,
        "cannot use {} and {}", certificate, key);
  SSL_CTX_set_num_tickets(tls, 0);  // They would make a socket readable, with nothing to read.
  return *tls;
}

int connect_to(const std::string& address) {
  const std::size_t colon = address.rfind(':');
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int fd = socket(AF_INET, SOCK_STREAM, 0);
  CHECK(getaddrinfo(address.substr(0, colon).c_str(), &address[colon + 1], &wanted, &found) == 0 &&
            connect(fd, found->ai_addr, found->ai_addrlen) == 0,
        "cannot connect to {}", address);
  freeaddrinfo(found);
  return fd;
}

void accept_all(std::uint16_t port, const std::function<void(int)>& serve) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  turn_on(listener, SOL_SOCKET, SO_REUSEADDR);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  CHECK(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
            listen(listener, SOMAXCONN) == 0,
        "cannot listen on port {}", port);
  while (true) {
    const int fd = accept(listener, nullptr, nullptr);
    CHECK(fd >= 0, "cannot take a connection: is the limit on open files too low?");
    std::thread(serve, fd).detach();
  }
}

}  // namespace baton::probe
