// Makes a test of each file under ../cases.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <optional>

#include "sql/runner/case_file.h"
#include "sql/runner/case_session.h"
#include "support/test_database.h"

namespace baton::test {
namespace {

// An error's message is checked only if the case spells one out.
std::string shown_error(const Step& step, const std::string& error) {
  const bool has_message = !step.expected.empty() && step.expected.back().find(": ") == 11;
  return has_message ? error : error.substr(0, error.find(':'));
}

bool tag_says_something(const Step& step, const std::string& tag) {
  return tag.starts_with("UPDATE") || tag.starts_with("DELETE") ||
         (tag == "ROLLBACK" && step.sql.starts_with("COMMIT"));
}

Lines show(const Step& step, const Outcome& outcome, bool rewriting) {
  Lines lines = step.notices ? outcome.notices : Lines();
  if (!outcome.error.empty()) {
    lines.push_back(shown_error(step, outcome.error));
  } else if (!outcome.rows) {
    const bool asked =
        step.expected.size() > lines.size() && !step.expected.back().starts_with("ERROR");
    if (asked || (rewriting && tag_says_something(step, outcome.tag))) {
      lines.push_back(outcome.tag);
    }
  } else if (step.variable.empty()) {
    if (step.columns) {
      lines.push_back(outcome.header);
    }
    Lines rows = outcome.rows->empty() ? Lines{"(no rows)"} : *outcome.rows;
    if (step.sorted) {
      std::ranges::sort(rows);
    }
    lines.insert(lines.end(), rows.begin(), rows.end());
  }
  return lines;
}

class Case : public testing::Test {
 public:
  explicit Case(std::filesystem::path path) : path_(std::move(path)) {}

  void TestBody() override {
    CaseFile file = CaseFile::read(path_);
    for (Step& step : file.steps) {
      try {
        check(step, perform(step));
      } catch (const std::runtime_error& error) {
        GTEST_FAIL_AT(path_.c_str(), step.line) << error.what();
      }
    }
    if (rewriting_) {
      file.write(path_);
    }
  }

 private:
  CaseSession& session(const std::string& name) {
    return sessions_.try_emplace(name, database_.conninfo()).first->second;
  }

  bool is_blocked(const CaseSession& other) {
    const std::string query = fmt::format(
        "SELECT 1 FROM pg_stat_activity WHERE pid = {} AND wait_event_type = 'Lock'", other.pid());
    return !session("(observer)").run(query).rows->empty();
  }

  std::optional<Outcome> perform(const Step& step) {
    CaseSession& own = session(step.session);
    if (!step.sql.empty()) {
      own.send(absl::StrReplaceAll(step.sql, variables_), step.extended, step.copy_data);
    }
    std::optional<Outcome> outcome =
        own.receive([&] { return step.expected == Lines{"blocks"} && is_blocked(own); });
    if (outcome && !step.variable.empty()) {
      variables_["${" + step.variable + "}"] = outcome->first_value;
    }
    return outcome;
  }

  void check(Step& step, const std::optional<Outcome>& outcome) {
    if (step.differs && database_.is_postgres()) {
      return;
    }
    const Lines actual = outcome ? show(step, *outcome, rewriting_) : Lines{"blocks"};
    if (rewriting_) {
      step.expected = actual;
    } else if (actual != step.expected) {
      ADD_FAILURE_AT(path_.c_str(), step.line) << fmt::format(
          "{}\nexpected:\n  {}\nactual:\n  {}\n{}", step.sql, fmt::join(step.expected, "\n  "),
          fmt::join(actual, "\n  "), outcome ? outcome->error : "");
    }
  }

  std::filesystem::path path_;
  bool rewriting_ = std::getenv("BATON_REWRITE_CASES") != nullptr;
  TestDatabase database_;
  std::map<std::string, CaseSession> sessions_;
  std::map<std::string, std::string> variables_;
};

bool register_cases() {
  const std::filesystem::path root = std::filesystem::path(BATON_TESTS_DIR) / "sql/cases";
  std::vector<std::filesystem::path> paths(std::filesystem::recursive_directory_iterator(root), {});
  std::erase_if(paths, [](const auto& path) { return path.extension() != ".case"; });
  std::ranges::sort(paths);
  for (const std::filesystem::path& path : paths) {
    const std::string name = path.lexically_relative(root).replace_extension();
    testing::RegisterTest("Cases", name.c_str(), nullptr, nullptr, path.c_str(), 1,
                          [path] { return new Case(path); });
  }
  return true;
}

[[maybe_unused]] const bool registered = register_cases();

}  // namespace
}  // namespace baton::test
