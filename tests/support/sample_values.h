// Seeded values of every type, rich in edge cases, and seeded damage to their encodings.
#pragma once

#include <fmt/format.h>

#include <map>
#include <random>
#include <string>
#include <vector>

#include "base/error.h"
#include "types/array.h"
#include "types/io.h"

namespace baton::test {

class Samples {
 public:
  explicit Samples(std::uint64_t seed) : random_(seed) {
    context.arena = &arena;
    context.zone = types::find_time_zone("America/New_York")->zone;
  }

  // Every type that has samples, and some arrays of them.
  static std::vector<types::TypeId> all_types() {
    using enum types::TypeId;
    std::vector<types::TypeId> ids = {kTextArray, kInt4Array, types::array_of(kNumeric),
                                      types::array_of(kTimestampTz), types::array_of(kJsonb)};
    for (const auto& [id, texts] : seeds()) {
      ids.push_back(id);
    }
    return ids;
  }

  std::size_t below(std::size_t limit) { return random_() % limit; }

  template <typename Items>
  const auto& pick(const Items& items) {
    return items[below(std::size(items))];
  }

  // Never NULL, though an array may hold some.
  types::Value value(types::TypeId type) {
    if (types::is_array(type)) {
      std::vector<types::Value> elements(below(4));
      for (types::Value& element : elements) {
        element = below(4) == 0 ? element : value(types::element_of(type));
      }
      return types::make_array(types::element_of(type), elements, arena, below(5) == 0 ? -1 : 1);
    }
    for (;;) {
      const std::string& seed = pick(seeds().at(type));
      try {
        const std::string_view text = arena.copy(below(2) == 0 ? seed : damage(seed));
        types::check_utf8(text);
        return types::from_text(text, type, context);
      } catch (const SqlError&) {
        continue;
      }
    }
  }

  std::string damage(std::string bytes) {
    static constexpr std::string_view kAlphabet =
        "0123456789019 -+.:,eE\"\\{}[]\t\r\naZ%_\x01\xC3\xFF";
    for (std::size_t changes = 1 + below(3); changes > 0; --changes) {
      const std::size_t at = below(bytes.size() + 1);
      const std::string piece = below(4) == 0 ? bytes.substr(below(bytes.size() + 1), below(9))
                                              : std::string(below(2), pick(kAlphabet));
      bytes.replace(at, below(2), piece);
    }
    return bytes;
  }

  Arena arena;
  types::Context context;

 private:
  static const std::map<types::TypeId, std::vector<std::string>>& seeds() {
    using enum types::TypeId;
    static const std::vector<std::string> strings = {"",
                                                     "a",
                                                     "a ",
                                                     "é€😀",
                                                     "a,b\t\"c\"\\\r\n",
                                                     "\\.",
                                                     "NULL",
                                                     "%a_",
                                                     "(a|b)*",
                                                     "month",
                                                     "hour",
                                                     "epoch",
                                                     "g",
                                                     "Asia/Tokyo",
                                                     "hex",
                                                     "%2$s %-3L",
                                                     "S9,990.9",
                                                     "FMDay DDth Mon YYYY HH24:MI:SS.US OF",
                                                     "2026-01-31",
                                                     "YYYY-MM-DD"};
    static const std::vector<std::string> moments = {
        "2026-03-08 02:30:00", "2026-11-01 01:30:00.25-05", "Jan 8 1999 4:05 PM", "infinity",
        "-infinity",           "4713-01-01 00:00 BC",       "294276-12-30 00:00", "2000-02-29"};
    static const std::vector<std::string> documents = {
        "null",    "[]",           "{}",
        "-1.50e2", R"("a\u00e9")", R"({"a": [1, true, {"": null}], "hour": "x"})"};
    static const std::map<types::TypeId, std::vector<std::string>> by_type = {
        {kBool, {"true", "off"}},
        {kChar, {"a", "", "\\377"}},
        {kInt2, {"0", "-1", "32767", "-32768"}},
        {kInt4, {"0", "1", "-1", "12", "2147483647", "-2147483648"}},
        {kInt8, {"0", "-1", "100", "9223372036854775807", "-9223372036854775808"}},
        {kOid, {"0", "4294967295"}},
        {kLsn, {"0/0", "16/B374D848"}},
        {kFloat4, {"0", "-0", "1.5", "3.4e38", "1e-45", "nan", "-inf"}},
        {kFloat8, {"0", "-0", "0.5", "-2", "1.7e308", "5e-324", "nan", "inf"}},
        {kNumeric,
         {"0", "0.00", "1", "1.0", "-1.005", "1e-30", "9223372036854775807", "nan", "inf", "-inf",
          "-922337203685477580.8", "123456789012345678901234567890.1230"}},
        {kText, strings},
        {kVarchar, strings},
        {kBpchar, strings},
        {kName, strings},
        {kBytea, {"", "\\x00", "\\x0001", "\\x01ff02", "a\\000"}},
        {kInet, {"10.0.0.1", "10.0.0.1/8", "10.128.0.0/9", "::1", "2001:db8::1/64", "0.0.0.0/0"}},
        {kCidr, {"10.0.0.0/8", "10.0.0.1/32", "2001:db8::/32"}},
        {kBit, {"0", "1", "101", "111100001"}},
        {kVarbit, {"", "0", "10", "111100001"}},
        {kInt4Range, {"empty", "[1,5)", "[5,6)", "(,3)", "[2,)", "(,)", "[0,2147483647)"}},
        {kNumRange, {"empty", "[1.5,2]", "(1.50,2)", "[2,2]", "(,2]"}},
        {kDateRange, {"[2026-01-01,2026-02-01)", "[2026-01-31,infinity]", "(-infinity,)"}},
        {kTsTzRange, {"[2026-01-01 10:00+02,2026-02-01)", "(,infinity]"}},
        {kUuid, {"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000000000000000000000000100"}},
        {kDate, moments},
        {kTimestamp, moments},
        {kTimestampTz, moments},
        {kTime, {"00:00", "24:00", "4:05:06.789 pm"}},
        {kInterval,
         {"0", "1 mon", "30 days", "-1 day +02:00:00.5", "P1Y2M3DT4H", "2147483647 days",
          "-178956970 years -8 mons", "2562047788:00:54.775807"}},
        {kJson, documents},
        {kJsonb, documents}};
    return by_type;
  }

  std::mt19937_64 random_;
};

}  // namespace baton::test
