// What one node knows of the lenders that it has lines to.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "paging/messages.h"

namespace baton::paging {

struct Sighting {
  std::optional<Report> report;  // The last that came from its present process.
  bool connected = false;
  Duration silent{};   // Since that report, or since the line was made.
  Duration stalled{};  // Since its replay last moved.
};

using Sightings = std::map<std::string, Sighting>;

}  // namespace baton::paging
