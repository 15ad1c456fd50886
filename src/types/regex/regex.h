// Regular expressions with PostgreSQL's choice among matches, run by RE2 or a Stepper. So there are
// no back references or lookaround, and asking for them is an error.
//
// A pattern as a whole prefers the longest match or the shortest, as its first quantifier does.
// Each part then takes the most or the least of that match which leaves the rest able to match.
#pragma once

#include <re2/re2.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "types/regex/syntax.h"

namespace baton::types::regex {

// Thread-safe.
class Regex {
 public:
  // Throws 2201B for a bad pattern, and 22023 for a bad flag.
  Regex(std::string_view pattern, std::string_view flags);
  ~Regex();

  // A text, and which of the two engines must search it.
  struct Subject {
    std::string_view text;
    bool by_steps;
  };
  Subject subject(std::string_view text) const;

  bool occurs_in(std::string_view text) const;
  std::size_t group_count() const;

  // Finds the first match from byte `from` on. groups[0] gets all of it, and any others get their
  // part, whose data() is null if they have none. The text has a data().
  bool find(const Subject& subject, std::size_t from, std::span<std::string_view> groups) const;

 private:
  class Program;
  class Splitter;

  std::unique_ptr<const Program> compile(const std::string& source) const;
  const Splitter& splitter() const;
  std::size_t shortest_end(const Subject& subject, std::size_t start, std::size_t longest) const;

  RE2::Options options_{RE2::Quiet};
  std::string modes_;
  std::string source_;
  bool names_classes_ = false;
  bool negates_within_lines_ = false;
  bool folds_odd_case_ = false;
  std::unique_ptr<const Program> whole_;
  std::unique_ptr<const Program> first_;  // For a lazy pattern: stops early, at some match.
  Choice syntax_;                         // Points into source_.
  mutable std::mutex mutex_;
  mutable std::unique_ptr<const Splitter> splitter_;  // Set once, under mutex_.
};

}  // namespace baton::types::regex
