#include "pgwire/raw_client.h"

#include <absl/strings/escaping.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <cerrno>
#include <stdexcept>
#include <thread>

#include "pgwire/message.h"

namespace baton::test {
namespace {

// Turns a server that hangs into a failure.
void make_blocking_with_limit(int fd) {
  const timeval limit{.tv_sec = 60};
  fcntl(fd, F_SETFL, 0);
  setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
}

std::string int16_list(const std::vector<int>& values) {
  std::string bytes = int16(values.size());
  for (const int value : values) {
    bytes += int16(value);
  }
  return bytes;
}

template <typename ReadItem>
std::string list_of(pgwire::MessageReader& body, ReadItem read_item) {
  std::vector<std::string> items(body.int16());
  std::ranges::generate(items, read_item);
  body.expect_end();
  return fmt::to_string(fmt::join(items, ","));
}

}  // namespace

std::string int16(int value) { return int32(value).substr(2); }

std::string int32(std::int64_t value) {
  std::string bytes;
  ByteWriter(bytes).fixed(htonl(value));
  return bytes;
}

std::string terminated(std::string_view text) { return std::string(text) + '\0'; }

std::string message(char type, std::string_view body) {
  return type + int32(body.size() + 4) + std::string(body);
}

std::string startup(std::int32_t version, const std::vector<std::string>& names_and_values) {
  std::string body = int32(version);
  for (const std::string& text : names_and_values) {
    body += terminated(text);
  }
  return message('\0', terminated(body)).substr(1);
}

std::string query(std::string_view text) { return message('Q', terminated(text)); }

std::string parse(std::string_view name, std::string_view text, const std::vector<int>& types) {
  std::string body = terminated(name) + terminated(text) + int16(types.size());
  for (const int type : types) {
    body += int32(type);
  }
  return message('P', body);
}

std::string bind(std::string_view portal, std::string_view statement,
                 const std::vector<std::optional<std::string>>& parameters,
                 const std::vector<int>& formats, const std::vector<int>& result_formats) {
  std::string body =
      terminated(portal) + terminated(statement) + int16_list(formats) + int16(parameters.size());
  for (const auto& parameter : parameters) {
    body += parameter ? int32(parameter->size()) + *parameter : int32(-1);
  }
  return message('B', body + int16_list(result_formats));
}

std::string describe(char kind, std::string_view name) {
  return message('D', kind + terminated(name));
}

std::string execute(std::string_view portal, int max_rows) {
  return message('E', terminated(portal) + int32(max_rows));
}

std::string close(char kind, std::string_view name) {
  return message('C', kind + terminated(name));
}

std::string sync() { return message('S'); }

std::string pipelined(std::string_view text) { return parse("", text) + bind("", "") + execute(); }

Libpq connect_libpq(const std::string& conninfo) {
  return {PQconnectdb(conninfo.c_str()), &PQfinish};
}

RawClient::RawClient(const std::string& conninfo) : libpq_(connect_libpq(conninfo)) {
  if (PQstatus(libpq()) != CONNECTION_OK) {
    throw std::runtime_error(PQerrorMessage(libpq()));
  }
  fd_ = runtime::Descriptor(dup(PQsocket(libpq())));
  make_blocking_with_limit(fd_.get());
}

RawClient::RawClient(std::uint16_t port) : fd_(socket(AF_INET, SOCK_STREAM, 0)) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (connect(fd_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw std::runtime_error("cannot connect");
  }
  make_blocking_with_limit(fd_.get());
}

// If the server has hung up, the next receive() says so.
void RawClient::send(std::string_view bytes) {
  ::send(fd_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

void RawClient::finish_sending() { shutdown(fd_.get(), SHUT_WR); }

std::optional<std::string> RawClient::receive_bytes(std::size_t count) {
  std::string bytes(count, '\0');
  for (std::size_t filled = 0; filled < count;) {
    const ssize_t received = recv(fd_.get(), &bytes[filled], count - filled, 0);
    if (received < 0 && errno == EAGAIN) {
      throw std::runtime_error("the server never answered");
    }
    if (received <= 0) {
      return std::nullopt;
    }
    filled += received;
  }
  return bytes;
}

std::string RawClient::receive(char last) {
  std::vector<std::string> seen;
  for (char type = '\0'; seen.empty() || type != last;) {
    const std::optional<std::string> header = receive_bytes(5);
    const std::optional<std::string> body =
        header ? receive_bytes(pgwire::MessageReader(header->substr(1)).int32() - 4) : std::nullopt;
    if (!body) {
      seen.emplace_back("(closed)");
      break;
    }
    type = header->front();
    const std::string summary = summarize(type, *body);
    seen.push_back(summary.empty() ? std::string(1, type) : fmt::format("{}({})", type, summary));
  }
  return fmt::to_string(fmt::join(seen, " "));
}

std::string RawClient::exchange(std::string_view bytes, char last) {
  send(bytes);
  return receive(last);
}

std::string RawClient::summarize(char type, std::string_view bytes) {
  pgwire::MessageReader body(bytes);
  switch (type) {
    case 'C':
      return std::string(body.string());
    case 'D':
      return list_of(body, [&] {
        const std::int32_t size = body.int32();
        return size < 0 ? "NULL" : absl::CHexEscape(std::string(body.bytes(size)));
      });
    case 'E':
    case 'N':
      last_error_ = bytes;
      return error_field('C');
    case 'R':
    case 'v':
      return std::to_string(body.int32());
    case 'S':
      return fmt::format("{}={}", bytes.data(), bytes.data() + bytes.find('\0') + 1);
    case 'T':
      return list_of(body, [&] {
        const std::string name(body.string());
        return body.bytes(18).back() == 0 ? name : name + ":binary";
      });
    case 't':
      return list_of(body, [&] { return std::to_string(body.int32()); });
    case 'Z':
    case 'd':
      return absl::CHexEscape(std::string(bytes));
    default:
      return {};
  }
}

std::string RawClient::error_field(char code) const {
  pgwire::MessageReader fields(last_error_);
  for (char next = fields.byte(); next != '\0'; next = fields.byte()) {
    if (const std::string_view text = fields.string(); next == code) {
      return std::string(text);
    }
  }
  return {};
}

void cancel(const RawClient& client) {
  const std::unique_ptr<PGcancel, void (*)(PGcancel*)> request(PQgetCancel(client.libpq()),
                                                               &PQfreeCancel);
  std::array<char, 256> error{};
  if (PQcancel(request.get(), error.data(), error.size()) != 1) {
    throw std::runtime_error(error.data());
  }
}

void await_activity(RawClient& observer, const RawClient& other, std::string_view condition) {
  const std::string probe = query(fmt::format("SELECT FROM pg_stat_activity WHERE pid = {} AND {}",
                                              PQbackendPID(other.libpq()), condition));
  while (observer.exchange(probe) != "T D C(SELECT 1) Z(I)") {
    std::this_thread::yield();
  }
}

}  // namespace baton::test
