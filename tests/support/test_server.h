#pragma once

#include <fmt/core.h>

#include <memory>
#include <string>

#include "pgwire/scram.h"
#include "pgwire/server.h"
#include "support/temp_dir.h"
#include "txn/store.h"

namespace baton::test {

// A standalone store in a fresh folder, served on a free loopback port.
class TestServer {
 public:
  static constexpr const char* kPassword = "correct horse";

  static pgwire::ServerOptions default_options() {
    static const std::string verifier = pgwire::make_verifier(kPassword);
    return {.password_verifier = verifier, .workers = 2};
  }

  explicit TestServer(const pgwire::ServerOptions& options = default_options())
      : store(txn::Store::open_standalone(
            {.storage = {.dir = dir.path(), .memory_bytes = 64 << 20}})),
        server(options) {
    server.attach(*store);
  }

  std::string conninfo() const { return conninfo_of(server); }
  static std::string conninfo_of(const pgwire::Server& server) {
    return fmt::format(
        "host=127.0.0.1 port={} user=baton dbname=baton password='{}' "
        "sslmode=disable gssencmode=disable",
        server.port(), kPassword);
  }

  TempDir dir;
  std::unique_ptr<txn::Store> store;
  pgwire::Server server;
};

}  // namespace baton::test
