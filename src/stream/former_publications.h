// The publications that a subscriber has given up while changes made under them may still wait.
// They go on answering for the tables that it follows through others, which may have gained them
// only later.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace baton::stream {

struct FormerPublications {
  std::vector<std::string> names;
  Lsn until{};  // From after the last was given up. Zero until a primary has told it.
};

}  // namespace baton::stream
