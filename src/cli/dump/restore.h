// `baton restore`: checks a dump, then loads it with many sessions at once.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "cli/dump/dump_folder.h"
#include "cli/dump/selection.h"

namespace baton::cli {

struct RestoreOptions {
  std::string conninfo;
  DumpFolder folder;
  std::size_t jobs = 4;
  Selection selection;
  std::vector<std::string> views;  // As give_view_its_columns() takes them.
  bool check_only = false;
  bool share_only = false;  // Checks only the parts that were written to this folder.
};

// Throws unless everything was restored. A bad dump, or a definition that the database refuses,
// leaves it untouched. After any later failure, the same call carries on from where it stopped.
void restore(const RestoreOptions& options);

}  // namespace baton::cli
