// Abseil evaluates such rules only as the footer of a zone file (RFC 8536), so we hand it a file
// that has nothing else, through its hook for other sources of zones.
#include "types/datetime/rule_zone.h"

#include <absl/container/flat_hash_set.h>
#include <absl/time/internal/cctz/include/cctz/zone_info_source.h>
#include <re2/re2.h>

#include <mutex>

#include "types/datetime/calendar.h"

namespace baton::types {
namespace {

using absl::time_internal::cctz::ZoneInfoSource;

constexpr std::string_view kNamePrefix = "rule:";  // Then the offset, a space and the rule.
constexpr std::size_t kMaxRules = 1000;

class RuleFile final : public ZoneInfoSource {
 public:
  explicit RuleFile(std::string_view rule) {
    const std::string_view offset = take_while(rule, [](char c) { return c != ' '; });
    take(rule, ' ');
    parse_whole(offset, &standard_offset_);
    append_header(0);
    append_only_type();
    append_header(1);
    // The footer rules from the last transition on. Abseil needs that to be within 400 years of
    // 1970.
    append_big_endian(days_from_civil({1600, 1, 1}) * 86'400 + kUnixSecondsAtEpoch, bytes_);
    bytes_ += '\0';
    append_only_type();
    bytes_ += fmt::format("\n{}\n", rule);
    rest_ = bytes_;
  }

  std::size_t Read(void* to, std::size_t size) override {
    const std::size_t copied = rest_.copy(static_cast<char*>(to), size);
    rest_.remove_prefix(copied);
    return copied;
  }
  int Skip(std::size_t size) override {
    rest_.remove_prefix(std::min(size, rest_.size()));
    return 0;
  }

 private:
  void append_header(std::int32_t transitions) {
    bytes_.append("TZif2").append(15, '\0');
    for (const std::int32_t count : {0, 0, 0, transitions, 1, 1}) {
      append_big_endian(count, bytes_);
    }
  }
  // With no daylight saving, and an empty abbreviation.
  void append_only_type() {
    append_big_endian(standard_offset_, bytes_);
    bytes_.append(3, '\0');
  }

  std::int32_t standard_offset_ = 0;
  std::string bytes_;
  std::string_view rest_;
};

std::unique_ptr<ZoneInfoSource> open_zone(
    const std::string& name,
    const std::function<std::unique_ptr<ZoneInfoSource>(const std::string&)>& open_file) {
  return name.starts_with(kNamePrefix) ? std::make_unique<RuleFile>(name.substr(kNamePrefix.size()))
                                       : open_file(name);
}

void count_rule(const std::string& name) {
  static std::mutex mutex;
  static absl::flat_hash_set<std::string> names;
  const std::scoped_lock lock(mutex);
  if (names.size() == kMaxRules && !names.contains(name)) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "this node has already loaded {} time zones that are given by rules", kMaxRules);
  }
  names.insert(name);
}

}  // namespace

std::optional<absl::TimeZone> load_rule_zone(std::string_view rule, int standard_offset) {
  static const RE2 shape(fmt::format("{0}{1}{0}(?:{1})?(?:{2}{2})?",
                                     "(?:[A-Z]{3,9}|<[-+\\w]{1,9}>)", "[-+]?[\\d:]{1,8}",
                                     ",[JM]?[\\d.]{1,6}(?:/[-+]?[\\d:]{1,9})?"));
  const std::string upper = to_upper(rule);
  if (!RE2::FullMatch(upper, shape)) {
    return std::nullopt;
  }
  const std::string name =
      fmt::format("{}{} {}{}", kNamePrefix, standard_offset, upper,
                  upper.find(',') == std::string::npos ? ",M3.2.0,M11.1.0" : "");
  count_rule(name);
  absl::TimeZone zone;
  return absl::LoadTimeZone(name, &zone) ? std::optional(zone) : std::nullopt;
}

}  // namespace baton::types

namespace absl {
ABSL_NAMESPACE_BEGIN
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): Abseil declares it so.
time_internal::cctz_extension::ZoneInfoSourceFactory
    time_internal::cctz_extension::zone_info_source_factory = baton::types::open_zone;
ABSL_NAMESPACE_END
}  // namespace absl
