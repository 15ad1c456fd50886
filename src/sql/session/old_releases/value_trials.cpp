#include "sql/session/old_releases/value_trials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "catalog/extensions.h"
#include "catalog/index_entries.h"
#include "catalog/named_objects.h"
#include "catalog/routine_reach.h"
#include "sql/bind/corrections.h"
#include "sql/ddl/row_cursor.h"
#include "types/datetime/zone_names.h"
#include "types/registry.h"

namespace baton::sql::ddl {
namespace {

// What a table's rows give for a generated column under some settings.
struct ValueTrial {
  KeySettings settings;
  std::uint64_t digest = 0;
  std::uint64_t differing = 0;  // From the stored values.
};

enum class Extent : bool { kAllRows, kToFirstDifference };

// Nothing if the expression fails.
std::optional<ValueTrial> try_values(Edit& edit, const Table& table, ColumnPosition position,
                                     const KeySettings& settings,
                                     Extent extent = Extent::kAllRows) {
  const CatalogPtr newest = edit.catalog();
  const Column& column = table.columns[position];
  std::vector<ColumnPosition> read = column.generated_uses;
  read.push_back(position);
  std::ranges::sort(read);
  ValueTrial trial{settings};
  const bool has_worked = works_under(edit, settings, [&] {
    const txn::View view = edit.transaction().newest_view();
    exec::ShapeCompiler compiler(*newest, edit.context().functions);
    const auto expression = compiler.compile(table, column.generated_sql, column.type);
    std::string packed;
    for (RowCursor rows(view, table, read); rows.next(); packed.clear()) {
      const std::span<const types::Value> row = rows.decode();
      const types::Value value = expression->evaluate(row, rows.arena());
      trial.differing += value.identical(row[position]) ? 0 : 1;
      if (trial.differing != 0 && extent == Extent::kToFirstDifference) {
        return;
      }
      types::pack_value(value, packed);
      trial.digest = XXH3_64bits_withSeed(packed.data(), packed.size(), trial.digest);
    }
  });
  return has_worked ? std::optional(std::move(trial)) : std::nullopt;
}

// Reads only as far as the first entry that the index lacks.
bool has_all_entries(Edit& edit, const Table& table, const Index& index,
                     const KeySettings& settings) {
  const CatalogPtr newest = edit.catalog();
  bool has_all = true;
  const bool has_worked = works_under(edit, settings, [&] {
    const txn::View view = edit.transaction().newest_view();
    exec::ShapeCompiler compiler(*newest, edit.context().functions);
    catalog::IndexEntries entries(table, index, compiler);
    std::string buffer;
    std::string stored;
    for (RowCursor rows(view, table, index.uses); has_all && rows.next();) {
      entries.for_each_entry(
          rows.decode(), rows.entry().key, rows.arena(), buffer,
          [&](const txn::Entry& entry) { has_all &= view.of(index.tree).read(entry.key, stored); });
    }
  });
  return has_worked && has_all;
}

// Applications set these for their sessions, and nothing records that. A wrong one soon shows.
bool fits_in_some_zone(const KeySettings& known, absl::FunctionRef<bool(const KeySettings&)> fits) {
  std::vector<std::string> zones = types::all_zone_names();
  zones.insert(zones.begin(), known.time_zone);
  return std::ranges::any_of(zones, [&](const std::string& zone) {
    return std::ranges::any_of(
        std::array{"ISO, MDY", "ISO, DMY", "ISO, YMD"},
        [&](const char* order) { return fits({known.search_path, zone, order}); });
  });
}

std::vector<const catalog::Routine*> routines_of(const Index& index,
                                                 const catalog::Catalog& catalog) {
  return catalog::routines_reached(catalog, catalog::objects_used_by(index));
}

// The relations with rows that its body may read.
std::vector<const Table*> sources_of(const catalog::Routine& routine,
                                     const catalog::Catalog& catalog) {
  std::vector<const Table*> sources;
  if (catalog::mentions(routine, "from") || catalog::mentions(routine, "table")) {
    for (const Oid oid : catalog::relations_reached(catalog, routine)) {
      if (oid >= catalog::kFirstUserOid && !catalog.table(oid).is_type()) {
        sources.push_back(&catalog.table(oid));
      }
    }
  }
  return sources;
}

// As a falsely IMMUTABLE function does that reads a table, the clock or the session.
bool may_read_more_than_its_arguments(const catalog::Routine& routine,
                                      const catalog::Catalog& catalog) {
  const auto mentions = [&](std::string_view word) { return catalog::mentions(routine, word); };
  const auto is_such = [&](const types::Function& function) {
    return (function.volatility == types::Volatility::kVolatile ||
            (function.volatility != types::Volatility::kImmutable && function.params.empty())) &&
           mentions(function.name);
  };
  return !sources_of(routine, catalog).empty() ||
         std::ranges::any_of(catalog.functions().all(), is_such) ||
         std::ranges::any_of(
             std::array{"execute", "current_setting", "current_date", "current_time",
                        "current_timestamp", "localtime", "localtimestamp", "current_user",
                        "current_role", "session_user", "user", "system_user", "current_schema",
                        "current_catalog"},
             mentions);
}

// Whether a body has a name that several schemas have. A table outside the public schema is taken
// to mean its own schema's, if that has one.
bool may_depend_on_the_path(const Table& table, const Index& index,
                            const catalog::Catalog& catalog) {
  std::map<std::string, std::set<Oid>> schemas;
  for (const catalog::Routine* routine : routines_of(index, catalog)) {
    schemas[routine->name + "()"].insert(routine->schema);
    for (const Table* source : sources_of(*routine, catalog)) {
      schemas[source->name].insert(source->schema);
    }
  }
  return std::ranges::any_of(schemas, [&](const auto& named) {
    return named.second.size() > 1 &&
           (table.schema == catalog::kPublicSchema || !named.second.contains(table.schema));
  });
}

// By its text and its types. It is a guess, so no stored value may depend on it.
bool may_meet_a_correction(const catalog::Routine& routine, const Table& table) {
  const auto has = [&](const char* part) {
    return absl::StrContains(absl::AsciiStrToLower(routine.body), part);
  };
  const auto is_row = [](const auto& parameter) { return types::is_record(parameter.type.id); };
  const auto is_sized_domain = [](const Column& column) {
    return column.type.has_domain() && column.type.typmod >= 0;
  };
  return std::ranges::any_of(std::array{"~*", "(?", "regexp_", "make_timestamptz"}, has) ||
         routine.body == catalog::kUnaccentBody || catalog::mentions(routine, "row") ||
         std::ranges::any_of(routine.parameters, is_row) ||
         (types::is_polymorphic(routine.result.id) &&
          std::ranges::any_of(table.columns, is_sized_domain));
}

// Of all that is known, only a correction can have changed what its functions give. `has_its_own`
// is whether the expression has one outside any body.
bool only_a_correction_explains(const Table& table, const Index& key, bool has_its_own,
                                const catalog::Catalog& catalog) {
  const auto meets_one = [&](const auto* routine) {
    return may_meet_a_correction(*routine, table);
  };
  return (has_its_own || std::ranges::any_of(routines_of(key, catalog), meets_one)) &&
         depends_only_on_its_rows(table, key, catalog);
}

// That rebuilds an index, but leaves checks as they are. `made` is the OID that the
// expression got, so a function with a later one may have taken another's name.
bool may_have_been_replaced(const Index& key, Oid made, const catalog::Catalog& catalog) {
  return std::ranges::any_of(routines_of(key, catalog), [&](const catalog::Routine* routine) {
    return routine->extension == catalog::kNoOid && (routine->revision > 1 || routine->oid > made);
  });
}

}  // namespace

bool depends_only_on_its_rows(const Table& table, const Index& index,
                              const catalog::Catalog& catalog) {
  const auto reads_more = [&](const catalog::Routine* routine) {
    return may_read_more_than_its_arguments(*routine, catalog);
  };
  return std::ranges::none_of(routines_of(index, catalog), reads_more) &&
         !may_depend_on_the_path(table, index, catalog);
}

bool may_differ_by_a_correction(const Table& table, const Index& index,
                                const catalog::Catalog& catalog) {
  // Functions once wrote these in keys as each writer's session did.
  const auto is_float_or_date = [&](ColumnPosition at) {
    using enum types::TypeId;
    return std::ranges::count(std::array{kFloat4, kFloat8, kDate, kTimestamp, kTimestampTz},
                              table.columns[at].type.id) != 0;
  };
  return only_a_correction_explains(
      table, index,
      has_a_correction(table, index, catalog) || std::ranges::any_of(index.uses, is_float_or_date),
      catalog);
}

bool may_fail_by_a_correction(const Table& table, const catalog::Check& check,
                              const catalog::Catalog& catalog) {
  const Index as_key{.predicate_sql = check.sql};
  return only_a_correction_explains(table, as_key, has_a_correction(table, check, catalog),
                                    catalog) &&
         !may_have_been_replaced(as_key, check.oid, catalog);
}

bool is_right_in_some_zone(Edit& edit, const Table& table, const Index& index,
                           const KeyTrial& closest) {
  KeyTrials trials(edit, table, index);
  return fits_in_some_zone(closest.settings, [&](const KeySettings& settings) {
    const std::optional<KeyTrial> trial =
        has_all_entries(edit, table, index, settings) ? trials.run(settings) : std::nullopt;
    return trial && trial->is_exact;
  });
}

bool must_regenerate(Edit& edit, const Table& table, ColumnPosition column) {
  const Index as_key{.parts = {{.expression_sql = table.columns[column].generated_sql}}};
  std::optional<ValueTrial> closest;
  for (const KeySettings& settings : KeyTrials(edit, table, as_key).candidates()) {
    const std::optional<ValueTrial> trial = try_values(edit, table, column, settings);
    if (trial && trial->differing == 0) {
      return false;
    }
    if (trial && (!closest || trial->differing < closest->differing)) {
      closest = trial;
    }
  }
  const auto in_doubt = [](std::string_view why) {
    return SqlError(sqlstate::kObjectNotInPrerequisiteState, "{}", why);
  };
  if (!closest) {
    throw in_doubt("its expression fails under all the settings that are known");
  }
  if (!catalog::calls_routines(as_key)) {
    return true;
  }
  const auto changes_with = [&](const KeySettings& other) {
    const std::optional<ValueTrial> second = try_values(edit, table, column, other);
    return !second || second->digest != closest->digest;
  };
  const auto fits = [&](const KeySettings& other) {
    const auto trial = try_values(edit, table, column, other, Extent::kToFirstDifference);
    return trial && trial->differing == 0;
  };
  if (std::ranges::any_of(under_other_dates(closest->settings), changes_with) &&
      fits_in_some_zone(closest->settings, fits)) {
    return false;
  }
  throw in_doubt("its function gives other values now, and the stored ones may be the only copy");
}

}  // namespace baton::sql::ddl
