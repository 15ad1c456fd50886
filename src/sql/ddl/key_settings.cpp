#include "sql/ddl/key_settings.h"

#include <xxhash.h>

#include <algorithm>

#include "catalog/misfit_index.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/ddl/row_cursor.h"
#include "types/io.h"
#include "types/scan.h"

namespace baton::sql::ddl {
namespace {

exec::UpkeepHost& upkeep_host(const Edit& edit) {
  return edit.context().functions.host_as<exec::UpkeepHost>();
}

std::uint64_t digest_of(const txn::Entry& entry) {
  return XXH3_64bits_withSeed(entry.value.data(), entry.value.size(),
                              XXH3_64bits(entry.key.data(), entry.key.size()));
}

std::uint64_t digest_of(const txn::View& view, TreeId tree) {
  constexpr std::size_t kBatch = 256;
  std::uint64_t digest = 0;
  txn::Scan scan(view.of(tree), {}, txn::Direction::kForward);
  for (auto batch = scan.next(kBatch); !batch.empty(); batch = scan.next(kBatch)) {
    for (const txn::Entry& entry : batch) {
      digest += digest_of(entry);
    }
  }
  return digest;
}

KeySettings at_login(const catalog::Authority& role, KeySettings settings) {
  for (const auto& [name, text] : role.rights().settings_at_login(role.role())) {
    for (const auto& [wanted, value] : {std::pair{"search_path", &settings.search_path},
                                        {"TimeZone", &settings.time_zone},
                                        {"DateStyle", &settings.date_style}}) {
      if (types::equals_ignoring_case(name, wanted)) {
        *value = text;
      }
    }
  }
  return settings;
}

template <typename T>
void add_if_new(std::vector<T>& list, T item) {
  if (std::ranges::count(list, item) == 0) {
    list.push_back(std::move(item));
  }
}

}  // namespace

void run_under(Edit& edit, const KeySettings& settings, absl::FunctionRef<void()> work) {
  upkeep_host(edit).run_under(settings, work);
}

bool works_under(Edit& edit, const KeySettings& settings, absl::FunctionRef<void()> work) {
  const txn::Savepoint before = edit.transaction().savepoint();
  bool has_worked = true;
  try {
    run_under(edit, settings, work);
  } catch (const SqlError& error) {
    if (!catalog::is_about_data(error)) {
      throw;
    }
    has_worked = false;
  }
  edit.transaction().rollback_to(before, txn::Rollback::kUser);
  edit.context().session.rolled_back_to_savepoint();
  return has_worked;
}

// No other role's path is tried, since what it finds would run with the owner's rights.
std::vector<std::string> KeyTrials::likely_paths() const {
  const CatalogPtr newest = edit_.catalog();
  const KeySettings server = upkeep_host(edit_).server_settings();
  const std::string own = upkeep_host(edit_).session_settings().search_path;
  const auto searched = newest->searched_schemas(edit_.context().facts.search_path(), false);
  std::vector<std::string> paths;
  if ((own == server.search_path && upkeep_host(edit_).has_set("search_path")) ||
      table_.is_temporary() || (!searched.empty() && searched.front()->oid == table_.schema)) {
    paths.push_back(own);
  }
  const catalog::Rights& rights = newest->rights();
  if (const catalog::Authority* owner = rights.find(rights.access(table_.oid).owner)) {
    if (std::string path = at_login(*owner, {}).search_path; !path.empty()) {
      add_if_new(paths, std::move(path));
    }
  }
  std::vector<Oid> homes{table_.schema};
  for (const Oid used : catalog::objects_used_by(index_)) {
    if (const catalog::Routine* routine = newest->find_routine(used)) {
      add_if_new(homes, routine->schema);
    }
  }
  std::string home;
  for (const Oid schema : homes) {
    const std::string name = types::quote_identifier(newest->schema_name(schema));
    if (!(", " + server.search_path).ends_with(", " + name)) {
      home += name + ", ";
    }
  }
  add_if_new(paths, home + server.search_path);
  add_if_new(paths, server.search_path);
  return paths;
}

std::vector<KeySettings> KeyTrials::candidates() const {
  constexpr std::size_t kMostZones = 8;
  const CatalogPtr newest = edit_.catalog();
  const KeySettings own = upkeep_host(edit_).session_settings();
  const KeySettings server = upkeep_host(edit_).server_settings();
  if (!catalog::calls_routines(index_)) {
    return {server};
  }
  const bool is_owner = edit_.authority(*newest).owns(table_.oid);
  std::vector<KeySettings> zones;
  const auto add_zone = [&](KeySettings settings) {
    settings.search_path.clear();
    add_if_new(zones, std::move(settings));
  };
  add_zone(is_owner ? own : server);
  add_zone(server);
  const std::vector<const Table*> lineage = catalog::lineage_of(*newest, table_);
  for (const catalog::Authority& each : newest->rights().roles()) {
    const auto may_write = [&](const Table* table) {
      return (each.held_on_any_column(*table) & catalog::kInsert) != 0;
    };
    const catalog::LoginSettings& its_own = each.role().settings;
    if (zones.size() < kMostZones && !(its_own.anywhere.empty() && its_own.in_database.empty()) &&
        std::ranges::any_of(lineage, may_write)) {
      add_zone(at_login(each, server));
    }
  }
  std::vector<std::string> paths = is_owner ? likely_paths() : std::vector<std::string>();
  add_if_new(paths, own.search_path);  // Upkeep overrules it for any but the owner.
  std::vector<KeySettings> all;
  for (const std::string& path : paths) {
    for (const KeySettings& zone : zones) {
      all.emplace_back(zone).search_path = path;
    }
  }
  return all;
}

std::optional<KeyTrial> KeyTrials::run(const KeySettings& settings) {
  constexpr std::size_t kMostLookups = 1000;
  const CatalogPtr newest = edit_.catalog();
  KeyTrial trial{settings};
  const bool has_worked = works_under(edit_, settings, [&] {
    const txn::View view = edit_.transaction().newest_view();
    exec::ShapeCompiler compiler(*newest, edit_.context().functions);
    catalog::IndexEntries entries(table_, index_, compiler);
    std::size_t count = 0;
    std::string buffer;
    std::string stored;
    for (RowCursor rows(view, table_, index_.uses); rows.next();) {
      entries.for_each_entry(
          rows.decode(), rows.entry().key, rows.arena(), buffer, [&](const txn::Entry& entry) {
            trial.digest += digest_of(entry);
            if (++count <= kMostLookups && view.of(index_.tree).read(entry.key, stored)) {
              ++trial.found;
            }
          });
    }
    stored_digest_ = stored_digest_ ? *stored_digest_ : digest_of(view, index_.tree);
  });
  trial.is_exact = trial.digest == stored_digest_;
  return has_worked ? std::optional(std::move(trial)) : std::nullopt;
}

std::vector<KeyTrial> KeyTrials::best() {
  const std::vector<std::string> likely = likely_paths();
  std::vector<KeyTrial> exact;
  std::vector<KeyTrial> closest;
  for (const KeySettings& settings : candidates()) {
    if (!exact.empty() && exact.front().settings.search_path != settings.search_path &&
        std::ranges::count(likely, settings.search_path) == 0) {
      break;  // Another tenant's path may well find functions that are the same so far.
    }
    if (const std::optional<KeyTrial> trial = run(settings); trial && trial->is_exact) {
      exact.push_back(*trial);
    } else if (trial && (closest.empty() || trial->found > closest.front().found)) {
      closest = {*trial};
    }
  }
  return exact.empty() ? closest : exact;
}

bool KeyTrials::changes_with(const KeyTrial& trial, const KeySettings& other) {
  if (!catalog::calls_routines(index_)) {
    return false;
  }
  const std::optional<KeyTrial> second = run(other);
  return !second || second->digest != trial.digest;
}

std::array<KeySettings, 2> under_other_dates(const KeySettings& settings) {
  const std::string& path = settings.search_path;
  return {{{path, "UTC-14", "ISO, DMY"}, {path, "UTC+12:15", "ISO, YMD"}}};
}

bool KeyTrials::depends_on_dates(const KeyTrial& trial) {
  return std::ranges::any_of(under_other_dates(trial.settings),
                             [&](const KeySettings& other) { return changes_with(trial, other); });
}

}  // namespace baton::sql::ddl
