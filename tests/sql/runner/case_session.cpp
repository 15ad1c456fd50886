#include "sql/runner/case_session.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <poll.h>

#include <stdexcept>
#include <utility>

#include "base/clock.h"
#include "types/type.h"

namespace baton::test {
namespace {

// Turns a statement that hangs into a failure.
constexpr Duration kPatience = std::chrono::seconds(60);

std::string one_line(const std::string& text) { return absl::StrReplaceAll(text, {{"\n", "\\n"}}); }

std::string describe_problem(const PGresult* result) {
  const char* state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  if (state == nullptr) {
    return "connection lost";
  }
  return fmt::format("{} {}: {}", PQresultErrorField(result, PG_DIAG_SEVERITY_NONLOCALIZED), state,
                     one_line(PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY)));
}

std::string describe_column(const PGresult* result, int column) {
  const auto type = static_cast<types::TypeId>(PQftype(result, column));
  return fmt::format("{} {}", PQfname(result, column),
                     types::find_type(type) != nullptr
                         ? types::format_type({type, PQfmod(result, column)})
                         : std::to_string(PQftype(result, column)));
}

}  // namespace

CaseSession::CaseSession(const std::string& conninfo)
    : connection_(PQconnectdb(conninfo.c_str()), &PQfinish) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) {
    throw std::runtime_error(PQerrorMessage(connection_.get()));
  }
  const auto keep_notice = [](void* outcome, const PGresult* notice) {
    static_cast<Outcome*>(outcome)->notices.push_back(describe_problem(notice));
  };
  PQsetNoticeReceiver(connection_.get(), keep_notice, &outcome_);
}

void CaseSession::send(const std::string& sql, bool extended, std::string copy_data) {
  if (std::exchange(busy_, true)) {
    throw std::runtime_error("the session's last statement is still blocked");
  }
  copy_data_ = std::move(copy_data);
  PGconn* connection = connection_.get();
  const int sent = extended ? PQsendQueryParams(connection, sql.c_str(), 0, nullptr, nullptr,
                                                nullptr, nullptr, 0)
                            : PQsendQuery(connection, sql.c_str());
  if (sent == 0) {
    outcome_.error = "connection lost";
  }
}

std::optional<Outcome> CaseSession::receive(const std::function<bool()>& give_up) {
  if (!busy_) {
    throw std::runtime_error("the session has no blocked statement");
  }
  while (await_result(give_up)) {
    const std::unique_ptr<PGresult, void (*)(PGresult*)> result(PQgetResult(connection_.get()),
                                                                &PQclear);
    if (!result) {
      busy_ = false;
      return std::exchange(outcome_, {});
    }
    take(result.get());
  }
  return std::nullopt;
}

Outcome CaseSession::run(const std::string& sql) {
  send(sql);
  Outcome outcome = *receive([] { return false; });
  if (!outcome.error.empty()) {
    throw std::runtime_error(fmt::format("{}: {}", sql, outcome.error));
  }
  return outcome;
}

bool CaseSession::await_result(const std::function<bool()>& give_up) {
  const Deadline deadline = after(kPatience);
  while (PQconsumeInput(connection_.get()) != 0 && PQisBusy(connection_.get()) != 0) {
    pollfd request{.fd = PQsocket(connection_.get()), .events = POLLIN};
    if (poll(&request, 1, 1) == 0 && give_up()) {
      return false;
    }
    if (Clock::now() > deadline) {
      throw std::runtime_error("the statement never finished");
    }
  }
  return true;
}

void CaseSession::take(const PGresult* result) {
  switch (PQresultStatus(result)) {
    case PGRES_TUPLES_OK:
      take_rows(result);
      [[fallthrough]];
    case PGRES_COMMAND_OK:
    case PGRES_EMPTY_QUERY:
      outcome_.tag = PQcmdStatus(const_cast<PGresult*>(result));
      break;
    case PGRES_COPY_IN:
      PQputCopyData(connection_.get(), copy_data_.data(), copy_data_.size());
      PQputCopyEnd(connection_.get(), nullptr);
      break;
    case PGRES_COPY_OUT:
      take_copied_rows();
      break;
    default:
      if (outcome_.error.empty()) {
        outcome_.error = describe_problem(result);
      }
  }
}

void CaseSession::take_rows(const PGresult* result) {
  Lines fields(PQnfields(result));
  for (int column = 0; column < PQnfields(result); ++column) {
    fields[column] = describe_column(result, column);
  }
  outcome_.header = fmt::to_string(fmt::join(fields, "|"));
  Lines& rows = outcome_.rows ? *outcome_.rows : outcome_.rows.emplace();
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      fields[column] = PQgetisnull(result, row, column) != 0
                           ? "NULL"
                           : one_line(PQgetvalue(result, row, column));
    }
    if (rows.empty() && !fields.empty()) {
      outcome_.first_value = fields.front();
    }
    rows.push_back(fmt::to_string(fmt::join(fields, "|")));
  }
}

void CaseSession::take_copied_rows() {
  Lines& rows = outcome_.rows.emplace();
  char* data = nullptr;
  for (int size = 0; (size = PQgetCopyData(connection_.get(), &data, 0)) > 0; PQfreemem(data)) {
    rows.push_back(one_line(std::string(data, data[size - 1] == '\n' ? size - 1 : size)));
  }
}

}  // namespace baton::test
