// A database can hold rows that no longer fit its rules: a release has corrected a function, or a
// check depends on the time. So a restore loads the rows first, and where they then break a rule,
// keeps them all and leaves that rule not valid, with a warning, as an upgrade does.
#pragma once

#include <absl/functional/function_ref.h>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"
#include "cli/dump/progress.h"
#include "cli/dump/session.h"

namespace baton::cli {

// Moves the rules that could refuse a stored row out of their tables, to later steps.
void postpone_rules(Definitions& definitions);

// Each call runs in the caller's transaction. Thread-safe.
class MisfitKeeper {
 public:
  // Unless `is_allowed`, every failure stands.
  MisfitKeeper(Server target, bool is_allowed) : target_(target), is_allowed_(is_allowed) {}

  void load(Connection& connection, const Part& part, Progress& progress,
            absl::FunctionRef<void()> copy) const;
  // An index, an attachment or a constraint. Gives the warning, if the rows do not fit it.
  std::optional<std::string> add_rule(Connection& connection, const Step& step) const;

 private:
  const Server target_;
  const bool is_allowed_;
};

}  // namespace baton::cli
