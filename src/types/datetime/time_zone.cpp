#include "types/datetime/time_zone.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "types/datetime/calendar.h"

namespace baton::types {
namespace {

constexpr std::int64_t kSecondsPerDay = 86'400;
constexpr int kSecondsPerHour = 3600;
constexpr std::int64_t kFirstYearOfRules = 1600;

absl::Time to_absl(std::int64_t instant) {
  return absl::FromUnixSeconds(instant + kUnixSecondsAtEpoch);
}

// A named zone's offset, if it is the same for days on either side of the instant. Asking the zone
// takes a search and a conversion to civil time, so this remembers the answer for spans of 12 days.
std::optional<int> steady_offset_near(absl::TimeZone zone, std::int64_t instant) {
  constexpr int kSpanBits = 20;
  constexpr std::int64_t kMargin = 2 * kSecondsPerDay;
  struct Span {
    absl::TimeZone zone;
    std::int64_t number = INT64_MIN;
    std::optional<int> offset;
  };
  thread_local std::vector<Span> spans(1024);
  const std::int64_t number = instant >> kSpanBits;
  Span& span = spans[static_cast<std::uint64_t>(number) % 1024];
  if (span.number != number || span.zone != zone) {
    const absl::Time start = to_absl((number << kSpanBits) - kMargin);
    const absl::Time end = to_absl(((number + 1) << kSpanBits) + kMargin);
    // Far in the future Abseil lists no changes, but its yearly rules still tell the ends apart.
    absl::TimeZone::CivilTransition change;
    const bool is_steady = zone.At(start).offset == zone.At(end).offset &&
                           (!zone.NextTransition(start, &change) || zone.At(change.to).trans > end);
    span = {zone, number, is_steady ? std::optional(zone.At(start).offset) : std::nullopt};
  }
  return span.offset;
}

std::optional<int> take_count(std::string_view& text, int least, int most) {
  int count = 0;
  return parse_whole(take_while(text, is_digit), &count) && count >= least && count <= most
             ? std::optional(count)
             : std::nullopt;
}

// "[+-]hh[:mm[:ss]]".
std::optional<int> take_seconds(std::string_view& text, int most_hours) {
  const bool negative = take_sign(text);
  int seconds = 0;
  int unit = kSecondsPerHour;
  do {
    const std::optional<int> count = take_count(text, 0, unit == kSecondsPerHour ? most_hours : 59);
    if (!count) {
      return std::nullopt;
    }
    seconds += *count * unit;
    unit /= 60;
  } while (unit != 0 && take(text, ':'));
  return negative ? -seconds : seconds;
}

bool take_name(std::string_view& text, std::array<char, 10>& name) {
  const bool quoted = take(text, '<');
  const std::string_view found = take_while(text, [&](char c) {
    return absl::ascii_isalpha(c) || (quoted && (is_digit(c) || c == '+' || c == '-' || c == '_'));
  });
  found.copy(name.data(), name.size() - 1);
  return found.size() < name.size() &&
         (quoted ? !found.empty() && take(text, '>') : found.size() >= 3);
}

}  // namespace

// ",Mmonth.week.day", ",Jday" or ",day", and then perhaps "/time".
std::optional<TimeZone::Change> TimeZone::Change::take_from(std::string_view& text) {
  if (!take(text, ',')) {
    return std::nullopt;
  }
  std::optional<int> month = 0;
  std::optional<int> week = 0;
  std::optional<int> day;
  const bool skips_leap_day = take(text, 'J');
  if (skips_leap_day || !take(text, 'M')) {
    day = take_count(text, skips_leap_day ? 1 : 0, 365);
  } else {
    month = take_count(text, 1, 12);
    week = take(text, '.') ? take_count(text, 1, 5) : std::nullopt;
    day = take(text, '.') ? take_count(text, 0, 6) : std::nullopt;
  }
  const std::optional<int> time = take(text, '/') ? take_seconds(text, 167) : 2 * kSecondsPerHour;
  if (!month || !week || !day || !time) {
    return std::nullopt;
  }
  return Change{*time, static_cast<std::int16_t>(*day), static_cast<std::int8_t>(*month),
                static_cast<std::int8_t>(*week), skips_leap_day};
}

std::int64_t TimeZone::Change::local_time_in(std::int64_t year) const {
  const std::int64_t first = days_from_civil({year, std::max<int>(month, 1), 1});
  int later = day;
  if (month != 0) {
    later = (day - weekday(first) + 7) % 7 + 7 * (week - 1);
    later -= later >= days_in_month(year, month) ? 7 : 0;  // The fifth week means the last.
  } else if (skips_leap_day && (day < 60 || days_in_month(year, 2) == 28)) {
    --later;
  }
  return (first + later) * kSecondsPerDay + time;
}

TimeZone TimeZone::fixed(int offset, std::string abbreviation) {
  TimeZone zone;
  zone.offset_ = offset;
  zone.fixed_name_ = std::move(abbreviation);
  return zone;
}

std::optional<TimeZone> TimeZone::from_rule(std::string_view rule) {
  const std::string upper = to_upper(rule) + (rule.find(',') == rule.npos ? ",M3.2.0,M11.1.0" : "");
  std::string_view text = upper;
  Rule read;
  const auto west = take_name(text, read.standard_name) ? take_seconds(text, 24) : std::nullopt;
  if (!west || !take_name(text, read.daylight_name)) {
    return std::nullopt;
  }
  const auto daylight_west =
      text.starts_with(',') ? *west - kSecondsPerHour : take_seconds(text, 24);
  const std::optional<Change> start = Change::take_from(text);
  const std::optional<Change> end = Change::take_from(text);
  if (!daylight_west || !start || !end || !text.empty()) {
    return std::nullopt;
  }
  read.daylight_offset = -*daylight_west;
  read.start = *start;
  read.end = *end;
  TimeZone zone = fixed(-*west);
  zone.rule_ = read;
  return zone;
}

TimeZone TimeZone::as_abbreviated(std::string_view abbreviation) const {
  std::vector<Use> uses;
  absl::Time at = absl::InfinitePast();
  for (absl::TimeZone::CivilTransition change; named_ && named_->NextTransition(at, &change);) {
    at = named_->At(change.to).trans;
    if (const absl::TimeZone::CivilInfo now = named_->At(at); now.zone_abbr == abbreviation) {
      uses.push_back({absl::ToUnixSeconds(at) - kUnixSecondsAtEpoch, now.offset});
    }
  }
  TimeZone zone = *this;
  zone.uses_ = std::make_shared<const std::vector<Use>>(std::move(uses));
  return zone;
}

bool TimeZone::has_changes() const {
  if (uses_) {
    return false;
  }
  absl::TimeZone::CivilTransition change;
  return named_ ? named_->NextTransition(absl::InfinitePast(), &change) : rule_.has_value();
}

// A change may lie a week outside its year, so the neighbouring years count too. Where an end meets
// the next start, daylight saving goes on.
bool TimeZone::is_daylight_at(std::int64_t instant) const {
  if (!rule_) {
    return false;
  }
  const std::int64_t year = civil_from_days(floor_div(instant, kSecondsPerDay)).year;
  const auto latest = [&](const Change& change, int offset_before) {
    for (std::int64_t each = year + 1; each >= kFirstYearOfRules; --each) {
      if (const std::int64_t at = change.local_time_in(each) - offset_before; at <= instant) {
        return std::optional(std::pair(at, each));
      }
    }
    return std::optional<std::pair<std::int64_t, std::int64_t>>();
  };
  return latest(rule_->start, offset_) > latest(rule_->end, rule_->daylight_offset);
}

int TimeZone::changing_offset_at(std::int64_t instant) const {
  if (uses_ && !uses_->empty()) {
    return std::prev(
               std::ranges::upper_bound(uses_->begin() + 1, uses_->end(), instant, {}, &Use::start))
        ->offset;
  }
  if (named_) {
    const std::optional<int> steady = steady_offset_near(*named_, instant);
    return steady ? *steady : named_->At(to_absl(instant)).offset;
  }
  return rule_ && is_daylight_at(instant) ? rule_->daylight_offset : offset_;
}

int TimeZone::offset_of_local(std::int64_t local) const {
  if (const auto steady = named_ && !uses_ ? steady_offset_near(*named_, local) : std::nullopt) {
    return *steady;
  }
  if (named_) {
    const auto found = named_->At(absl::CivilSecond(2000) + local);
    const absl::Time instant =
        found.kind == absl::TimeZone::TimeInfo::SKIPPED ? found.pre : found.post;
    const std::int64_t seconds = absl::ToUnixSeconds(instant) - kUnixSecondsAtEpoch;
    return uses_ && !uses_->empty() ? offset_at(seconds) : static_cast<int>(local - seconds);
  }
  if (!rule_) {
    return offset_;
  }
  // The lesser offset is the one before a gap, and the one after an overlap.
  const auto [lesser, greater] = std::minmax(offset_, rule_->daylight_offset);
  return offset_at(local - greater) == greater && offset_at(local - lesser) != lesser ? greater
                                                                                      : lesser;
}

std::string TimeZone::abbreviation_at(std::int64_t instant) const {
  if (named_) {
    return named_->At(to_absl(instant)).zone_abbr;
  }
  if (rule_) {
    return (is_daylight_at(instant) ? rule_->daylight_name : rule_->standard_name).data();
  }
  return fixed_name_;
}

}  // namespace baton::types
