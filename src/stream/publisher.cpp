#include "stream/publisher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <libpq-fe.h>

#include <algorithm>
#include <thread>

#include "runtime/foreign_socket.h"
#include "runtime/sync.h"
#include "runtime/thread.h"
#include "runtime/wait_event.h"
#include "stream/pginput.h"
#include "types/io.h"
#include "types/utf8.h"

namespace baton::stream {
namespace {

// Values must be printed so that they are read back the same, and nothing may cut a copy short.
constexpr const char* kPrepareSession = R"(
    SET search_path = ''; SET DateStyle = 'ISO'; SET IntervalStyle = 'postgres';
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET TimeZone = 'UTC';
    SET standard_conforming_strings = on; SET row_security = off; SET client_min_messages = warning;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name IN ('statement_timeout',
      'lock_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout',
      'idle_session_timeout');
    SELECT version())";

// Until the session is set up, the server's messages may be in any encoding.
std::string readable_message(const char* text) {
  std::string message = text != nullptr ? text : "";
  message.resize(types::utf8::valid_prefix(message));
  absl::StripAsciiWhitespace(&message);
  return message;
}

// A SqlState is always one of our constants. Those at the end stand for their classes.
SqlState nearest_state(std::string_view code) {
  for (const SqlState known :
       {sqlstate::kUndefinedObject, sqlstate::kDuplicateObject, sqlstate::kObjectInUse,
        sqlstate::kInsufficientPrivilege, sqlstate::kInvalidName}) {
    if (known.code == code) {
      return known;
    }
  }
  for (const SqlState kind : {sqlstate::kConnectionException, sqlstate::kTransactionRollback,
                              sqlstate::kInsufficientResources, sqlstate::kOperatorIntervention}) {
    if (code.starts_with(kind.code.substr(0, 2))) {
      return kind;
    }
  }
  return sqlstate::kObjectNotInPrerequisiteState;
}

// Only libpq's blocking call gives each host its time and then tries the next, and any call waits
// for the name server. So it gets a thread, which an interrupt leaves behind.
template <typename Outcome>
Outcome call_server(const Publisher::Route& route,
                    Outcome (*call)(const char* const* keywords, const char* const* values)) {
  struct Attempt {
    Outcome outcome{};
    runtime::Watermark finished;
  };
  const auto attempt = std::make_shared<Attempt>();
  std::thread([attempt, route, call] {
    runtime::describe_thread("connector");
    std::vector<const char*> keywords(route.size() + 1);
    std::vector<const char*> values(route.size() + 1);
    for (std::size_t i = 0; i < route.size(); ++i) {
      keywords[i] = route[i].first;
      values[i] = route[i].second.c_str();
    }
    attempt->outcome = call(keywords.data(), values.data());
    attempt->finished.advance(1);
  }).detach();
  static constexpr runtime::WaitEvent kWait{"Client", "LibPQWalReceiverConnect"};
  const runtime::Waiting waiting(kWait);
  attempt->finished.wait(1, kNever, runtime::Interruptible::kYes);
  return std::move(attempt->outcome);
}

std::shared_ptr<PGconn> connect_by(const Publisher::Route& route) {
  auto connection = call_server<std::shared_ptr<PGconn>>(route, [](auto keywords, auto values) {
    return std::shared_ptr<PGconn>(PQconnectdbParams(keywords, values, 1), PQfinish);
  });
  if (PQstatus(connection.get()) != CONNECTION_OK) {
    throw SqlError(sqlstate::kConnectionFailure, "could not connect to the publisher: {}",
                   readable_message(PQerrorMessage(connection.get())));
  }
  return connection;
}

// A refusal is an answer too.
bool server_answers(const Publisher::Route& route) {
  return call_server<bool>(route, [](auto keywords, auto values) {
    return PQpingParams(keywords, values, 1) != PQPING_NO_RESPONSE;
  });
}

// Where earlier versions fail, PostgreSQL 18 only warns, and leaves the publication's changes out.
void note_missing_publication(void* found, const PGresult* notice) {
  if (readable_message(PQresultErrorField(notice, PG_DIAG_SOURCE_FUNCTION)) == "LoadPublications") {
    *static_cast<std::string*>(found) =
        readable_message(PQresultErrorField(notice, PG_DIAG_MESSAGE_PRIMARY));
  }
}

using ConnectionOptions = std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)>;

std::string option_named(const ConnectionOptions& options, std::string_view keyword) {
  for (const auto* each = options.get(); each != nullptr && each->keyword != nullptr; ++each) {
    if (each->keyword == keyword && each->val != nullptr) {
      return each->val;
    }
  }
  return "";
}

}  // namespace

