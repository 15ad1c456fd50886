// The settings under which an index is built when no user has asked for that. A function's body can
// depend on the search path, the time zone and the order of dates, and an index does not record
// which ones its writers have. Its entries are the evidence: the right settings give them again.
#pragma once

#include <array>

#include "sql/ddl/edit.h"
#include "sql/exec/row_expression.h"

namespace baton::sql::ddl {

using exec::KeySettings;

// What a table's rows give for an index under some settings.
struct KeyTrial {
  KeySettings settings;
  std::uint64_t digest = 0;  // Of all the entries.
  std::size_t found = 0;     // How many of the first few the index has.
  bool is_exact = false;     // They are just those that it has.
};

// The caller holds the table's exclusive lock. A trial leaves nothing behind.
class KeyTrials {
 public:
  // `index` may be a partition key, which has no entries to try.
  KeyTrials(Edit& edit, const Table& table, const Index& index)
      : edit_(edit), table_(table), index_(index) {}

  // Those that its writers may have, the likeliest first.
  std::vector<KeySettings> candidates() const;

  // Nothing if the expressions fail.
  std::optional<KeyTrial> run(const KeySettings& settings);
  // The candidates that are exact, or else the one that comes closest, if any works.
  std::vector<KeyTrial> best();

  bool depends_on_dates(const KeyTrial& trial);  // On the time zone, or the order of fields.

 private:
  std::vector<std::string> likely_paths() const;
  bool changes_with(const KeyTrial& trial, const KeySettings& other);

  Edit& edit_;
  const Table& table_;
  const Index& index_;
  std::optional<std::uint64_t> stored_digest_;
};

// The same path with two other time zones and orders of dates. The zones never have the same day.
std::array<KeySettings, 2> under_other_dates(const KeySettings& settings);

void run_under(Edit& edit, const KeySettings& settings, absl::FunctionRef<void()> work);
// The same, but it undoes the work. False if a function or the data made that fail.
bool works_under(Edit& edit, const KeySettings& settings, absl::FunctionRef<void()> work);

}  // namespace baton::sql::ddl
