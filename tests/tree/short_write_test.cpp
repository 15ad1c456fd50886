#include "tree/short_write.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "log/file_format.h"
#include "support/fuzzing.h"
#include "tree/write_record.h"

namespace baton::tree {
namespace {

bool can_decode(log::RecordType type, const std::string& bytes) {
  const std::vector<char> exact(bytes.begin(), bytes.end());
  log::Record record;
  record.type = type;
  record.payload = {exact.data(), exact.size()};
  return log::is_undamaged([&] {
    std::string buffer;
    std::string again;
    WriteRecord::decode(record, buffer).encode(again);
  });
}

TEST(ShortWrite, GivesBackEveryRecordInEachFormAndOutlivesFuzzedOnes) {
  std::mt19937_64 random(test::fuzz_seed(1));
  const auto often = [&] { return random() % 4 != 0; };
  const auto number = [&] { return random() >> random() % 64; };
  const auto bytes = [&](std::size_t most) {
    std::string made(random() % most, '\0');
    for (const auto zeros = random() % 6; char& byte : made) {
      byte = static_cast<char>(random() % 5 < zeros ? 0 : random());
    }
    return made;
  };
  std::set<int> forms;
  std::mt19937 damage(test::fuzz_seed(2));
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string key = often() ? std::string(random() % 2, 1) : bytes(40);
    for (auto integers = random() % 5; integers > 0; --integers) {
      ByteWriter(key).fixed(__builtin_bswap64(number()) ^ 0x80);
    }
    const std::string delta = often() ? bytes(200) : "";
    const std::string change = often() ? bytes(300) : "";
    Version version{
        .writer = TxnId{number()}, .tree = TreeId{number()}, .key = key, .delta = delta};
    if (often()) {
      version.may_leave_tombstone = !often();
      version.replaced = {.writer = TxnId{often() ? 0 : number()},
                          .flags = static_cast<std::uint8_t>(random() % 3 * Stamp::kOnSavedRow)};
      version.is_base = !often();
      version.anchor = version.is_base ? std::optional(Anchor{}) : std::nullopt;
    }
    std::string encoded;
    version.encode(encoded);
    const Stamp stamp{.statement = static_cast<std::uint32_t>(often() ? random() % 10 : number()),
                      .flags = static_cast<std::uint8_t>(random() % 3 * Stamp::kOnSavedRow),
                      .depth = static_cast<std::uint8_t>(random() % 3)};
    std::string record;
    WriteRecord{PageId{number()}, round % 300, VersionAddress{number()}, stamp, version,
                encoded,          change}
        .encode(record);

    std::string logged = record;
    if (shorten_write(logged)) {
      ASSERT_LT(logged.size(), record.size());
      forms.insert(static_cast<std::uint8_t>(logged[0]) >> 5);
      refused += can_decode(log::RecordType::kShortWrite, test::mutated(logged, damage)) ? 0 : 1;
      restore_write(std::string(logged), logged);
    }
    ASSERT_EQ(logged, record) << round;
    refused += can_decode(log::RecordType::kWrite, test::mutated(record, damage)) ? 0 : 1;
  }
  EXPECT_EQ(forms.size(), 7U);
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace baton::tree
