// One of a case's connections, through libpq. Anything unforeseen throws std::runtime_error.
#pragma once

#include <libpq-fe.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "sql/runner/case_file.h"

namespace baton::test {

// What a statement gave. Of several statements in one text, the last one's tag is kept.
struct Outcome {
  Lines notices;
  std::string header;
  std::optional<Lines> rows;
  std::string first_value;
  std::string tag;
  std::string error;  // "ERROR 22012: division by zero"
};

class CaseSession {
 public:
  explicit CaseSession(const std::string& conninfo);
  CaseSession(const CaseSession&) = delete;
  CaseSession& operator=(const CaseSession&) = delete;

  int pid() const { return PQbackendPID(connection_.get()); }

  void send(const std::string& sql, bool extended = false, std::string copy_data = {});
  // Returns nothing if `give_up` says so first.
  std::optional<Outcome> receive(const std::function<bool()>& give_up);
  Outcome run(const std::string& sql);

 private:
  bool await_result(const std::function<bool()>& give_up);
  void take(const PGresult* result);
  void take_rows(const PGresult* result);
  void take_copied_rows();

  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
  std::string copy_data_;
  Outcome outcome_;
  bool busy_ = false;
};

}  // namespace baton::test
