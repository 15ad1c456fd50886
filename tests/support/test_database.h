// An empty database for a test that should pass on PostgreSQL too. It is in a server of our own,
// unless BATON_CASES_AGAINST names a PostgreSQL server to make it in.
#pragma once

#include <fmt/core.h>
#include <libpq-fe.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>
#include <string>

#include "base/check.h"
#include "support/test_server.h"

namespace baton::test {

class TestDatabase {
 public:
  TestDatabase() {
    if (!is_postgres()) {
      conninfo_ = server_.emplace().conninfo();
      return;
    }
    administer(fmt::format(
        "CREATE DATABASE {} TEMPLATE template0 ENCODING 'UTF8' LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'",
        name_));
    conninfo_ = fmt::format("{} dbname={} options=-cTimeZone=UTC", postgres_, name_);
  }
  ~TestDatabase() {
    if (is_postgres()) {
      administer(fmt::format("DROP DATABASE {} (FORCE)", name_));
    }
  }

  bool is_postgres() const { return postgres_ != nullptr; }
  const std::string& conninfo() const { return conninfo_; }

 private:
  void administer(const std::string& sql) const {
    PGconn* connection = PQconnectdb(postgres_);
    PGresult* result = PQexec(connection, sql.c_str());
    CHECK(PQresultStatus(result) == PGRES_COMMAND_OK, "{}: {}", sql, PQerrorMessage(connection));
    PQclear(result);
    PQfinish(connection);
  }

  const char* postgres_ = std::getenv("BATON_CASES_AGAINST");
  std::string name_ = fmt::format("baton_test_{}", getpid());
  std::optional<TestServer> server_;
  std::string conninfo_;
};

}  // namespace baton::test
