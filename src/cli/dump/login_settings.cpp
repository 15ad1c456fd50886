#include "cli/dump/login_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "cli/dump/selection.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

struct AnswerSetting {
  const char* name;
  const char* usual;  // The values that mean what Baton starts with, each ended by a semicolon.
};

constexpr const char* kEnglishLocales = "C;POSIX;C.UTF-8;C.utf8;en_US.UTF-8;en_US.utf8;";
constexpr const char* kReadOnly = "default_transaction_read_only";

// PostgreSQL's others tune it, or are for features that Baton refuses.
constexpr auto kAnswerSettings = std::to_array<AnswerSetting>({
    {"array_nulls", "on;"},
    {"backslash_quote", "safe_encoding;on;"},
    {"bytea_output", "hex;"},
    {"DateStyle", "ISO, MDY;"},
    {"default_transaction_deferrable", "off;"},
    {"default_transaction_isolation", "read committed;"},
    {kReadOnly, "off;"},
    {"extra_float_digits", "1;"},
    {"IntervalStyle", "postgres;"},
    {"lc_monetary", "C;POSIX;C.UTF-8;C.utf8;"},
    {"lc_numeric", kEnglishLocales},
    {"lc_time", kEnglishLocales},
    {"quote_all_identifiers", "off;"},
    {"row_security", "on;"},
    {"search_path", "\"$user\", public;\"$user\",public;"},
    {"session_replication_role", "origin;"},
    {"standard_conforming_strings", "on;"},
    {"TimeZone", "UTC;Etc/UTC;GMT;Etc/GMT;"},
    {"timezone_abbreviations", "Default;"},
    {"transform_null_equals", "off;"},
});

// Baton takes these for an application's own, and ignores them.
constexpr auto kIgnoredSettings = std::to_array<AnswerSetting>(
    {{"plpgsql.extra_errors", "none;;"}, {"plpgsql.variable_conflict", "error;"}});

bool is_usual(const AnswerSetting& setting, const std::string& value) {
  return absl::StrContains(fmt::format(";{}", setting.usual), ";" + value + ";");
}

std::pair<std::string, std::string> name_and_value(const std::string& stored) {
  return absl::StrSplit(stored, absl::MaxSplits('=', 1));
}

// The names with a dot that are given to current_setting(), in a body or not.
std::set<std::string> settings_read_by(Definitions& definitions) {
  constexpr std::string_view kCall = "current_setting(";
  std::set<std::string> names;
  for (const Steps* steps : lists_of(definitions)) {
    for (const Step& step : *steps) {
      const std::string sql = absl::AsciiStrToLower(step.sql);
      for (std::size_t at = 0; (at = sql.find(kCall, at)) != std::string::npos;) {
        at = std::min(sql.find_first_not_of(" '", at + kCall.size()), sql.size());
        if (const std::string name = sql.substr(at, sql.find_first_of("'),", at) - at);
            sql[at - 1] == '\'' && name.find('.') != std::string::npos) {
          names.insert(name);
        }
      }
    }
  }
  return names;
}

class PostgresSettings {
 public:
  PostgresSettings(Connection& postgres, Omissions& omissions)
      : postgres_(postgres), omissions_(omissions) {}

  // Each is "name=value", under its name in lower case.
  std::map<std::string, std::string> read(std::set<std::string> read_by_definitions) && {
    read_files();
    read_stored();
    read_servers();
    for (const AnswerSetting& each : kIgnoredSettings) {
      read_by_definitions.insert(each.name);
    }
    std::ranges::for_each(read_by_definitions, [&](const auto& name) { look_for(name); });
    return std::move(settings_);
  }

 private:
  void set(const std::string& name, const std::string& value) {
    settings_[absl::AsciiStrToLower(name)] = name + "=" + value;
  }

  void note_unknown(const std::string& name) {
    omissions_.names.try_emplace(
        fmt::format("setting {} of the server, which this session cannot see", name));
  }

  // pg_settings lacks an application's own, and those of a module that is not loaded yet.
  void read_files() {
    if (postgres_.query_row("SHOW is_superuser")[0] != "on") {
      return;
    }
    for (const Row& row : postgres_.query(
             "SELECT name, setting FROM pg_file_settings WHERE name LIKE '%.%' AND error IS NULL "
             "AND current_setting(name, true) IS NOT NULL AND (name ILIKE 'plpgsql.%' OR "
             "lower(name) NOT IN (SELECT lower(name) FROM pg_settings)) ORDER BY seqno")) {
      set(row[0], row[1]);
    }
  }

