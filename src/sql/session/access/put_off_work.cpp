#include "sql/session/access/put_off_work.h"

namespace baton::sql {
namespace {

SettingsPtr with_path_of(const Settings& settings, const Settings& other) {
  return settings.with("search_path", *other.find("search_path"));
}

}  // namespace

void run_for(Environment& env, catalog::Oid role, const Settings& settings,
             absl::FunctionRef<void()> work) {
  if (role == env.current_role()) {
    return work();
  }
  const SettingScopes::State before = env.settings.mark();
  const SettingsPtr own = with_path_of(*before.current, settings);
  SettingScopes::State after;
  env.run_as(role, own, [&] {
    work();
    after = env.settings.mark();
  });
  if (after.current != own) {
    env.settings.restore(
        {with_path_of(*after.current, *before.current),
         after.after_commit->find("search_path") == before.after_commit->find("search_path")
             ? after.after_commit
             : with_path_of(*after.after_commit, *before.after_commit)});
  }
}

}  // namespace baton::sql
