// Sends transactions to etcd's JSON gateway, through whichever endpoint answers. Not thread-safe.
#pragma once

#include <cstddef>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "runtime/socket.h"
#include "runtime/tls.h"

namespace baton::cluster {

// A change that was being made may still take effect.
class RegistryError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Endpoint {
  bool encrypted = false;
  runtime::Address address;

  // Reads "http://host:port" or "https://host:port".
  static std::optional<Endpoint> parse(std::string_view url);
};

class EtcdClient {
 public:
  // Over https, each end checks the other's certificate.
  EtcdClient(std::vector<std::string> urls, runtime::TlsFiles tls);

  // etcd passes a write to its leader, and if that has just died, leaves it unanswered for seconds
  // after another is elected. A client in a hurry asks again as soon as an answer is unusually
  // late.
  void set_hurry(bool hurry) { hurry_ = hurry; }

  // For a caller that will not ask again: while etcd is silent, a call goes on for this long.
  void set_persistence(Duration persistence) { persistence_ = persistence; }

  // May send it more than once. Throws RegistryError, with etcd's own words if it gave any.
  nlohmann::json transact(const nlohmann::json& transaction);
  nlohmann::json list_members();

 private:
  struct Answer {
    unsigned status;
    std::string body;
  };

  nlohmann::json call(const char* path, const std::string& body);
  Answer post(const char* path, const std::string& body, Deadline deadline);

  std::vector<std::string> urls_;
  runtime::TlsFiles tls_;
  std::size_t current_ = 0;
  std::optional<runtime::Socket> socket_;  // To urls_[current_].
  bool hurry_ = false;
  Duration persistence_{};
  Duration connect_limit_;  // It grows with each connection that is not made in time.
  Duration patience_;       // With one attempt, in a hurry.
};

}  // namespace baton::cluster
