// How long the process has waited for each thing, for monitoring. Thread-safe.
//
// Every `Waiting` is counted by itself, so a new kind of wait needs nothing here.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "runtime/time_histogram.h"

namespace baton::runtime {

// By the event's type and name.
using WaitTimes = std::map<std::pair<std::string_view, std::string_view>, TimeHistogram::Totals>;
WaitTimes wait_times();

// The seconds that living threads have been ready to run but had no core, by their name without
// its number. Reads /proc.
std::map<std::string, double> seconds_without_core();

}  // namespace baton::runtime
