// A blocking libpq connection whose failures are exceptions. One thread uses it at a time.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

struct pg_conn;
struct pg_result;

namespace baton::cli {

// The server refused something, or could not be reached.
class ClientError : public std::runtime_error {
 public:
  ClientError(std::string code, const std::string& message)
      : std::runtime_error(message), sqlstate(std::move(code)) {}

  // The node went away or gave up on this session, so another node might succeed.
  bool blames_node() const;

  std::string sqlstate;  // 08006 when no answer came from the server.
};

struct Address {
  std::string host;
  std::string port;
  std::string ip;  // Only if the user gave the host one, with hostaddr.

  bool operator==(const Address&) const = default;
  std::string text() const { return host + ":" + port; }
};

using Row = std::vector<std::string>;  // In text form; NULL is empty.

class Connection {
 public:
  // `conninfo` is a libpq connection string, a URI or a database name. The PG* environment
  // variables fill in what it leaves out.
  explicit Connection(const std::string& conninfo);
  // The same, but it takes a replica whatever target_session_attrs asks for.
  static Connection to_any_node(const std::string& conninfo);
  // The same, but to this address whatever hosts `conninfo` names, and with set_patience().
  Connection(const std::string& conninfo, const Address& address, std::chrono::seconds patience);

  // From now on, a wait for a query's or a COPY's output fails after this long without a byte.
  void set_patience(std::chrono::seconds patience) { patience_ = patience; }

  // Runs one or more statements, and returns the rows of the last.
  std::vector<Row> query(const std::string& sql);
  // The first row of a query that must have one.
  Row query_row(const std::string& sql);

  // Runs COPY ... TO STDOUT, passes each message to `consume`, and returns the server's row count.
  std::uint64_t copy_out(const std::string& sql, absl::FunctionRef<void(std::string_view)> consume);

  // Runs COPY ... FROM STDIN with what `produce` returns until that is empty, and returns the
  // server's row count. If `produce` throws, nothing is loaded and the connection is unusable.
  std::uint64_t copy_in(const std::string& sql, absl::FunctionRef<std::string_view()> produce);

  // Starts a read-only transaction, and returns a token that others can import while it lasts.
  // With `imported`, it is in that snapshot.
  std::string begin_and_export_snapshot(const std::string& imported = {});
  void begin_in_snapshot(const std::string& token);

  // Whether the `options` of the connection string, or PGOPTIONS, give that setting.
  bool has_option(const std::string& setting) const;
  // Replaces the session with one that logs in with "name=value" too.
  void log_in_again_with(const std::string& option);

  Address address() const;
  // Every address that the connection string named, connected or not.
  std::vector<Address> listed_addresses() const;

 private:
  explicit Connection(pg_conn* connection);

  void await_input();
  pg_result* next_result();
  pg_result* execute(const std::string& sql);
  std::uint64_t finish_copy();

  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::optional<std::chrono::seconds> patience_;
};

std::string quote_identifier(std::string_view name);
// For sessions with standard_conforming_strings on.
std::string quote_literal(std::string_view text);

}  // namespace baton::cli
