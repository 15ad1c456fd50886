// Reads and rewrites the files that ../cases/README.md describes.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace baton::test {

using Lines = std::vector<std::string>;

struct Step {
  int line = 0;
  Lines source;  // Every line since the last step's expectation, comments included.

  std::string session;
  std::string sql;  // Empty to collect the result of a statement that blocked.
  std::string copy_data;
  bool sorted = false;
  bool columns = false;
  bool notices = false;
  bool extended = false;
  bool differs = false;
  std::string variable;

  Lines expected;
};

struct CaseFile {
  // Throws std::runtime_error if the file is malformed.
  static CaseFile read(const std::filesystem::path& path);
  void write(const std::filesystem::path& path) const;

  std::vector<Step> steps;
  Lines trailer;
};

}  // namespace baton::test
