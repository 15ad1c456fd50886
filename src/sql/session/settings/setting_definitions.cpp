// Every setting. One whose value would change an answer is either honoured or refused. Those that
// only tune PostgreSQL, or ask for a weaker guarantee than Baton gives anyway, are just remembered.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/ids.h"
#include "sql/session/settings/settings.h"
#include "types/context.h"
#include "types/search_path.h"

namespace baton::sql {
namespace {

using Name = std::string_view;
using Text = std::string_view;
using std::chrono::milliseconds;

constexpr std::array<Text, 4> kIsolationNames{"read uncommitted", "read committed",
                                              "repeatable read", "serializable"};

std::string lower(Text text) { return absl::AsciiStrToLower(std::string(text)); }

bool is_one_of(Text text, std::initializer_list<Text> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

SqlError invalid(Name name, Text text) {
  return {sqlstate::kInvalidParameterValue, "invalid value for parameter \"{}\": \"{}\"", name,
          text};
}

SqlError not_offered(Name name, Text text) {
  return unsupported(fmt::format("setting {} to \"{}\"", name, text));
}

std::string choose(Name name, Text text, std::initializer_list<Text> choices) {
  std::string choice = lower(text);
  if (!is_one_of(choice, choices)) {
    throw invalid(name, text);
  }
  return choice;
}

std::string any_text(Name /*name*/, Text text, SettingValues& /*values*/) {
  return std::string(text);
}

std::string any_boolean(Name name, Text text, SettingValues& /*values*/) {
  return parse_boolean_setting(name, text) ? "on" : "off";
}

template <bool SettingValues::* kField>
std::string boolean(Name name, Text text, SettingValues& values) {
  values.*kField = parse_boolean_setting(name, text);
  return values.*kField ? "on" : "off";
}

std::string only_initial(Name name, Text text, SettingValues& values) {
  const Text initial = find_setting(name)->initial;
  const bool is_boolean = is_one_of(initial, {"on", "off"});
  if ((is_boolean ? any_boolean(name, text, values) : lower(text)) != lower(initial)) {
    throw not_offered(name, text);
  }
  return std::string(initial);
}

struct TimeUnit {
  Text name;
  double milliseconds;
};
constexpr std::array<TimeUnit, 6> kTimeUnits{
    {{"d", 86'400'000}, {"h", 3'600'000}, {"min", 60'000}, {"s", 1000}, {"ms", 1}, {"us", 0.001}}};

template <std::optional<Duration> SettingValues::* kField>
std::string timeout(Name name, Text text, SettingValues& values) {
  const std::optional<milliseconds> time = parse_milliseconds(text);
  if (!time || time->count() < 0) {
    throw invalid(name, text);
  }
  if (time->count() == 0) {
    values.*kField = std::nullopt;
    return "0";
  }
  values.*kField = *time;
  const auto count = static_cast<double>(time->count());
  const TimeUnit& unit = *std::ranges::find_if(
      kTimeUnits, [&](const TimeUnit& each) { return std::fmod(count, each.milliseconds) == 0; });
  return fmt::format("{:.0f}{}", count / unit.milliseconds, unit.name);
}

template <unsigned plan::Parallelism::* kCount, unsigned kMost>
std::string parallel_count(Name name, Text text, SettingValues& values) {
  unsigned count = 0;
  if (!absl::SimpleAtoi({text.data(), text.size()}, &count) || count > kMost) {
    throw invalid(name, text);
  }
  values.parallelism.*kCount = count;
  return std::to_string(count);
}

std::string forced_parallelism(Name name, Text text, SettingValues& values) {
  values.parallelism.forced = parse_boolean_setting(name, text);
  return any_boolean(name, text, values);
}

// Unlike a timeout, it is off at -1, and zero is a time.
std::string slow_statement(Name name, Text text, SettingValues& values) {
  if (parse_milliseconds(text) == milliseconds(-1)) {
    values.slow_statement = std::nullopt;
    return "-1";
  }
  std::string shown = timeout<&SettingValues::slow_statement>(name, text, values);
  values.slow_statement = values.slow_statement.value_or(Duration::zero());
  return shown;
}

std::string application_name(Name /*name*/, Text text, SettingValues& /*values*/) {
  std::string cleaned(text.substr(0, 63));
  std::ranges::replace_if(cleaned, [](char c) { return c < ' ' || c > '~'; }, '?');
  return cleaned;
}

std::string client_encoding(Name name, Text text, SettingValues& /*values*/) {
  std::string letters = lower(text);
  std::erase_if(letters, [](char c) { return !absl::ascii_isalnum(c); });
  if (is_one_of(letters, {"utf8", "unicode"})) {
    return "UTF8";
  }
  if (letters == "sqlascii") {  // Asks for no conversion.
    return "SQL_ASCII";
  }
  throw not_offered(name, text);
}

std::string client_min_messages(Name name, Text text, SettingValues& values) {
  std::string level = choose(name, text,
                             {"debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log",
                              "info", "notice", "warning", "error"});
  values.show_warnings = level != "error";
  values.show_notices = values.show_warnings && level != "warning";
  return level;
}

// A half that is not named stays as it was.
std::string date_style(Name name, Text text, SettingValues& values) {
  using Form = types::DateStyle::Form;
  using Order = types::DateStyle::Order;
  constexpr std::array<Text, 4> kForms{"ISO", "SQL", "Postgres", "German"};
  constexpr std::array<Text, 3> kOrders{"MDY", "DMY", "YMD"};
  types::DateStyle& style = values.date_style;
  std::optional<Form> form;
  std::optional<Order> order;
  const auto take = [&](auto& half, auto choice) {
    if (std::exchange(half, choice).value_or(choice) != choice) {
      throw invalid(name, text).with_detail("Conflicting \"datestyle\" specifications.");
    }
  };
  const std::vector<std::string> words =
      absl::StrSplit(lower(text), absl::ByAnyChar(", "), absl::SkipEmpty());
  for (const std::string& word : words) {
    if (word == "iso" || word == "sql") {
      take(form, word == "iso" ? Form::kIso : Form::kSql);
    } else if (word.starts_with("postgres")) {
      take(form, Form::kPostgres);
    } else if (word == "german") {
      take(form, Form::kGerman);
      style.order = Order::kDayFirst;
    } else if (word == "ymd") {
      take(order, Order::kYearFirst);
    } else if (word == "dmy" || word.starts_with("euro")) {
      take(order, Order::kDayFirst);
    } else if (word == "mdy" || word == "us" || word.starts_with("noneuro")) {
      take(order, Order::kMonthFirst);
    } else if (word == "default") {
      style = {};
    } else {
      throw invalid(name, text).with_detail(fmt::format("Unrecognized key word: \"{}\".", word));
    }
  }
  style = {form.value_or(style.form), order.value_or(style.order)};
  return fmt::format("{}, {}", kForms[raw(style.form)], kOrders[raw(style.order)]);
}

std::string isolation(Name name, Text text, SettingValues& values) {
  values.isolation = parse_isolation(name, text);
  return std::string(isolation_name(values.isolation));
}

std::string extra_float_digits(Name name, Text text, SettingValues& values) {
  int& digits = values.extra_float_digits;
  if (!absl::SimpleAtoi(std::string(text), &digits) || digits < -15 || digits > 3) {
    throw invalid(name, text);
  }
  return std::to_string(digits);
}

std::string search_path(Name name, Text text, SettingValues& values) {
  std::optional<std::vector<std::string>> schemas = types::split_search_path(text);
  if (!schemas) {
    throw invalid(name, text).with_detail("List syntax is invalid.");
  }
  values.search_path = std::move(*schemas);
  return std::string(text);
}

std::string synchronous_commit(Name name, Text text, SettingValues& values) {
  std::string level = lower(text);
  if (level == "remote_apply") {
    throw not_offered(name, text).with_hint("Use WAIT FOR LSN on the replica.");
  }
  return is_one_of(level, {"local", "remote_write"}) ? level : any_boolean(name, text, values);
}

std::string time_zone(Name name, Text text, SettingValues& values) {
  std::optional<types::NamedTimeZone> found = types::find_time_zone(text);
  if (!found) {
    throw invalid(name, text);
  }
  values.zone = found->zone;
  return std::move(found->name);
}

constexpr bool kReported = true;
constexpr bool kForSuperusers = true;

constexpr auto kDefinitions = std::to_array<SettingDefinition>({
    // Honoured.
    {"application_name", "", application_name, kReported},
    // For dumps and restores, which must move data that this release would not have let in.
    {"baton.as_stored", "off", any_boolean},
    // Gives a replica's statements every acknowledged commit. It is off because each then waits for
    // the primary, and fails without one (journal/fresh-reads.md).
    {.name = "baton.fresh_reads",
     .initial = "off",
     .apply = boolean<&SettingValues::reads_fresh>,
     .since = ClusterVersion{6}},
    {.name = "baton.fresh_reads_timeout",
     .initial = "10s",
     .apply = timeout<&SettingValues::fresh_read_timeout>,
     .since = ClusterVersion{6}},
    {"baton.max_replicas_per_query", "8",
     parallel_count<&plan::Parallelism::replicas, plan::Parallelism::kMostReplicas>},
    // Lets a superuser's restore take the definitions past their part of the memory.
    {"baton.restoring", "off", any_boolean},
    // Saves the round trip of SHOW baton.commit_lsn. It is off because it adds a message to every
    // commit's reply. Turn it on to read one's own writes on a replica (journal/off-by-default.md).
    {"baton.report_commit_lsn", "off", boolean<&SettingValues::report_commit_position>},
    {"client_encoding", "UTF8", client_encoding, kReported},
    {"client_min_messages", "notice", client_min_messages},
    {"DateStyle", "ISO, MDY", date_style, kReported},
    // Lets small tables exercise split plans. It is off because splitting slows a short query. Only
    // for tests (journal/parallel-queries.md).
    {"debug_parallel_query", "off", forced_parallelism},
    {"default_transaction_deferrable", "off", boolean<&SettingValues::deferrable>},
    {.name = "default_transaction_isolation",
     .initial = "read committed",
     .apply = isolation,
     .since = ClusterVersion{6},
     .new_value = "serializable"},
    {"default_transaction_read_only", "off", boolean<&SettingValues::read_only>, kReported},
    {"extra_float_digits", "1", extra_float_digits},
    // The five timeouts free the locks and snapshots of stuck work. They are off as in PostgreSQL,
    // since any value would end somebody's dump or migration. Set them for each application's role
    // (journal/off-by-default.md).
    {"idle_in_transaction_session_timeout", "0",
     timeout<&SettingValues::idle_in_transaction_timeout>},
    {"idle_session_timeout", "0", timeout<&SettingValues::idle_session_timeout>},
    {"lock_timeout", "0", timeout<&SettingValues::lock_timeout>},
    {"max_parallel_workers_per_gather", "1024",
     parallel_count<&plan::Parallelism::helpers, plan::Parallelism::kMostHelpers>},
    // Names slow statements. It is off because it puts their text, literals included, in the node's
    // messages. Set it while looking for one (journal/off-by-default.md).
    {"log_min_duration_statement", "-1", slow_statement, !kReported, kForSuperusers},
    {"search_path", "\"$user\", public", search_path},
    {"statement_timeout", "0", timeout<&SettingValues::statement_timeout>},
    {"TimeZone", "UTC", time_zone, kReported},
    {"transaction_timeout", "0", timeout<&SettingValues::transaction_timeout>},

    // Only the value that Baton behaves by.
    {"array_nulls", "on", only_initial},
    {"bytea_output", "hex", only_initial},
    {"default_table_access_method", "heap", only_initial},
    {"default_tablespace", "", only_initial},
    {"default_with_oids", "off", only_initial},
    {"IntervalStyle", "postgres", only_initial, kReported},
    {"quote_all_identifiers", "off", only_initial},
    {"session_replication_role", "origin", only_initial},
    {"standard_conforming_strings", "on", only_initial, kReported},
    {"transform_null_equals", "off", only_initial},

    // Remembered, with no effect.
    {"check_function_bodies", "on", any_boolean},
    {"effective_cache_size", "4GB", any_text},
    {"enable_bitmapscan", "on", any_boolean},
    {"enable_hashagg", "on", any_boolean},
    {"enable_hashjoin", "on", any_boolean},
    {"enable_indexonlyscan", "on", any_boolean},
    {"enable_indexscan", "on", any_boolean},
    {"enable_mergejoin", "on", any_boolean},
    {"enable_nestloop", "on", any_boolean},
    {"enable_seqscan", "on", any_boolean},
    {"enable_sort", "on", any_boolean},
    {"escape_string_warning", "on", any_boolean},
    {"jit", "off", any_boolean},
    {"maintenance_work_mem", "64MB", any_text},
    {"max_parallel_maintenance_workers", "0", any_text},
    {"plan_cache_mode", "force_generic_plan", any_text},
    {"random_page_cost", "4", any_text},
    {"row_security", "on", any_boolean},
    {"synchronize_seqscans", "on", any_boolean},
    {"synchronous_commit", "on", synchronous_commit},
    {"tcp_keepalives_count", "0", any_text},
    {"tcp_keepalives_idle", "0", any_text},
    {"tcp_keepalives_interval", "0", any_text},
    {"tcp_user_timeout", "0", any_text},
    {"work_mem", "4MB", any_text},
    {"xmloption", "content", any_text},

    // Fixed.
    {"data_directory_mode", "0700", nullptr},
    {"integer_datetimes", "on", nullptr, kReported},
    {"lc_collate", "C", nullptr},
    {"lc_ctype", "C.UTF-8", nullptr},
    // pg-boss reads these three.
    {"autovacuum_naptime", "1min", nullptr},
    {"autovacuum_vacuum_scale_factor", "0.2", nullptr},
    {"autovacuum_vacuum_threshold", "50", nullptr},
    {"max_identifier_length", "63", nullptr},
    {"max_index_keys", "32", nullptr},
    {"max_prepared_transactions", "0", nullptr},
    {"password_encryption", "scram-sha-256", nullptr},
    {"server_encoding", "UTF8", nullptr, kReported},
    {"server_version", "15.0 (Baton " BATON_VERSION ")", nullptr, kReported},
    {"server_version_num", "150000", nullptr},
    {"wal_level", "logical", nullptr},

    // These follow the transaction, the node or the login: Environment supplies their values.
    {"baton.commit_lsn", "", nullptr},
    {"in_hot_standby", "", nullptr, kReported},
    {"is_superuser", "", nullptr, kReported},
    {"max_connections", "", nullptr},
    {"role", "", nullptr},
    {"session_authorization", "", nullptr, kReported},
    {"transaction_deferrable", "", nullptr},
    {"transaction_isolation", "", nullptr},
    {"transaction_read_only", "", nullptr},
});

}  // namespace

std::span<const SettingDefinition> setting_definitions() { return kDefinitions; }

const SettingDefinition* find_setting(std::string_view name) {
  const auto* found = std::ranges::find_if(kDefinitions, [&](const SettingDefinition& definition) {
    return std::ranges::equal(definition.name, name, {}, absl::ascii_tolower, absl::ascii_tolower);
  });
  return found != kDefinitions.end() ? found : nullptr;
}

std::optional<milliseconds> parse_milliseconds(std::string_view text) {
  const std::string trimmed(absl::StripAsciiWhitespace(std::string(text)));
  double number = 0;
  const auto [rest, error] =
      std::from_chars(trimmed.data(), trimmed.data() + trimmed.size(), number);
  const std::string suffix(absl::StripAsciiWhitespace(rest));
  const auto* unit =
      std::ranges::find(kTimeUnits, suffix.empty() ? "ms" : Text(suffix), &TimeUnit::name);
  if (error != std::errc() || unit == kTimeUnits.end()) {
    return std::nullopt;
  }
  const double count = std::rint(number * unit->milliseconds);
  if (std::isnan(count) || std::abs(count) > std::numeric_limits<std::int32_t>::max()) {
    return std::nullopt;
  }
  return milliseconds(static_cast<std::int64_t>(count));
}

bool parse_boolean_setting(std::string_view name, std::string_view text) {
  const std::string word = lower(text);
  if (is_one_of(word, {"on", "true", "t", "yes", "y", "1"})) {
    return true;
  }
  if (is_one_of(word, {"off", "false", "f", "no", "n", "0"})) {
    return false;
  }
  throw SqlError(sqlstate::kInvalidParameterValue, "parameter \"{}\" requires a Boolean value",
                 name);
}

Isolation parse_isolation(std::string_view name, std::string_view text) {
  const auto* found = std::ranges::find(kIsolationNames, lower(text));
  if (found == kIsolationNames.end()) {
    throw invalid(name, text);
  }
  return static_cast<Isolation>(found - kIsolationNames.begin());
}

void require_storable(std::string_view name, std::string_view text, ClusterVersion version) {
  const SettingDefinition* setting = find_setting(name);
  if (setting != nullptr && version < setting->since &&
      (setting->new_value.empty() || text == setting->new_value)) {
    throw unsupported(fmt::format("storing {} = {} at this cluster version", name, text))
        .with_hint("Raise the cluster's version first.");
  }
}

std::string_view isolation_name(Isolation isolation) { return kIsolationNames.at(raw(isolation)); }

}  // namespace baton::sql
