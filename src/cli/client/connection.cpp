#include "cli/client/connection.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <utility>

namespace baton::cli {
namespace {

constexpr const char* kConnectionFailure = "08006";
constexpr const char* kBeginSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

using Result = std::unique_ptr<PGresult, decltype(&PQclear)>;
using Settings = std::vector<std::pair<const char*, const char*>>;

[[noreturn]] void fail(const PGconn* connection, const PGresult* result = nullptr) {
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  std::string message = PQerrorMessage(connection);
  absl::StripTrailingAsciiWhitespace(&message);
  throw ClientError(state != nullptr ? state : kConnectionFailure, message);
}

Result expect(const PGconn* connection, PGresult* raw, ExecStatusType wanted) {
  Result result(raw, PQclear);
  const ExecStatusType status = PQresultStatus(raw);
  if (status != wanted && (wanted != PGRES_TUPLES_OK || status != PGRES_COMMAND_OK)) {
    fail(connection, raw);
  }
  return result;
}

// Later settings win, so the user's string overrides our defaults and `overrides` override both.
PGconn* connect(const std::string& conninfo, const Settings& overrides) {
  Settings settings = {{"fallback_application_name", "baton"},
                       {"connect_timeout", "30"},
                       {"keepalives_idle", "10"},
                       {"keepalives_interval", "5"},
                       {"keepalives_count", "4"},
                       {"dbname", conninfo.c_str()},
                       {"client_encoding", "UTF8"}};
  settings.insert(settings.end(), overrides.begin(), overrides.end());
  settings.emplace_back(nullptr, nullptr);
  std::vector<const char*> keys;
  std::vector<const char*> values;
  for (const auto& [key, value] : settings) {
    keys.push_back(key);
    values.push_back(value);
  }
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection(
      PQconnectdbParams(keys.data(), values.data(), /*expand_dbname=*/1), PQfinish);
  if (PQstatus(connection.get()) != CONNECTION_OK) {
    fail(connection.get());
  }
  return connection.release();
}

using Options = std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)>;

// libpq ignores an empty override, so only the string itself can take away an address that it or
// PGHOSTADDR gives.
std::string with_ip(const std::string& conninfo, const std::string& ip) {
  std::string text;
  const auto add = [&](std::string_view keyword, std::string_view value) {
    text += fmt::format("{}='{}' ", keyword,
                        absl::StrReplaceAll(std::string(value), {{"\\", "\\\\"}, {"'", "\\'"}}));
  };
  if (const Options options(PQconninfoParse(conninfo.c_str(), nullptr), PQconninfoFree); options) {
    for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
      if (option->val != nullptr) {
        add(option->keyword, option->val);
      }
    }
  } else {
    add("dbname", conninfo);
  }
  add("hostaddr", ip);
  return text;
}

// One of the options that has a value for each host.
std::vector<std::string> listed(PGconn* connection, std::string_view keyword) {
  const Options options(PQconninfo(connection), PQconninfoFree);
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->keyword == keyword && option->val != nullptr && *option->val != '\0') {
      return absl::StrSplit(option->val, ',');
    }
  }
  return {};
}

}  // namespace

bool ClientError::blames_node() const {
  // Connection exceptions, recovery conflicts, lack of resources, a replica that cannot import a
  // snapshot just now, shutdowns, and pages that it cannot get.
  return sqlstate.starts_with("08") || sqlstate.starts_with("40") || sqlstate.starts_with("53") ||
         sqlstate == "55000" || sqlstate.starts_with("57P") || sqlstate == "58030";
}

Connection::Connection(pg_conn* connection) : connection_(connection, PQfinish) {}

Connection::Connection(const std::string& conninfo) : Connection(connect(conninfo, {})) {}

Connection Connection::to_any_node(const std::string& conninfo) {
  return Connection(connect(conninfo, {{"target_session_attrs", "any"}}));
}

Connection::Connection(const std::string& conninfo, const Address& address,
                       std::chrono::seconds patience)
    : connection_(connect(with_ip(conninfo, address.ip),
                          {{"host", address.host.c_str()},
                           {"port", address.port.c_str()},
                           {"target_session_attrs", "any"},
                           {"connect_timeout", std::to_string(patience.count()).c_str()}}),
                  PQfinish),
      patience_(patience) {}

bool Connection::has_option(const std::string& setting) const {
  return std::ranges::any_of(
      std::vector<std::string>(absl::StrSplit(PQoptions(connection_.get()), ' ')),
      [&](const std::string& word) {
        return std::ranges::any_of(std::array{"", "-c", "--"}, [&](const char* flag) {
          return absl::StartsWithIgnoreCase(word, flag + setting + "=");
        });
      });
}

void Connection::log_in_again_with(const std::string& option) {
  const Options options(PQconninfo(connection_.get()), PQconninfoFree);
  Settings same;
  for (const PQconninfoOption* each = options.get(); each->keyword != nullptr; ++each) {
    if (each->val != nullptr) {
      same.emplace_back(each->keyword, each->val);
    }
  }
  const std::string all = fmt::format("{} -c {}", PQoptions(connection_.get()), option);
  same.emplace_back("options", all.c_str());
  connection_.reset(connect("", same));
}

