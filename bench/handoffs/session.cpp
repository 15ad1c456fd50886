#include "session.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace baton::bench {

std::int64_t Result::number(int row, int column) const {
  std::int64_t value = 0;
  if (!absl::SimpleAtoi(PQgetvalue(result_.get(), row, column), &value)) {
    throw std::runtime_error(fmt::format("\"{}\" is not a number", text(row, column)));
  }
  return value;
}

Session::Session(Loop& loop, const std::string& conninfo)
    : connection_(PQconnectdb(conninfo.c_str()), PQfinish), node_(conninfo) {
  check(PQstatus(connection_.get()) == CONNECTION_OK);
  check(PQenterPipelineMode(connection_.get()));
  loop.watch(PQsocket(connection_.get()), on_input_);
}

void Session::check(int succeeded) const {
  if (succeeded == 0) {
    throw std::runtime_error(fmt::format("{}: {}", node_, PQerrorMessage(connection_.get())));
  }
}

void Session::add(const char* sql, std::initializer_list<std::int64_t> parameters) {
  const std::string name = fmt::to_string(fmt::ptr(sql));
  if (prepared_.insert(sql).second) {
    check(PQsendPrepare(connection_.get(), name.c_str(), sql, 0, nullptr));
  }
  std::vector<std::string> texts;
  std::vector<const char*> values;
  texts.reserve(parameters.size());
  values.reserve(parameters.size());
  for (const std::int64_t parameter : parameters) {
    values.push_back(texts.emplace_back(std::to_string(parameter)).c_str());
  }
  check(PQsendQueryPrepared(connection_.get(), name.c_str(), values.size(), values.data(), nullptr,
                            nullptr, 0));
}

void Session::add_once(const std::string& sql) {
  check(
      PQsendQueryParams(connection_.get(), sql.c_str(), 0, nullptr, nullptr, nullptr, nullptr, 0));
}

void Session::send() {
  reply_.sent_at = Clock::now();
  awaited_ = true;
  check(PQpipelineSync(connection_.get()));
}

Session::Awaiter Session::ask() {
  send();
  return reply();
}

Reply Session::Awaiter::await_resume() {
  session.answered_ = false;
  return std::exchange(session.reply_, {});
}

void Session::read_input() {
  check(PQconsumeInput(connection_.get()));
  while (awaited_ && PQisBusy(connection_.get()) == 0) {
    check(PQstatus(connection_.get()) == CONNECTION_OK);
    if (PGresult* result = PQgetResult(connection_.get())) {
      take(result);
    }
  }
  if (answered_ && waiter_) {
    std::exchange(waiter_, {}).resume();
  }
}

void Session::take(PGresult* raw) {
  Result result(raw);
  const ExecStatusType status = PQresultStatus(raw);
  if (status == PGRES_PIPELINE_SYNC) {
    reply_.answered_at = Clock::now();
    awaited_ = false;
    answered_ = true;
  } else if (status == PGRES_FATAL_ERROR) {
    const char* sqlstate = PQresultErrorField(raw, PG_DIAG_SQLSTATE);
    check(sqlstate != nullptr);
    reply_.sqlstate = sqlstate;
    reply_.error = fmt::format("{}: {} {}", node_, sqlstate, PQresultErrorMessage(raw));
  } else if (!result.tag().empty()) {  // Preparing and skipping give no tag.
    reply_.results.push_back(std::move(result));
  }
}

}  // namespace baton::bench
