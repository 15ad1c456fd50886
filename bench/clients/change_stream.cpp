#include "change_stream.h"

#include <endian.h>
#include <fmt/core.h>
#include <libpq-fe.h>
#include <poll.h>

#include <stdexcept>

#include "cli/client/connection.h"

namespace baton::bench {
namespace {

constexpr std::chrono::sys_days kProtocolEpoch = std::chrono::year(2000) / 1 / 1;
constexpr std::size_t kHeaderBytes = 25;  // Before each of pgoutput's messages.

std::uint64_t parse_position(const std::string& text) {
  constexpr int kHexadecimal = 16;
  return std::stoull(text, nullptr, kHexadecimal) << 32 |
         std::stoull(text.substr(text.find('/') + 1), nullptr, kHexadecimal);
}

}  // namespace

template <typename T>
T Message::number() {
  std::uint64_t value = 0;
  for (const unsigned char byte : in_.bytes(sizeof(T))) {
    value = value << 8 | byte;
  }
  return static_cast<T>(value);
}

std::string Message::name() {
  std::string text;
  while (const char letter = in_.fixed<char>()) {
    text += letter;
  }
  return text;
}

Message::Commit Message::commit() {
  in_.bytes(1 + sizeof(std::uint64_t));  // Flags, and where the commit's record starts.
  const auto end = number<std::uint64_t>();
  return {end, kProtocolEpoch + std::chrono::microseconds(number<std::int64_t>())};
}

Message::Relation Message::relation() {
  Relation relation{.oid = number<std::uint32_t>()};
  name();  // Its schema.
  relation.name = name();
  in_.bytes(1);  // Its replica identity.
  relation.columns.resize(number<std::uint16_t>());
  for (auto& [column, type] : relation.columns) {
    in_.bytes(1);  // Whether it is part of that identity.
    column = name();
    type = number<std::uint32_t>();
    number<std::int32_t>();  // The type's modifier.
  }
  return relation;
}

void Message::change(Change& into) {
  into.relation = number<std::uint32_t>();
  into.before.clear();
  into.after.clear();
  while (!in_.done()) {
    Row& row = in_.fixed<char>() == 'N' ? into.after : into.before;
    row.resize(number<std::uint16_t>());
    for (auto& value : row) {
      if (const char form = in_.fixed<char>(); form == 't') {
        value = in_.bytes(number<std::uint32_t>());
      } else if (form != 'n') {
        throw std::runtime_error(fmt::format("a value of form {} is neither text nor null", form));
      }
    }
  }
}

std::vector<std::uint32_t> Message::truncated() {
  std::vector<std::uint32_t> relations(number<std::uint32_t>());
  in_.bytes(1);  // Its options.
  for (std::uint32_t& oid : relations) {
    oid = number<std::uint32_t>();
  }
  return relations;
}

ChangeStream::ChangeStream(const std::string& conninfo)
    : connection_(PQconnectdb((conninfo + " replication=database").c_str()), PQfinish),
      message_(nullptr, PQfreemem) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    fail();
  }
}

void ChangeStream::fail(const pg_result* result) const {
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  throw cli::ClientError(state != nullptr ? state : "08006", PQerrorMessage(connection_.get()));
}

ChangeStream::Result ChangeStream::execute(const std::string& command, int wanted_status) {
  Result result(PQexec(connection_.get(), command.c_str()), PQclear);
  if (PQresultStatus(result.get()) != wanted_status) {
    fail(result.get());
  }
  return result;
}

ChangeStream::Slot ChangeStream::create_slot(const std::string& slot) {
  const Result made = execute(
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput", cli::quote_identifier(slot)),
      PGRES_TUPLES_OK);
  return {parse_position(PQgetvalue(made.get(), 0, 1)), PQgetvalue(made.get(), 0, 2)};
}

void ChangeStream::start(const std::string& slot, const std::string& publication) {
  execute(
      fmt::format("START_REPLICATION SLOT {} LOGICAL 0/0 (proto_version '1', publication_names {})",
                  cli::quote_identifier(slot), cli::quote_literal(publication)),
      PGRES_COPY_BOTH);
}

std::optional<Message> ChangeStream::next(std::chrono::milliseconds patience) {
  char* bytes = nullptr;
  int length = 0;
  while ((length = PQgetCopyData(connection_.get(), &bytes, 1)) == 0) {
    pollfd input{.fd = PQsocket(connection_.get()), .events = POLLIN};
    if (poll(&input, 1, static_cast<int>(patience.count())) == 0) {
      return std::nullopt;
    }
    if (PQconsumeInput(connection_.get()) == 0) {
      fail();
    }
  }
  message_.reset(bytes);
  if (length < 0) {
    fail(Result(PQgetResult(connection_.get()), PQclear).get());
  }
  const std::string_view received(bytes, length);
  return received.front() == 'w' ? std::optional<Message>(received.substr(kHeaderBytes))
                                 : std::nullopt;
}

void ChangeStream::confirm(std::uint64_t position) {
  std::string status = "r";
  const std::uint64_t swapped = htobe64(position);
  ByteWriter(status).fixed(swapped).fixed(swapped).fixed(swapped).fixed(0LL).fixed(false);
  if (PQputCopyData(connection_.get(), status.data(), static_cast<int>(status.size())) != 1 ||
      PQflush(connection_.get()) != 0) {
    fail();
  }
}

}  // namespace baton::bench
