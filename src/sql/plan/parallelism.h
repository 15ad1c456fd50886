#pragma once

namespace baton::sql::plan {

// What a session's settings say about running one query on several cores.
struct Parallelism {
  static constexpr unsigned kMostHelpers = 1024;
  static constexpr unsigned kMostReplicas = 64;

  unsigned helpers = kMostHelpers;  // The most cores to use besides the session's own.
  unsigned replicas = 8;            // The most other nodes to use.
  bool forced = false;              // For tests: split whatever can be split, however small.
};

}  // namespace baton::sql::plan