void Publisher::check_syntax(const std::string& connection) {
  PQconninfoOption* options = PQconninfoParse(connection.c_str(), nullptr);
  if (options == nullptr) {
    throw SqlError(sqlstate::kSyntaxError, "invalid connection string syntax")
        .with_hint(
            "Give keywords as in 'host=db user=feed dbname=ledger', or a postgresql:// URI.");
  }
  PQconninfoFree(options);
}

Publisher::Route Publisher::route_to(const std::string& connection,
                                     const std::string& application) {
  return {{"connect_timeout", "5"},      {"keepalives_idle", "30"},
          {"keepalives_interval", "10"}, {"keepalives_count", "3"},
          {"dbname", connection},        {"fallback_application_name", application},
          {"client_encoding", "UTF8"},   {"replication", "database"}};
}

Publisher::Route Publisher::route_to(const std::string& connection, const std::string& application,
                                     std::size_t hosts_passed_over) {
  Route route = route_to(connection, application);
  const ConnectionOptions options(PQconninfoParse(connection.c_str(), nullptr), PQconninfoFree);
  for (const char* keyword : {"host", "hostaddr", "port"}) {
    std::vector<std::string> items = absl::StrSplit(option_named(options, keyword), ',');
    if (items.size() > 1) {
      std::ranges::rotate(items, items.begin() + hosts_passed_over % items.size());
      route.emplace_back(keyword, absl::StrJoin(items, ","));
    }
  }
  return route;
}

Publisher::Route Publisher::route_to_same_server() const {
  Route route = route_;
  route.insert(route.end(), {{"host", PQhost(connection_.get())},
                             {"hostaddr", PQhostaddr(connection_.get())},
                             {"port", PQport(connection_.get())}});
  return route;
}

// PostgreSQL allows few replication connections. Baton gives a generated key only to those.
Publisher::Route Publisher::route_for_copies() const {
  Route route = route_to_same_server();
  route.emplace_back("replication", is_baton_ ? "database" : "false");
  return route;
}

Publisher::Publisher(Route route)
    : route_(std::move(route)), connection_(connect_by(route_)), received_(nullptr, PQfreemem) {
  PQsetnonblocking(connection_.get(), 1);
  PQsetNoticeReceiver(connection_.get(), note_missing_publication, missing_publication_.get());
  if (major_version() < 15) {
    throw unsupported("a publisher older than PostgreSQL 15");
  }
  is_baton_ = query_row(kPrepareSession, 1)[0].find("Baton") != std::string::npos;
}

bool Publisher::is_baton_since(int minor) const {
  const char* version = PQparameterStatus(connection_.get(), "server_version");
  const std::string_view text = version != nullptr ? version : "";
  for (int earlier = 0; earlier < minor; ++earlier) {
    if (text.find(fmt::format("Baton 0.{}.", earlier)) != std::string_view::npos) {
      return false;
    }
  }
  return is_baton_;
}