  void read_stored() {
    for (const Row& row :
         postgres_.query("SELECT setrole, setting, pg_get_userbyid(setrole) = session_user "
                         "FROM pg_db_role_setting, unnest(setconfig) setting WHERE setdatabase IN "
                         "(0, (SELECT oid FROM pg_database WHERE datname = current_database())) "
                         "ORDER BY setdatabase")) {
      const auto [name, value] = name_and_value(row[1]);
      if (row[0] == "0") {
        set(name, value);
      } else if (row[2] == "t") {
        own_.insert(absl::AsciiStrToLower(name));
      }
    }
  }

  // The search path is the database's meanwhile, so the query uses no operator.
  void read_servers() {
    std::string resets = "SAVEPOINT settings";
    for (const AnswerSetting& each : kAnswerSettings) {
      if (!postgres_
               .query(fmt::format(
                   "SELECT FROM pg_settings WHERE name = '{}' AND source = 'session'", each.name))
               .empty()) {
        resets += fmt::format("; RESET {}", each.name);
      }
    }
    postgres_.query(resets);
    const std::vector<Row> rows =
        postgres_.query("SELECT name, setting, source FROM pg_catalog.pg_settings");
    postgres_.query("ROLLBACK TO settings; RELEASE settings");
    for (const Row& row : rows) {
      const auto* const setting = std::ranges::find(kAnswerSettings, row[0], &AnswerSetting::name);
      if (setting == kAnswerSettings.end()) {
        continue;
      }
      const std::string key = absl::AsciiStrToLower(row[0]);
      if (row[2] == "client" || row[2].ends_with("user")) {
        if (!settings_.contains(key) && row[0] != kReadOnly) {  // A cautious operator sets that.
          note_unknown(row[0]);
        }
      } else if (is_usual(*setting, row[1])) {
        settings_.erase(key);
      } else {
        set(row[0], row[1]);
      }
    }
  }

  // A value that is not in the files or the catalog may be the server's, or only this session's.
  void look_for(const std::string& name) {
    const Row now = postgres_.query_row(fmt::format(
        "SELECT value, value IS NULL FROM current_setting({}, true) value", quote_literal(name)));
    const auto known = settings_.find(name);
    const auto* const ignored = std::ranges::find(kIgnoredSettings, name, &AnswerSetting::name);
    if (ignored != kIgnoredSettings.end()) {
      if (now[1] == "f" && !is_usual(*ignored, now[0])) {
        omissions_.names.try_emplace(name_of_database_setting(name), "it has no such setting");
      }
      settings_.erase(name);
    } else if (known == settings_.end() && now[1] == "f" && !own_.contains(name)) {
      note_unknown(name);
    }
  }

  Connection& postgres_;
  Omissions& omissions_;
  std::map<std::string, std::string> settings_;
  std::set<std::string> own_;  // Those that this session's role has.
};

}  // namespace

std::string setting_statement(const std::string& target, const std::string& stored) {
  const auto [name, value] = name_and_value(stored);
  return fmt::format("ALTER {} SET {} = {}", target, quote_identifier(name),
                     name == "search_path" ? quote_path(value) : quote_literal(value));
}

std::optional<std::string> setting_stored_by(const std::string& sql) {
  if (!sql.starts_with("ALTER ROLE ") && !sql.starts_with("ALTER DATABASE ")) {
    return std::nullopt;
  }
  const SqlText text(sql);
  const std::size_t at = text.find({0, text.size()}, "set");
  return at != text.size() ? std::optional(text[at + 1].text) : std::nullopt;
}

std::string name_of_database_setting(const std::string& setting) {
  return fmt::format("setting {} of the database", setting);
}

bool changes_answers(const std::string& setting) {
  return std::ranges::count(kAnswerSettings, setting, &AnswerSetting::name) != 0;
}

void read_common_settings(Connection& baton, Definitions& definitions) {
  for (const Row& row : baton.query("SELECT setdatabase, pg_catalog.unnest(setconfig) "
                                    "FROM pg_catalog.pg_db_role_setting WHERE setrole = 0")) {
    definitions.database_privileges.emplace_back(
        setting_statement(row[0] == "0" ? "ROLE ALL" : kDatabaseMark, row[1]));
  }
}

void read_postgres_settings(Connection& postgres, bool is_of_whole_database,
                            const std::vector<std::string>& unwanted, Definitions& definitions,
                            Omissions& omissions) {
  for (const auto& [key, stored] :
       PostgresSettings(postgres, omissions).read(settings_read_by(definitions))) {
    if (const std::string name = name_of_database_setting(name_and_value(stored).first);
        !is_of_whole_database || std::ranges::count(unwanted, name) != 0) {
      omissions.names.try_emplace(name);
    } else {
      definitions.database_privileges.emplace_back(setting_statement(kDatabaseMark, stored));
    }
  }
}

}  // namespace baton::cli
