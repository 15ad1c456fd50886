#include "sql/runner/case_file.h"

#include <fmt/core.h>

#include <fstream>
#include <regex>
#include <stdexcept>
#include <utility>

namespace baton::test {
namespace {

// The text after a marker and the space that follows it.
std::string payload(const std::string& line) { return line.size() > 2 ? line.substr(2) : ""; }

void set_flag(Step& step, const std::string& flag) {
  if (flag.starts_with("as ")) {
    step.variable = flag.substr(3);
    return;
  }
  for (const auto& [name, field] : {std::pair{"sorted", &Step::sorted},
                                    {"columns", &Step::columns},
                                    {"notices", &Step::notices},
                                    {"extended", &Step::extended},
                                    {"differs", &Step::differs}}) {
    if (flag == name) {
      step.*field = true;
      return;
    }
  }
  throw std::runtime_error(fmt::format("line {}: unknown flag [{}]", step.line, flag));
}

Step begin_step(std::string text, int line) {
  static const std::regex session_prefix(R"(^(\w+): )");
  static const std::regex flag_prefix(R"(^\[([\w ]+)\] )");
  constexpr auto kAtStart = std::regex_constants::match_continuous;
  Step step{.line = line};
  std::smatch match;
  if (std::regex_search(text, match, session_prefix, kAtStart)) {
    step.session = match[1];
    text.erase(0, match.length());
  }
  while (std::regex_search(text, match, flag_prefix, kAtStart)) {
    set_flag(step, match[1]);
    text.erase(0, match.length());
  }
  step.sql = text == "..." ? "" : text;
  return step;
}

}  // namespace

CaseFile CaseFile::read(const std::filesystem::path& path) {
  CaseFile file;
  std::ifstream in(path);
  bool in_statement = false;
  int number = 0;
  for (std::string line; std::getline(in, line);) {
    ++number;
    const bool follows_step = !file.steps.empty() && file.trailer.empty();
    if (in_statement) {
      file.steps.back().sql += '\n' + line;
    } else if (line.empty() || line.starts_with('#')) {
      file.trailer.push_back(line);
      continue;
    } else if (line.starts_with('>') && follows_step) {
      file.steps.back().expected.push_back(payload(line));
      continue;
    } else if (line.starts_with('<') && follows_step) {
      file.steps.back().copy_data += payload(line) + '\n';
    } else {
      file.steps.push_back(begin_step(line, number));
      file.steps.back().source = std::exchange(file.trailer, {});
    }
    Step& step = file.steps.back();
    step.source.push_back(line);
    in_statement = !step.sql.empty() && !step.sql.ends_with(';');
  }
  if (in_statement || file.steps.empty()) {
    throw std::runtime_error("the file must end with a whole statement");
  }
  return file;
}

void CaseFile::write(const std::filesystem::path& path) const {
  std::ofstream out(path);
  for (const Step& step : steps) {
    for (const std::string& line : step.source) {
      out << line << '\n';
    }
    for (const std::string& line : step.expected) {
      out << (line.empty() ? ">" : "> ") << line << '\n';
    }
  }
  for (const std::string& line : trailer) {
    out << line << '\n';
  }
}

}  // namespace baton::test
