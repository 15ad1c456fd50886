// What must hold for every value of every type.
#include <gtest/gtest.h>

#include "base/ids.h"
#include "support/sample_values.h"
#include "types/datetime/calendar.h"
#include "types/ordering.h"
#include "types/scan.h"
#include "types/storage.h"

namespace baton::types {
namespace {

constexpr int kRounds = 1500;

class EveryType : public ::testing::TestWithParam<TypeId> {
 protected:
  std::string text(Value value) const {
    return value.is_null() ? "NULL" : to_text(value, type, samples.context);
  }
  std::string binary(Value value) const {
    std::string bytes;
    codec_of(type).write_binary(value, samples.context, bytes);
    return bytes;
  }

  const TypeId type = GetParam();
  test::Samples samples{raw(type)};
};

TEST_P(EveryType, SurvivesEachEncoding) {
  const Storage storage(type);
  for (int round = 0; round < kRounds; ++round) {
    const Value value = samples.value(type);
    const std::string expected = text(value);
    ASSERT_EQ(text(from_text(expected, type, samples.context)), expected);
    ASSERT_EQ(text(from_binary(binary(value), type, samples.context)), expected);

    std::string bytes;
    pack_value(value, bytes);
    ByteReader packed(bytes);
    ASSERT_TRUE(unpack_value(packed).identical(value)) << expected;

    bytes.resize(storage.width());
    if (storage.width() != 0) {
      storage.store_fixed(value, bytes.data());
    }
    ASSERT_EQ(text(storage.width() != 0 ? storage.load_fixed(bytes.data())
                                        : storage.decode(storage.encode(value, samples.arena))),
              expected);
  }
}

// Anything but a SqlError, or a sanitizer's report, fails this.
TEST_P(EveryType, ReadsOrRefusesDamagedInput) {
  int refused = 0;
  for (int round = 0; round < 2 * kRounds; ++round) {
    const bool as_text = round % 2 == 0;
    const Value original = samples.value(type);
    const std::string input = samples.damage(as_text ? text(original) : binary(original));
    std::string printed;
    try {
      if (as_text) {
        check_utf8(input);
      }
      printed = text((as_text ? from_text : from_binary)(input, type, samples.context));
    } catch (const SqlError& error) {
      ASSERT_FALSE(error.state.code.starts_with("XX")) << error.message;
      ++refused;
      continue;
    }
    ASSERT_NO_THROW(check_utf8(printed)) << input;
    ASSERT_NO_THROW(from_text(printed, type, samples.context)) << printed;
  }
  EXPECT_GT(refused, 0);
}

class EveryOrderedType : public EveryType {};

TEST_P(EveryOrderedType, KeysAndHashesAgreeWithComparison) {
  const Ordering& ordering = ordering_of(type);
  for (int round = 0; round < kRounds; ++round) {
    const bool descending = samples.below(2) == 0;
    const KeyColumn column(type, {.nullable = samples.below(2) == 0, .descending = descending});
    const Value left = samples.value(type);
    const Value right = samples.value(type);
    SCOPED_TRACE(text(left) + " and " + text(right));
    std::string left_key;
    std::string right_key;
    column.append(left, left_key);
    column.append(right, right_key);
    const int order = three_way(ordering.compare(left, right), 0) * (descending ? -1 : 1);
    ASSERT_EQ(three_way(left_key.compare(right_key), 0), order);
    if (order == 0) {
      ASSERT_EQ(ordering.hash(left), ordering.hash(right));
    }

    const std::string both = left_key + right_key;
    std::string_view rest = both;
    column.skip(rest);
    ASSERT_EQ(rest, right_key);
    if (column.reversible()) {
      ASSERT_TRUE(column.take(rest, samples.arena).identical(right));
      ASSERT_TRUE(rest.empty());
    }
  }
}

TEST_P(EveryOrderedType, NullsGoWhereTheyAreAsked) {
  for (const bool descending : {false, true}) {
    for (const bool nulls_first : {false, true}) {
      const KeyColumn column(type, {.descending = descending, .nulls_first = nulls_first});
      std::string null_key;
      std::string key;
      column.append(Value::null(), null_key);
      column.append(samples.value(type), key);
      EXPECT_EQ(null_key < key, nulls_first);
    }
  }
}

TEST(Integers, PrintEveryGroupOfDigits) {
  for (std::int64_t group = 0; group < 10000; ++group) {
    for (const std::int64_t value : {group, group * 10001, -group * 1'0001'0001'0001}) {
      ASSERT_EQ(to_text(Value::of_int(value), TypeId::kInt8, {}), std::to_string(value));
    }
  }
}

TEST(Calendar, GivesEachDayItsOwnDate) {
  for (const std::int64_t first :
       {kDateMinusInfinity, -6 * kDaysPerEra, -kDaysPerEra / 2, kDateInfinity}) {
    for (std::int64_t day = first; day <= first + kDaysPerEra; ++day) {
      const CivilDate date = civil_from_days(day);
      ASSERT_TRUE(is_real_date(date) && days_from_civil(date) == day) << day;
    }
  }
}

TEST(StoredJsonb, IsReadWithItsDirectoryOrAsEarlierReleasesWroteIt) {
  const std::string text = R"({"a": ")" + std::string(100, 'x') + R"(", "b": 2})";
  const Storage storage(TypeId::kJsonb);
  Arena arena;
  const Value listed = storage.decode(storage.encode(Value::of_bytes(text), arena));
  EXPECT_NE(listed.annex(), nullptr);
  EXPECT_EQ(listed.copy_to(arena).annex(), nullptr);
  EXPECT_EQ(storage.decode(text).annex(), nullptr);
  EXPECT_TRUE(storage.decode(text).identical(listed));
  EXPECT_EQ(listed.as_bytes(), text);
}

std::vector<TypeId> ordered_types() {
  std::vector<TypeId> types = test::Samples::all_types();
  std::erase(types, TypeId::kJson);
  return types;
}

std::string name_of(const ::testing::TestParamInfo<TypeId>& info) {
  return std::string(type_info(info.param).name);
}

INSTANTIATE_TEST_SUITE_P(Types, EveryType, ::testing::ValuesIn(test::Samples::all_types()),
                         name_of);
INSTANTIATE_TEST_SUITE_P(Types, EveryOrderedType, ::testing::ValuesIn(ordered_types()), name_of);

}  // namespace
}  // namespace baton::types
