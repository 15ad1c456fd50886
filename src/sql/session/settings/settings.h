// A session's settings at one moment. Immutable, so a transaction or a savepoint remembers them
// by keeping a pointer, and sessions that change nothing share one object.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "base/release.h"
#include "runtime/heap_kept.h"
#include "sql/ast/statement.h"
#include "sql/plan/parallelism.h"
#include "types/datetime/date_style.h"
#include "types/datetime/time_zone.h"
#include "types/type.h"

namespace baton::sql {

using Isolation = ast::TransactionModes::Isolation;

class Settings;
using SettingsPtr = std::shared_ptr<const Settings>;

// What SET SESSION AUTHORIZATION and SET ROLE have chosen. Zero for nothing.
struct AssumedRoles {
  friend bool operator==(const AssumedRoles&, const AssumedRoles&) = default;

  types::Oid session = 0;
  types::Oid role = 0;
};

// The settings that Baton acts on, ready for use.
struct SettingValues {
  std::vector<std::string> search_path = {"$user", "public"};
  AssumedRoles assumed;
  types::TimeZone zone;
  types::DateStyle date_style;
  int extra_float_digits = 1;
  std::optional<Duration> statement_timeout;
  std::optional<Duration> lock_timeout;
  std::optional<Duration> transaction_timeout;
  std::optional<Duration> idle_in_transaction_timeout;
  std::optional<Duration> idle_session_timeout;
  std::optional<Duration> slow_statement;  // One that takes this long is logged.
  Isolation isolation = Isolation::kReadCommitted;
  bool read_only = false;
  bool deferrable = false;
  bool show_notices = true;
  bool show_warnings = true;
  bool report_commit_position = false;
  bool reads_fresh = false;
  std::optional<Duration> fresh_read_timeout = std::chrono::seconds(10);
  plan::Parallelism parallelism;
};

struct SettingDefinition {
  std::string_view name;
  std::string_view initial;
  // Checks a new value, stores its meaning, and returns it as SHOW prints it. Throws SqlError.
  // Null for a setting that cannot be changed.
  std::string (*apply)(std::string_view name, std::string_view text, SettingValues& values);
  bool reported = false;  // Sent to the client whenever it changes.
  bool for_superusers = false;
  // The releases of earlier cluster versions refuse the setting, or only `new_value` if that is
  // given. Every new setting or value has this.
  ClusterVersion since{};
  std::string_view new_value;
};

std::span<const SettingDefinition> setting_definitions();
// Names are matched in any case.
const SettingDefinition* find_setting(std::string_view name);

// Call before a setting is stored in a role or a function. `text` is as SHOW prints it. Throws
// 0A000 if a node might run a release that would then refuse each login or call.
void require_storable(std::string_view name, std::string_view text, ClusterVersion version);

std::string_view canonical_setting_name(std::string_view name);

// Reads a time such as "250ms" or "2min". A bare number is milliseconds.
std::optional<std::chrono::milliseconds> parse_milliseconds(std::string_view text);
bool parse_boolean_setting(std::string_view name, std::string_view text);
Isolation parse_isolation(std::string_view name, std::string_view text);
std::string_view isolation_name(Isolation isolation);

class Settings {
 public:
  static const SettingsPtr& defaults();

  // A name with a dot in it is the application's own, and takes any text.
  SettingsPtr with(std::string_view name, std::string_view text) const;
  SettingsPtr with(AssumedRoles roles) const;
  // With the value that it had in `earlier`, or else an empty one, and as if not set since.
  SettingsPtr reset_to(const Settings& earlier, std::string_view name) const;
  SettingsPtr without(std::string_view name) const;  // For an application's own.
  // It reports version 16, since PostgreSQL's subscriber keeps `origin = none` from an older
  // server.
  SettingsPtr for_replication() const;
  // A trigger can tell by it that a subscription has made the change.
  SettingsPtr for_subscription() const;
  // Nothing if there is no such setting.
  std::optional<std::string_view> find(std::string_view name) const;

  // Whether it has been set since `earlier`, even to the value that it had.
  bool was_set_since(const Settings& earlier, std::string_view name) const;

  const SettingValues& values() const { return values_; }

 private:
  std::shared_ptr<Settings> copy_with(std::string_view name, std::string_view text) const;
  std::uint64_t times_set(std::string_view name) const;

  SettingValues values_;
  std::map<std::string, std::string> changed_;  // By name in lower case.
  std::map<std::string, std::uint64_t> times_set_;
  runtime::heap::Kept kept_;  // Savepoints and cursors keep copies, and are refused for them.
};

SqlError unknown_setting(std::string_view name);

}  // namespace baton::sql
