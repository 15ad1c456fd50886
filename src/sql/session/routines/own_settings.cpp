#include "sql/session/routines/own_settings.h"

#include "sql/session/routines/compiled.h"

namespace baton::sql::routines {

OwnSettings::OwnSettings(SettingScopes& settings, const catalog::Routine& routine)
    : settings_(settings),
      routine_(routine),
      callers_(settings.mark()),
      own_(settings_for(routine, callers_.current)) {
  settings.restore({own_, callers_.after_commit});
}

OwnSettings::~OwnSettings() {
  if (!is_finished_) {
    settings_.restore(callers_);
  }
}

void OwnSettings::finish() {
  SettingScopes::State state = settings_.mark();
  if (state.current == own_) {
    state = callers_;
  } else {
    for (const std::string& setting : routine_.settings) {
      const std::string_view name = std::string_view(setting).substr(0, setting.find('='));
      const bool lasts = state.after_commit->was_set_since(*callers_.after_commit, name);
      const Settings& source = lasts ? *state.after_commit : *callers_.current;
      state.current = state.current->with(name, source.find(name).value_or(""));
    }
  }
  settings_.restore(std::move(state));
  is_finished_ = true;
}

}  // namespace baton::sql::routines