int Publisher::major_version() const { return PQserverVersion(connection_.get()) / 10'000; }

int Publisher::socket() const { return PQsocket(connection_.get()); }

void Publisher::throw_lost() const {
  throw SqlError(sqlstate::kConnectionFailure, "lost the connection to the publisher: {}",
                 readable_message(PQerrorMessage(connection_.get())));
}

// A query may rightly be silent for hours, and the kernel of a frozen server answers TCP's
// keepalives. So the server itself is called, after the same pause and with the same patience.
bool Publisher::await_socket(bool or_room, Deadline deadline) const {
  const auto is_ready_by = [&](Deadline end) {
    return runtime::await_foreign_socket(socket(), or_room, end);
  };
  constexpr Duration kMoment = std::chrono::milliseconds(100);
  if (deadline != kNever) {
    return is_ready_by(deadline);
  }
  if (is_ready_by(after(kMoment))) {
    return true;
  }
  const ConnectionOptions options(PQconninfo(connection_.get()), PQconninfoFree);
  const auto number = [&](std::string_view keyword) -> std::int64_t {
    int value = 0;
    return absl::SimpleAtoi(option_named(options, keyword), &value) && value > 0 ? value : 30;
  };
  Route route = route_to_same_server();
  route.emplace_back("connect_timeout",
                     std::to_string(number("keepalives_interval") * number("keepalives_count")));
  while (!is_ready_by(after(std::chrono::seconds(number("keepalives_idle"))))) {
    if (!server_answers(route) && !is_ready_by(after(kMoment))) {
      throw SqlError(sqlstate::kConnectionFailure, "the publisher has stopped answering");
    }
  }
  return true;
}

bool Publisher::take_input(Deadline deadline) {
  static constexpr runtime::WaitEvent kWait{"Client", "LibPQWalReceiverReceive"};
  const runtime::Waiting waiting(kWait);
  const int unsent = PQflush(connection_.get());
  if (unsent < 0 || socket() < 0) {
    throw_lost();
  }
  const bool is_in_time = Clock::now() < deadline && await_socket(unsent != 0, deadline);
  if (input_.watch([&] { return PQconsumeInput(connection_.get()); }) == 0) {
    throw_lost();
  }
  return is_in_time;
}

Publisher::Result Publisher::next_result() {
  while (input_.watch([&] { return PQisBusy(connection_.get()); }) != 0) {
    take_input(kNever);
  }
  Result result(PQgetResult(connection_.get()), PQclear);
  if (result && PQresultStatus(result.get()) == PGRES_FATAL_ERROR) {
    has_failed_ = true;
    const auto field = [&](int code) {
      return readable_message(PQresultErrorField(result.get(), code));
    };
    if (field(PG_DIAG_SQLSTATE).empty()) {
      throw_lost();
    }
    throw SqlError(nearest_state(field(PG_DIAG_SQLSTATE)), "the publisher says: {}",
                   field(PG_DIAG_MESSAGE_PRIMARY))
        .with_detail(field(PG_DIAG_MESSAGE_DETAIL))
        .with_hint(field(PG_DIAG_MESSAGE_HINT));
  }
  return result;
}

std::vector<Publisher::Row> Publisher::query(const std::string& sql, std::size_t columns) {
  if (std::exchange(has_failed_, false)) {
    next_result();  // The end of that query.
  }
  missing_publication_->clear();
  if (PQsendQuery(connection_.get(), sql.c_str()) == 0) {
    throw_lost();
  }
  std::vector<Row> rows;
  while (const Result result = next_result()) {
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH) {
      break;
    }
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK) {
      throw input::violation("an unexpected answer");
    }
    rows.assign(PQntuples(result.get()), {});
    for (int row = 0; row < PQntuples(result.get()); ++row) {
      for (int column = 0; column < PQnfields(result.get()); ++column) {
        rows[row].emplace_back(PQgetvalue(result.get(), row, column));
      }
    }
  }
  if (!rows.empty() && rows.front().size() < columns) {
    throw input::violation("too few columns");
  }
  return rows;
}

Publisher::Row Publisher::query_row(const std::string& sql, std::size_t columns) {
  std::vector<Row> rows = query(sql, columns);
  if (rows.size() != 1) {
    throw input::violation(fmt::format("{} rows in place of one", rows.size()));
  }
  return std::move(rows.front());
}

std::optional<std::string_view> Publisher::receive(Deadline deadline) {
  for (bool may_wait = true;; may_wait = take_input(deadline)) {
    received_.reset();
    received_bytes_.reset();
    const int size = input_.watch([&] {
      char* bytes = nullptr;
      const int result = PQgetCopyData(connection_.get(), &bytes, 1);
      received_.reset(bytes);
      return result;
    });
    if (!missing_publication_->empty()) [[unlikely]] {
      throw SqlError(sqlstate::kUndefinedObject, "the publisher says: {}", *missing_publication_)
          .with_detail("The publication did not exist when a waiting change was made.");
    }
    if (size > 0) {
      if (std::cmp_greater_equal(size, runtime::heap::kLargeBytes)) [[unlikely]] {
        received_bytes_.emplace(size);
      }
      return std::string_view(received_.get(), size);
    }
    if (size == -1) {
      while (next_result()) {
      }
      return "";
    }
    if (size < 0) {
      throw_lost();
    }
    if (!may_wait) {
      return std::nullopt;
    }
  }
}

std::optional<std::string_view> Publisher::receive_frame(Deadline deadline) {
  const std::optional<std::string_view> frame = receive(deadline);
  if (frame && frame->empty()) {
    throw SqlError(sqlstate::kConnectionFailure, "the publisher has ended the stream");
  }
  return frame;
}

void Publisher::send(std::string_view message) {
  if (PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) < 0 ||
      PQflush(connection_.get()) < 0) {
    throw_lost();
  }
}

Lsn parse_position(const std::string& text) {
  types::Context context;
  return static_cast<Lsn>(types::from_text(text, types::TypeId::kLsn, context).as_int());
}

std::uint64_t parse_count(const std::string& text) {
  std::uint64_t count = 0;
  if (!absl::SimpleAtoi(text, &count)) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "the publisher has sent a bad number");
  }
  return count;
}

}  // namespace baton::stream