// The kernel of a node that hangs goes on answering keepalives, so only silence gives it away.
void Connection::await_input() {
  pollfd socket{.fd = PQsocket(connection_.get()), .events = POLLIN};
  const auto limit = patience_ ? std::chrono::milliseconds(*patience_).count() : -1;
  if (socket.fd >= 0 && ::poll(&socket, 1, static_cast<int>(limit)) == 0) {
    throw ClientError(kConnectionFailure,
                      fmt::format("the server has sent nothing for {} s", limit / 1000));
  }
  if (PQconsumeInput(connection_.get()) != 1) {
    fail(connection_.get());
  }
}

PGresult* Connection::next_result() {
  while (PQisBusy(connection_.get()) == 1) {
    await_input();
  }
  return PQgetResult(connection_.get());
}

// As PQexec(): returns the last result, or the one that starts a COPY or ends the session.
PGresult* Connection::execute(const std::string& sql) {
  if (PQtransactionStatus(connection_.get()) == PQTRANS_ACTIVE) {  // After a COPY that failed.
    PQclear(next_result());
  }
  if (PQsendQuery(connection_.get(), sql.c_str()) != 1) {
    fail(connection_.get());
  }
  Result last(nullptr, PQclear);
  while (PGresult* next = next_result()) {
    last.reset(next);
    const char* severity = PQresultErrorField(next, PG_DIAG_SEVERITY_NONLOCALIZED);
    if (PQresultStatus(next) == PGRES_COPY_OUT || PQresultStatus(next) == PGRES_COPY_IN ||
        (severity != nullptr && severity == std::string_view("FATAL"))) {
      break;
    }
  }
  return last.release();
}

std::vector<Row> Connection::query(const std::string& sql) {
  PGconn* connection = connection_.get();
  const Result result = expect(connection, execute(sql), PGRES_TUPLES_OK);
  std::vector<Row> rows(PQntuples(result.get()));
  for (int row = 0; row < std::ssize(rows); ++row) {
    for (int column = 0; column < PQnfields(result.get()); ++column) {
      rows[row].emplace_back(PQgetvalue(result.get(), row, column));
    }
  }
  return rows;
}

Row Connection::query_row(const std::string& sql) {
  std::vector<Row> rows = query(sql);
  if (rows.empty()) {
    throw std::runtime_error(fmt::format("no row came back from: {}", sql));
  }
  return std::move(rows.front());
}

std::uint64_t Connection::copy_out(const std::string& sql,
                                   absl::FunctionRef<void(std::string_view)> consume) {
  PGconn* connection = connection_.get();
  expect(connection, execute(sql), PGRES_COPY_OUT);
  char* row = nullptr;
  int size = 0;
  while ((size = PQgetCopyData(connection, &row, /*async=*/1)) >= 0) {
    if (size == 0) {
      await_input();
      continue;
    }
    const absl::Cleanup release = [row] { PQfreemem(row); };
    consume({row, static_cast<std::size_t>(size)});
  }
  if (size != -1) {
    fail(connection);
  }
  return finish_copy();
}

std::uint64_t Connection::copy_in(const std::string& sql,
                                  absl::FunctionRef<std::string_view()> produce) {
  PGconn* connection = connection_.get();
  expect(connection, execute(sql), PGRES_COPY_IN);
  for (std::string_view chunk = produce(); !chunk.empty(); chunk = produce()) {
    if (PQputCopyData(connection, chunk.data(), static_cast<int>(chunk.size())) != 1) {
      fail(connection);
    }
  }
  if (PQputCopyEnd(connection, nullptr) != 1) {
    fail(connection);
  }
  return finish_copy();
}

std::uint64_t Connection::finish_copy() {
  PGconn* connection = connection_.get();
  const Result result = expect(connection, next_result(), PGRES_COMMAND_OK);
  // The command's tag can arrive before its commit, whose failure would follow as another result.
  while (PGresult* next = next_result()) {
    expect(connection, next, PGRES_COMMAND_OK);
  }
  return std::stoull(PQcmdTuples(result.get()));
}

std::string Connection::begin_and_export_snapshot(const std::string& imported) {
  if (imported.empty()) {
    query(kBeginSnapshot);
  } else {
    begin_in_snapshot(imported);
  }
  return query_row("SELECT pg_catalog.pg_export_snapshot()").at(0);
}

void Connection::begin_in_snapshot(const std::string& token) {
  query(kBeginSnapshot);
  query("SET TRANSACTION SNAPSHOT " + quote_literal(token));
}

Address Connection::address() const {
  PGconn* connection = connection_.get();
  return {PQhost(connection), PQport(connection),
          listed(connection, "hostaddr").empty() ? "" : PQhostaddr(connection)};
}

std::vector<Address> Connection::listed_addresses() const {
  std::vector<std::string> hosts = listed(connection_.get(), "host");
  std::vector<std::string> ips = listed(connection_.get(), "hostaddr");
  std::vector<std::string> ports = listed(connection_.get(), "port");
  const auto count = std::max<std::size_t>({hosts.size(), ips.size(), 1});
  hosts.resize(count);
  ips.resize(count);
  ports.resize(count, ports.empty() ? "" : std::string(ports[0]));
  std::vector<Address> addresses;
  addresses.reserve(count);
  for (std::size_t i = 0; i < count; ++i) {
    addresses.push_back(
        {hosts[i].empty() ? ips[i] : hosts[i], ports[i].empty() ? "5432" : ports[i], ips[i]});
  }
  return addresses;
}

std::string quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

std::string quote_literal(std::string_view text) {
  return '\'' + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + '\'';
}

}  // namespace baton::cli
