#pragma once

#include <fmt/core.h>

#include <exception>
#include <string>
#include <string_view>
#include <utility>

#include "base/sql_state.h"

namespace baton {

// A problem that the client is told about. It ends the statement and leaves the node as it was.
//
//   throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name)
//       .with_hint("Create it first.");
class SqlError : public std::exception {
 public:
  template <typename... Args>
  SqlError(SqlState code, fmt::format_string<Args...> format, Args&&... args)
      : state(code), message(fmt::format(format, std::forward<Args>(args)...)) {}

  SqlError with_detail(std::string text) && {
    detail = std::move(text);
    return std::move(*this);
  }
  SqlError with_hint(std::string text) && {
    hint = std::move(text);
    return std::move(*this);
  }
  SqlError at(int query_offset) && {
    offset = query_offset;
    return std::move(*this);
  }
  // The session cannot go on: the client is told, then disconnected.
  SqlError fatal() && {
    ends_session = true;
    return std::move(*this);
  }

  const char* what() const noexcept override { return message.c_str(); }
  // A real cancel or statement timeout, and no function's error with that code.
  bool is_cancel() const { return state == sqlstate::kQueryCanceled && !is_raised; }

  SqlState state;
  std::string message;
  std::string detail;
  std::string hint;
  std::string context;  // Such as the line of COPY data.
  std::string schema;
  std::string table;
  std::string column;
  std::string datatype;
  std::string constraint;
  std::string routine;
  int offset = -1;  // Zero-based byte offset in the query text, or -1.
  bool ends_session = false;
  bool is_raised = false;  // By a user's function, which chose its SQLSTATE and its text.
};

inline SqlError unsupported(std::string_view feature) {
  return {sqlstate::kFeatureNotSupported, "{} is not supported", feature};
}

}  // namespace baton
