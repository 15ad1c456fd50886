// Turns host names into addresses, and remembers them. Thread-safe.
//
// A name server can take seconds, or be away, and a failover has no such time. So only the first
// look-up of a name is waited for. Later callers get the last addresses that were found, while a
// thread looks again for those who come after them.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <vector>

namespace baton::runtime {

struct SocketAddress {
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Never empty. Throws NetworkError if the name has never been found.
std::vector<SocketAddress> resolve(const std::string& host, std::uint16_t port);

// Starts the look-up of a name that may be needed in a hurry.
void resolve_ahead(const std::string& host);
// Returns once every name has had its first look-up, whatever came of it.
void await_first_look_ups();

}  // namespace baton::runtime
