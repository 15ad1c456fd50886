#include "runtime/resolver.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/schedule_point.h"
#include "runtime/socket.h"
#include "runtime/sync.h"
#include "runtime/thread.h"

namespace baton::runtime {
namespace {

using Addresses = std::vector<SocketAddress>;

constexpr Duration kFreshFor = std::chrono::seconds(1);

// Returns getaddrinfo()'s code.
int ask_system(const std::string& host, int flags, Addresses& addresses) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int code = getaddrinfo(host.c_str(), nullptr, &hints, &found);
  if (code == 0) {
    for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
      SocketAddress& address = addresses.emplace_back(SocketAddress{.size = each->ai_addrlen});
      std::memcpy(&address.storage, each->ai_addr, address.size);
    }
    freeaddrinfo(found);
  }
  return code;
}

class Names {
 public:
  // Its threads may outlive main().
  static Names& all() {
    static Names& names = *new Names;
    return names;
  }

  Addresses find(const std::string& host, bool waits) {
    std::unique_lock lock(mutex_);
    Name& name = names_[host];
    const bool is_known = !name.addresses.empty();
    if (!name.is_being_asked && (Clock::now() >= name.fresh_until || (waits && !is_known))) {
      start_asking(host, name);
    }
    while (waits && name.addresses.empty() && name.is_being_asked) {
      answered_.wait_until(lock, kNever);
    }
    if (waits && name.addresses.empty()) {
      throw NetworkError(fmt::format("cannot resolve {}: {}", host, gai_strerror(name.code)));
    }
    return name.addresses;
  }

  void await_first_answers() {
    std::unique_lock lock(mutex_);
    while (std::ranges::any_of(names_, [](const auto& each) {
      return each.second.is_being_asked && each.second.fresh_until == Deadline{};
    })) {
      answered_.wait_until(lock, kNever);
    }
  }

 private:
  struct Name {
    Addresses addresses;
    int code = EAI_AGAIN;
    Deadline fresh_until{};
    bool is_being_asked = false;
  };

  void start_asking(const std::string& host, Name& name) {
    try {
      std::thread([this, host, &name] {
        describe_thread("resolver");
        ask(host, name);
      }).detach();
      name.is_being_asked = true;
    } catch (const std::system_error&) {
      name.code = EAI_AGAIN;
    }
  }

  void ask(const std::string& host, Name& name) {
    schedule_point("resolver.asks");
    Addresses found;
    const int code = ask_system(host, 0, found);
    const std::scoped_lock lock(mutex_);
    if (code == 0) {
      name.addresses = std::move(found);
    }
    name.code = code;
    name.fresh_until = after(kFreshFor);
    name.is_being_asked = false;
    answered_.notify_all();
  }

  Mutex mutex_;
  ConditionVariable answered_;
  std::map<std::string, Name> names_;
};

Addresses find(const std::string& host, bool waits) {
  Addresses addresses;
  return ask_system(host, AI_NUMERICHOST, addresses) == 0 ? addresses
                                                          : Names::all().find(host, waits);
}

}  // namespace

std::vector<SocketAddress> resolve(const std::string& host, std::uint16_t port) {
  Addresses addresses = find(host, true);
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  for (SocketAddress& address : addresses) {
    reinterpret_cast<sockaddr_in&>(address.storage).sin_port = htons(port);
  }
  return addresses;
}

void resolve_ahead(const std::string& host) { find(host, false); }

void await_first_look_ups() { Names::all().await_first_answers(); }

}  // namespace baton::runtime
