// The settings under which a role's functions run when another role keeps up its table.
//
// Invariant: whatever is stored for the one who restores, checks or rebuilds has no effect on what
// such a function gives. Only what that session has chosen for itself overrules the owner's.
#pragma once

#include <absl/functional/function_ref.h>

#include "catalog/rights.h"
#include "sql/session/settings/settings.h"

namespace baton::sql {

struct OwnersSettings {
  // `current`, with the owner's value of each setting that can change a result, unless `is_chosen`.
  SettingsPtr laid_over(SettingsPtr current) const;
  // The owner's path and the caller's. The owner's comes first, unless the other `is_chosen`.
  std::string path_with(std::string_view callers) const;

  const SettingsPtr& of_node;
  const catalog::Rights& rights;
  const catalog::Role& owner;
  const catalog::Role& caller;
  absl::FunctionRef<bool(std::string_view)> is_chosen;
};

// Whether an immutable function may still depend on it. The search path is not counted.
bool can_change_a_result(std::string_view setting);

}  // namespace baton::sql
