#include <limits>
#include <tuple>

#include "catalog/fixture.h"

namespace baton::catalog {
namespace {

using types::TypeId;
using types::Value;

bool within(const txn::KeyRange& range, std::string_view key) {
  return key >= range.lower && (!range.upper || key < *range.upper);
}

std::vector<Value> samples(TypeId type) {
  if (type == TypeId::kInt8) {
    return {Value::of_int(std::numeric_limits<std::int64_t>::min()), Value::of_int(-1),
            Value::of_int(0), Value::of_int(255),
            Value::of_int(std::numeric_limits<std::int64_t>::max())};
  }
  return {Value::of_bytes(""), Value::of_bytes("a"), Value::of_bytes("a\xFF"),
          Value::of_bytes("ab"), Value::of_bytes("\xFF\xFF")};
}

// Type, descending, NULLs first, nullable.
class Ranges : public testing::TestWithParam<std::tuple<TypeId, bool, bool, bool>> {};

TEST_P(Ranges, HoldExactlyTheValuesWithinTheirBounds) {
  const auto [type, descending, nulls_first, nullable] = GetParam();
  const IndexPart part{0, "", type, descending, nulls_first, nullable};
  const Index index{.parts = {part, part}};
  const auto compare = types::ordering_of(type).compare;
  std::vector<Value> values = samples(type);
  std::vector<std::optional<Bound>> bounds{std::nullopt};
  for (const Value value : values) {
    bounds.insert(bounds.end(), {Bound{value, true}, Bound{value, false}});
  }
  if (nullable) {
    values.push_back(Value::null());
  }
  const auto admits = [&](const std::optional<Bound>& bound, Value value, int side) {
    return !bound ||
           (!value.is_null() && compare(value, bound->value) * side >= (bound->inclusive ? 0 : 1));
  };

  RangeBuilder builder;
  for (const auto& low : bounds) {
    for (const auto& high : bounds) {
      for (const Value first : values) {
        for (const Value second : values) {
          std::string key;
          append_key(index, std::array{first, second}, key);
          key += "\xFF row key";
          ASSERT_EQ(within(builder.build(index, {}, low, high), key),
                    admits(low, first, 1) && admits(high, first, -1));
          for (const Value prefix : values) {
            ASSERT_EQ(
                within(builder.build(index, {&prefix, 1}, low, high), key),
                prefix.identical(first) && admits(low, second, 1) && admits(high, second, -1));
          }
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Ranges,
                         testing::Combine(testing::Values(TypeId::kInt8, TypeId::kBytea),
                                          testing::Bool(), testing::Bool(), testing::Bool()));

TEST(IndexEntry, DoesNotRepeatAPrimaryKeyThatItEndsWith) {
  const IndexPart id{.column = 0, .type = TypeId::kInt8, .nullable = false};
  const IndexPart account{.column = 1, .type = TypeId::kInt8};
  const Table table{.indexes = {{.parts = {id}, .constraint = IndexConstraint::kPrimaryKey},
                                {.parts = {account, id}}}};
  std::string row_key;
  append_key(table.indexes[0], std::array{Value::of_int(7)}, row_key);
  std::string buffer;
  const txn::Entry entry =
      IndexEntryBuilder(table, table.indexes[1])
          .build(std::array{Value::of_int(3), Value::of_int(7)}, row_key, buffer);
  EXPECT_EQ(entry.key.size(), 1 + 8 + 8);
  EXPECT_EQ(row_key_of(table.indexes[1], entry), row_key);
}

}  // namespace
}  // namespace baton::catalog
