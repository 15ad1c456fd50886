// Work that one role began runs as that role, whoever the session is when its time comes.
#pragma once

#include "sql/session/environment.h"

namespace baton::sql {

// `settings` are those that the role had. Another role's search path must not bind its names.
inline void run_for(Environment& env, catalog::Oid role, const Settings& settings,
                    absl::FunctionRef<void()> work) {
  if (role == env.current_role()) {
    return work();
  }
  env.run_as(role, env.settings.current()->with("search_path", *settings.find("search_path")),
             work);
}

}  // namespace baton::sql
