// A connection to a publisher, which is PostgreSQL or Baton. It belongs to one task, whose waits
// are interruptible and block no worker. Failures throw SqlError, which is 08006
// if the connection is lost. No message repeats the connection string, which may hold a password.
//
// A wait without a deadline lasts as long as the server takes new connections, and no longer.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "runtime/foreign_buffer.h"

struct pg_conn;
struct pg_result;

namespace baton::stream {

class Publisher {
 public:
  using Row = std::vector<std::string>;  // As text. NULL is empty.
  // libpq's keywords and their values. The later ones overrule the earlier.
  using Route = std::vector<std::pair<const char*, std::string>>;

  // Throws 42601 if libpq cannot read it.
  static void check_syntax(const std::string& connection);
  // For a connection that takes replication commands and SQL.
  static Route route_to(const std::string& connection, const std::string& application);
  // The same, but that many of the listed hosts go to the end of the list.
  static Route route_to(const std::string& connection, const std::string& application,
                        std::size_t hosts_passed_over);
  // For another like this one, to the very server that this one has reached.
  Route route_to_same_server() const;
  // For one that reads tables from there.
  Route route_for_copies() const;

  explicit Publisher(Route route);

  bool is_baton() const { return is_baton_; }
  // Whether it is Baton 0.x, with at least that x, or a later one.
  bool is_baton_since(int minor) const;
  int major_version() const;
  int socket() const;

  // Gives the rows of the last statement, or starts a COPY or a stream.
  std::vector<Row> query(const std::string& sql, std::size_t columns = 0);
  Row query_row(const std::string& sql, std::size_t columns);

  // The next message of a COPY or a stream, until the next call. It is empty at the end, and there
  // is none at the deadline.
  std::optional<std::string_view> receive(Deadline deadline);
  // The same for a stream, whose end is a lost connection.
  std::optional<std::string_view> receive_frame(Deadline deadline);
  void send(std::string_view message);

 private:
  using Result = std::unique_ptr<pg_result, void (*)(pg_result*)>;

  Result next_result();
  bool take_input(Deadline deadline);
  bool await_socket(bool or_room, Deadline deadline) const;
  [[noreturn]] void throw_lost() const;

  Route route_;
  // The server's warning. libpq has its address.
  std::unique_ptr<std::string> missing_publication_ = std::make_unique<std::string>();
  std::shared_ptr<pg_conn> connection_;
  runtime::heap::ForeignBuffer input_;  // libpq grows it as soon as it has a message's length.
  std::unique_ptr<char, void (*)(void*)> received_;
  std::optional<runtime::heap::Unmeasured> received_bytes_;
  bool is_baton_ = false;
  bool has_failed_ = false;
};

// These read a publisher's answers. They throw 22P02.
Lsn parse_position(const std::string& text);
std::uint64_t parse_count(const std::string& text);

}  // namespace baton::stream
