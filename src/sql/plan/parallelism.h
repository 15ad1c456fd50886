#pragma once

namespace baton::sql::plan {

// What a session's settings say about running one query on several cores.
struct Parallelism {
  static constexpr unsigned kMostHelpers = 1024;

  unsigned helpers = kMostHelpers;  // The most cores to use besides the session's own.
  bool forced = false;              // For tests: split whatever can be split, however small.
};

}  // namespace baton::sql::plan
