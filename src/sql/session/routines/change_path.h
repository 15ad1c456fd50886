// What a plan does with a slot's changes between reading them and giving its rows.
#pragma once

#include <optional>

#include "sql/plan/plan.h"

namespace baton::sql::routines {

struct ChangePath {
  // Whether it reads further than the row that it gives.
  enum class Lead : std::uint8_t { kNone, kOnlyByReadingAll, kAny };

  Lead lead = Lead::kNone;
  bool has_other_effects = false;
  std::optional<std::size_t> position;  // The column that has each row's `lsn`.
};

ChangePath change_path(const plan::Plan& plan);

}  // namespace baton::sql::routines
