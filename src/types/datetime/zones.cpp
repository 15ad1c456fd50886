// Finds time zones. Only names that the system's zone folder lists ever reach the file system.
#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <filesystem>

#include "runtime/task.h"
#include "types/context.h"
#include "types/datetime/calendar.h"

namespace baton::types {
namespace {

constexpr std::string_view kZoneFolder = "/usr/share/zoneinfo";
constexpr int kMaxOffsetSeconds = 24 * 3600;

// Minutes east of UTC. These mean the same all year, even where a zone has the same name.
constexpr std::pair<std::string_view, int> kAbbreviations[] = {
    {"z", 0},       {"zulu", 0},    {"ut", 0},     {"utc", 0},    {"gmt", 0},    {"wet", 0},
    {"bst", 60},    {"cet", 60},    {"cest", 120}, {"eet", 120},  {"eest", 180}, {"ist", 120},
    {"msk", 180},   {"sast", 120},  {"hkt", 480},  {"sgt", 480},  {"jst", 540},  {"kst", 540},
    {"awst", 480},  {"acst", 570},  {"aest", 600}, {"aedt", 660}, {"nzst", 720}, {"nzdt", 780},
    {"brt", -180},  {"nst", -210},  {"ast", -240}, {"adt", -180}, {"est", -300}, {"edt", -240},
    {"cst", -360},  {"cdt", -300},  {"mst", -420}, {"mdt", -360}, {"pst", -480}, {"pdt", -420},
    {"akst", -540}, {"akdt", -480}, {"hst", -600}};

absl::flat_hash_map<std::string, std::string> list_zone_names() {
  absl::flat_hash_map<std::string, std::string> names;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kZoneFolder, ignored)) {
    const std::string name = entry.path().lexically_relative(kZoneFolder);
    if (absl::ascii_isupper(name[0]) && entry.is_regular_file(ignored)) {
      names.emplace(to_lower(name), name);
    }
  }
  return names;
}

std::optional<NamedTimeZone> find_named(const std::string& lower_name) {
  thread_local absl::flat_hash_map<std::string, NamedTimeZone> loaded;
  if (lower_name == "utc") {
    return NamedTimeZone{absl::UTCTimeZone(), "UTC"};
  }
  if (const auto found = loaded.find(lower_name); found != loaded.end()) {
    return found->second;
  }
  std::optional<NamedTimeZone> result;
  runtime::run_blocking([&] {
    static const auto names = list_zone_names();
    const auto found = names.find(lower_name);
    if (absl::TimeZone zone; found != names.end() && absl::LoadTimeZone(found->second, &zone)) {
      result = {zone, found->second};
    }
  });
  if (result) {
    loaded.emplace(lower_name, *result);
  }
  return result;
}

// "UTC+3", "<+03>-3" or "+03:00", in which a plus means west of Greenwich.
std::optional<absl::TimeZone> parse_posix(std::string_view text) {
  if (take(text, '<')) {
    take_while(text, [](char c) { return c != '>'; });
    take(text, '>');
  } else {
    take_while(text, absl::ascii_isalpha);
  }
  const bool east = take_sign(text);
  int seconds = 0;
  int unit = 3600;
  for (const std::string_view part : split(text, ':')) {
    int count = 0;
    if (unit == 0 || part.size() > 2 || !parse_whole(part, &count) || !is_digit(part[0])) {
      return std::nullopt;
    }
    seconds += count * unit;
    unit /= 60;
  }
  if (seconds >= kMaxOffsetSeconds) {
    return std::nullopt;
  }
  return absl::FixedTimeZone(east ? seconds : -seconds);
}

NamedTimeZone from_hours(double hours) {
  const auto minutes = static_cast<int>(std::lround(std::fabs(hours) * 60));
  std::string offset = fmt::format("{:02}", minutes / 60);
  if (minutes % 60 != 0) {
    offset += fmt::format(":{:02}", minutes % 60);
  }
  return {absl::FixedTimeZone((hours < 0 ? -60 : 60) * minutes),
          fmt::format(fmt::runtime(hours < 0 ? "<-{0}>+{0}" : "<+{0}>-{0}"), offset)};
}

}  // namespace

std::optional<NamedTimeZone> find_time_zone(std::string_view name) {
  if (double hours = 0; parse_whole(name.substr(name.starts_with('+') ? 1 : 0), &hours)) {
    return std::fabs(hours) < 24 ? std::optional(from_hours(hours)) : std::nullopt;
  }
  if (const auto zone = parse_posix(name)) {
    return NamedTimeZone{*zone, to_upper(name)};
  }
  return find_named(to_lower(name));
}

std::optional<absl::TimeZone> find_zone(std::string_view name) {
  const std::string lower_name = to_lower(name);
  for (const auto& [abbreviation, minutes] : kAbbreviations) {
    if (abbreviation == lower_name) {
      return absl::FixedTimeZone(minutes * 60);
    }
  }
  if (const auto zone = parse_posix(name)) {
    return zone;
  }
  const auto named = find_named(lower_name);
  return named ? std::optional(named->zone) : std::nullopt;
}

}  // namespace baton::types
