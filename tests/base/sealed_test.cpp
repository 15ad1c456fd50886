#include "base/sealed.h"

#include <gtest/gtest.h>

#include "base/crypto.h"

namespace baton {
namespace {

TEST(Sealed, OpensOnlyUnchangedAndWithItsKey) {
  const std::string key = sha256("key");
  const std::string sealed = seal(key, "a verifier");
  EXPECT_EQ(unseal(key, sealed), "a verifier");
  EXPECT_EQ(sealed.find("verifier"), std::string::npos);
  EXPECT_EQ(unseal(sha256("another"), sealed), std::nullopt);
  for (std::size_t at = 0; at < sealed.size(); ++at) {
    std::string changed = sealed;
    changed[at] ^= 1;
    EXPECT_EQ(unseal(key, changed), std::nullopt);
    EXPECT_EQ(unseal(key, sealed.substr(0, at)), std::nullopt);
  }
}

}  // namespace
}  // namespace baton
