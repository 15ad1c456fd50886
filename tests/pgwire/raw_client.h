// A client that sends whatever bytes a test likes, and prints the replies in brief:
//
//   T(id) D(1) C(SELECT 1) Z(I)
#pragma once

#include <libpq-fe.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/socket.h"

namespace baton::test {

std::string int16(int value);
std::string int32(std::int64_t value);
std::string terminated(std::string_view text);

// Frontend messages.
std::string message(char type, std::string_view body = {});
std::string startup(std::int32_t version, const std::vector<std::string>& names_and_values);
std::string query(std::string_view text);
std::string parse(std::string_view name, std::string_view text, const std::vector<int>& types = {});
std::string bind(std::string_view portal, std::string_view statement,
                 const std::vector<std::optional<std::string>>& parameters = {},
                 const std::vector<int>& formats = {}, const std::vector<int>& result_formats = {});
std::string describe(char kind, std::string_view name);
std::string execute(std::string_view portal = {}, int max_rows = 0);
std::string close(char kind, std::string_view name);
std::string sync();
// Parse, Bind and Execute, all unnamed.
std::string pipelined(std::string_view text);

using Libpq = std::unique_ptr<PGconn, void (*)(PGconn*)>;
Libpq connect_libpq(const std::string& conninfo);

class RawClient {
 public:
  // libpq logs in, and then the socket is ours.
  explicit RawClient(const std::string& conninfo);
  // Connected, with nothing sent.
  explicit RawClient(std::uint16_t port);

  PGconn* libpq() const { return libpq_.get(); }

  void send(std::string_view bytes);
  void finish_sending();
  // Up to a message of type `last`. The end of the stream is "(closed)".
  std::string receive(char last = 'Z');
  std::string exchange(std::string_view bytes, char last = 'Z');
  std::optional<std::string> receive_bytes(std::size_t count);

  // Of the last ErrorResponse.
  std::string error_field(char code) const;

 private:
  std::string summarize(char type, std::string_view body);

  Libpq libpq_{nullptr, &PQfinish};
  runtime::Descriptor fd_;
  std::string last_error_;
};

// Sends a cancel request for it.
void cancel(const RawClient& client);

// Returns once the other client's row of pg_stat_activity meets the condition.
void await_activity(RawClient& observer, const RawClient& other, std::string_view condition);

}  // namespace baton::test
