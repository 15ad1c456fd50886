#include "cluster/recovery/fresh_start.h"

#include <gtest/gtest.h>

namespace baton::cluster {
namespace {

using pages::ShardSet;

constexpr std::uint64_t kMegabyte = 1 << 20;
constexpr log::EpochStart kFirst{Epoch{1}, log::kLogStart};

Inventory voter_with(log::History durable) {
  return {.sound = true, .durable = std::move(durable)};
}

TEST(FreshStart, ALogIsGivenUpOnlyIfTwoVotersHaveAllOfIt) {
  const KnownPast own{.history = {{kFirst}, Lsn{9000}}, .saved = Lsn{8000}};
  const Inventory level = voter_with(own.history);
  const auto suffices = [&](const Inventory& second) {
    return is_log_on_two_voters(own, {level, second});
  };
  EXPECT_TRUE(suffices(level));
  EXPECT_TRUE(suffices(voter_with({{kFirst, {Epoch{2}, Lsn{8500}}}, Lsn{8600}})));

  EXPECT_FALSE(suffices(voter_with({{kFirst}, Lsn{8999}}))) << "it may have acknowledged the rest";
  EXPECT_FALSE(suffices(voter_with({{kFirst, {Epoch{2}, Lsn{7000}}}, Lsn{9900}})));
  EXPECT_FALSE(
      suffices(voter_with({{kFirst, {Epoch{2}, Lsn{7000}}}, Lsn{9900}, {{Epoch{2}, Lsn{7000}}}})));
  EXPECT_FALSE(suffices({.sound = false, .durable = own.history}));
  EXPECT_FALSE(suffices({.sound = true, .page_server = true, .durable = own.history}));
}

TEST(FreshStart, AShardIsGivenUpOnlyIfTwoSoundServersHaveIt) {
  const auto server = [](std::uint64_t shards, bool sound = true) {
    return Inventory{.sound = sound, .page_server = true, .shards = ShardSet{shards}};
  };
  const ShardSet own{0b11};
  EXPECT_TRUE(are_shards_on_two_others(own, {server(0b111), server(0b01), server(0b10)}));
  EXPECT_FALSE(are_shards_on_two_others(own, {server(0b11), server(0b01)}));
  EXPECT_FALSE(are_shards_on_two_others(own, {server(0b11), server(0b11, false)}));
  EXPECT_TRUE(are_shards_on_two_others(ShardSet::kNone, {}));
}

TEST(FreshStart, ACopyMustBeMuchSmallerAndFit) {
  const Inventory own{.page_bytes = 500 * kMegabyte, .shards = ShardSet{0xffff'ffff}};
  const auto primary = [](std::uint64_t megabytes) {
    return Inventory{.sound = true, .leads = true, .page_bytes = megabytes * kMegabyte};
  };
  const auto server = [](std::uint64_t megabytes) {
    return Inventory{.sound = true, .page_bytes = megabytes * kMegabyte, .shards = ShardSet::kAll};
  };
  EXPECT_TRUE(is_copy_smaller(own, 600 * kMegabyte, {primary(400)}));
  EXPECT_FALSE(is_copy_smaller(own, 600 * kMegabyte, {primary(450)}));
  EXPECT_FALSE(is_copy_smaller(own, 510 * kMegabyte, {primary(400)}));
  EXPECT_TRUE(is_copy_smaller(own, 600 * kMegabyte, {primary(0), server(800)}));
  EXPECT_FALSE(is_copy_smaller(own, 600 * kMegabyte, {primary(0), server(1000)}));
  EXPECT_FALSE(is_copy_smaller(own, 600 * kMegabyte, {server(0)}));
}

TEST(FreshStart, ACopyMustFitEachOfTwoDevices) {
  const Inventory own{.page_bytes = 900 * kMegabyte, .log_bytes = 900 * kMegabyte};
  const Inventory primary{
      .leads = true, .page_bytes = 400 * kMegabyte, .log_bytes = 200 * kMegabyte};
  EXPECT_TRUE(is_copy_smaller(own, 600 * kMegabyte, {primary}, 400 * kMegabyte));
  EXPECT_FALSE(is_copy_smaller(own, 500 * kMegabyte, {primary}, 9000 * kMegabyte));
  EXPECT_FALSE(is_copy_smaller(own, 9000 * kMegabyte, {primary}, 300 * kMegabyte));
}

}  // namespace
}  // namespace baton::cluster
