// A time zone as a plain value.
//
// Invariant: only the system's named zones are loaded through Abseil, which keeps each for good.
// Offsets and rules, of which clients can make up any number, live in the value alone.
#pragma once

#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace baton::types {

// Offsets are seconds east of UTC. Times are seconds since 2000-01-01.
class TimeZone {
 public:
  TimeZone() = default;  // UTC.
  explicit TimeZone(absl::TimeZone named) : named_(named) {}
  static TimeZone fixed(int offset, std::string abbreviation = {});
  // A POSIX rule with daylight saving, such as "EET-2EEST,M3.5.0/3,M10.5.0/4", or nothing if it is
  // malformed. One without dates gets those of the United States. It applies from 1600 on.
  static std::optional<TimeZone> from_rule(std::string_view rule);

  // What an abbreviation stands for in this named zone: the offset that it had when it was last in
  // use, or before that its first. So MSK has no summer time. One that the zone's data never uses
  // stands for the zone.
  TimeZone as_abbreviated(std::string_view abbreviation) const;
  TimeZone unabbreviated() const { return uses_ && named_ ? TimeZone(*named_) : *this; }

  // Whether a time of day needs a date too.
  bool has_changes() const;
  int offset_at(std::int64_t instant) const {
    return named_ || rule_ ? changing_offset_at(instant) : offset_;
  }
  // A skipped local time is read with the offset before the change, a repeated one with that after.
  int offset_of_local(std::int64_t local) const;
  std::string abbreviation_at(std::int64_t instant) const;

 private:
  using Name = std::array<char, 10>;  // Ends in a zero.

  // When the clocks change in each year.
  struct Change {
    static std::optional<Change> take_from(std::string_view& text);
    std::int64_t local_time_in(std::int64_t year) const;

    std::int32_t time = 0;
    std::int16_t day = 0;  // Of the week if there is a month, else of the year.
    std::int8_t month = 0;
    std::int8_t week = 0;
    bool skips_leap_day = false;
  };

  struct Rule {
    Name standard_name{};
    Name daylight_name{};
    int daylight_offset = 0;
    Change start;
    Change end;
  };

  struct Use {
    std::int64_t start;
    int offset;
  };

  int changing_offset_at(std::int64_t instant) const;
  bool is_daylight_at(std::int64_t instant) const;

  std::optional<absl::TimeZone> named_;
  int offset_ = 0;  // The standard one, if there is a rule.
  std::optional<Rule> rule_;
  std::shared_ptr<const std::vector<Use>> uses_;  // Of an abbreviation in `named_`, in order.
  std::string fixed_name_ = "UTC";
};

}  // namespace baton::types
