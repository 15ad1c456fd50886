// What happens on a connection before it has a session. Any error here ends the connection.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "pgwire/channel.h"
#include "pgwire/guess_brake.h"
#include "pgwire/scram.h"
#include "runtime/tls.h"

namespace baton::pgwire {

struct StartupRequest {
  std::string user;
  std::string database;
  std::vector<std::pair<std::string, std::string>> settings;
  bool replication = false;
};

struct CancelKey {
  std::int32_t pid = 0;
  std::int32_t secret = 0;
};

// Steps a client down to protocol 3.0. With `tls`, it refuses one that does not ask for encryption,
// unless that only comes to cancel a statement, which libpq does in clear.
std::variant<StartupRequest, CancelKey> read_first_request(Channel& channel,
                                                           const runtime::TlsIdentity* tls);

// Runs the whole exchange, and returns whether the client knew the password.
bool authenticate(Channel& channel, std::string_view user, const Verifier& verifier,
                  GuessBrake& brake);

}  // namespace baton::pgwire
