// How long a change of setting lasts: SET is undone by a rollback, and SET LOCAL by a commit too.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <utility>

#include "sql/session/settings/settings.h"

namespace baton::sql {

class SettingScopes {
 public:
  struct State {
    SettingsPtr current;
    SettingsPtr after_commit;
  };

  // `on_change` puts new settings into effect.
  SettingScopes(SettingsPtr at_login, std::function<void()> on_change)
      : at_login_(std::move(at_login)),
        state_{at_login_, at_login_},
        on_change_(std::move(on_change)) {}

  const SettingsPtr& current() const { return state_.current; }
  const SettingValues& values() const { return state_.current->values(); }

  std::uint64_t version() const { return version_; }  // Rises with each change.

  // No text means the value at login.
  void set(std::string_view name, std::optional<std::string_view> text, bool local) {
    const bool is_new = !state_.current->find(name);
    change(
        [&](const Settings& settings) {
          return text ? settings.with(name, *text) : settings.reset_to(*at_login_, name);
        },
        local);
    if (is_new) {  // As in PostgreSQL, an application's setting outlasts its value, and is then
                   // empty.
      after_rollback_ =
          after_rollback_->find(name) ? after_rollback_ : after_rollback_->with(name, "");
      state_.after_commit = local ? state_.after_commit->with(name, "") : state_.after_commit;
    }
  }
  template <typename Change>
  void change(const Change& changed, bool local) {
    State next{changed(*state_.current), state_.after_commit};
    if (!local) {
      next.after_commit =
          state_.after_commit == state_.current ? next.current : changed(*state_.after_commit);
    }
    restore(std::move(next));
  }
  const Settings& at_login() const { return *at_login_; }
  void reset_all() { restore({at_login_, at_login_}); }

  State mark() const { return state_; }
  void rollback_to(const State& mark) { restore(mark); }
  void restore(State state) {
    if (!after_rollback_) {
      after_rollback_ = state_.current;
    }
    state_ = std::move(state);
    ++version_;
    on_change_();
  }

  void end_transaction(bool committed) {
    if (after_rollback_) [[unlikely]] {
      const SettingsPtr kept = committed ? state_.after_commit : after_rollback_;
      restore({kept, kept});
      after_rollback_.reset();
    }
  }

 private:
  SettingsPtr at_login_;
  State state_;
  std::uint64_t version_ = 0;
  SettingsPtr after_rollback_;  // Null until the transaction changes something.
  std::function<void()> on_change_;
};

}  // namespace baton::sql
