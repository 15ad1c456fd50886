// What one node knows of the lenders that it has lines to.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "paging/messages.h"

namespace baton::paging {

// A server that is silent or stalled for this long has its shards rebuilt elsewhere.
inline constexpr Duration kAbsenceLimit = std::chrono::seconds(10);

struct Sighting {
  std::optional<Report> report;  // The last that came from its present process.
  bool connected = false;
  Duration silent{};  // Since that report, or since the line was made.
  // Since its replay last moved or was level with the saved log. A process that follows one which
  // never got level counts from that one's start, until it is level or has lasted.
  Duration stalled{};
};

using Sightings = std::map<std::string, Sighting>;

}  // namespace baton::paging
