#include "server/depot/envelope.h"

#include <gtest/gtest.h>

#include <random>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::server {
namespace {

constexpr std::size_t kHeaderBytes = 50;

class TextReader : public Depot::Reader {
 public:
  explicit TextReader(std::string_view text) : text_(text) {}
  std::size_t read(std::span<char> into) override {
    const std::size_t bytes = text_.copy(into.data(), into.size());
    text_.remove_prefix(bytes);
    return bytes;
  }

 private:
  std::string_view text_;
};

class Envelope : public testing::TestWithParam<bool> {
 protected:
  std::string open(std::string_view file, const std::string& name = "file") const {
    TextReader reader(file);
    return EnvelopeReader(key_, *depot_, name, reader).read_rest();
  }
  bool is_damaged(std::string_view file, const std::string& name = "file") const {
    try {
      open(file, name);
      return false;
    } catch (const SqlError& error) {
      return error.state == sqlstate::kDataCorrupted;
    }
  }

  const EnvelopeKey key_{GetParam() ? std::string(32, 'k') : ""};
  const std::unique_ptr<Depot> depot_ = Depot::open({"unused"});
};

TEST_P(Envelope, GivesBackAnyLength) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const std::size_t length : {0, 1, (256 << 10) - 1, 256 << 10, (256 << 10) + 1, 1 << 20}) {
    std::string text(length, '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    const std::string_view whole = text;
    EXPECT_TRUE(open(put_in_envelope(key_, "file", whole.substr(0, length / 3),
                                     whole.substr(length / 3))) == text);
  }
}

TEST_P(Envelope, AnyChangeOrCutIsDamage) {
  const std::string file = put_in_envelope(key_, "file", std::string(600 << 10, 'a'));
  ASSERT_LT(file.size(), 400);
  for (std::size_t at = 0; at < file.size(); ++at) {
    std::string changed = file;
    changed[at] ^= 1;
    EXPECT_TRUE(is_damaged(changed)) << at;
    EXPECT_TRUE(is_damaged(file.substr(0, at))) << at;
  }
  EXPECT_TRUE(is_damaged(file + "a"));
  EXPECT_TRUE(is_damaged(file, "another name"));
}

TEST_P(Envelope, FramesCannotBeMovedDroppedOrMadeTheLast) {
  const std::string file = put_in_envelope(key_, "file", std::string(600 << 10, 'a'));
  std::vector<std::string> frames;
  for (std::size_t at = kHeaderBytes; at < file.size(); at += frames.back().size()) {
    frames.push_back(file.substr(at, 4 + load<std::uint32_t>(&file[at]) / 2));
  }
  ASSERT_EQ(frames.size(), 3);
  const std::string header = file.substr(0, kHeaderBytes);
  EXPECT_FALSE(is_damaged(header + frames[0] + frames[1] + frames[2]));
  EXPECT_TRUE(is_damaged(header + frames[1] + frames[0] + frames[2]));
  EXPECT_TRUE(is_damaged(header + frames[0] + frames[2]));
  frames[0][0] |= 1;
  EXPECT_TRUE(is_damaged(header + frames[0]));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutAKey, Envelope, testing::Bool());

}  // namespace
}  // namespace baton::server
