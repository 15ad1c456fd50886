// A blocking TLS connection. One thread may send while another receives.
#pragma once

#include <openssl/ssl.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

namespace baton::probe {

class Link {
 public:
  enum class Side : bool { kClient, kServer };

  // Shakes hands. A client checks no certificate, since no data crosses the link.
  Link(int fd, SSL_CTX& tls, Side side);
  ~Link();

  int fd() const { return fd_; }
  void send(std::string_view bytes);
  // Appends what has come to a readable socket. False once the peer has gone.
  bool receive(std::string& bytes);
  bool is_readable(int wait_ms = 0) const;
  bool await_and_receive(std::string& bytes);

 private:
  const int fd_;
  std::mutex mutex_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
};

SSL_CTX& load_tls(const std::string& certificate, const std::string& key);
// The address is HOST:PORT.
int connect_to(const std::string& address);
// Gives each connection's socket to a thread of its own.
[[noreturn]] void accept_all(std::uint16_t port, const std::function<void(int)>& serve);

}  // namespace baton::probe
