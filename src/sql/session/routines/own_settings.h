// Puts a routine's SET clauses into effect. They end with this object, however the call ends: not
// every error is followed by a rollback.
#pragma once

#include "catalog/routine.h"
#include "sql/session/settings/setting_scopes.h"

namespace baton::sql::routines {

class OwnSettings {
 public:
  OwnSettings(SettingScopes& settings, const catalog::Routine& routine);
  OwnSettings(const OwnSettings&) = delete;
  OwnSettings& operator=(const OwnSettings&) = delete;
  ~OwnSettings();

  // For a call that succeeded. What the body has set stays, unless it is a SET LOCAL of one of the
  // routine's own.
  void finish();

 private:
  SettingScopes& settings_;
  const catalog::Routine& routine_;
  const SettingScopes::State callers_;
  const SettingsPtr own_;
  bool is_finished_ = false;
};

}  // namespace baton::sql::routines
