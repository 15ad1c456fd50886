// The exchange is the example in RFC 7677, section 3.
#include "pgwire/scram.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/error.h"

namespace baton::pgwire {
namespace {

constexpr const char* kServerNonce = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
constexpr const char* kFirst = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
constexpr const char* kFinal =
    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,"
    "p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";

Verifier verifier_of(std::string_view password) {
  std::string salt;
  absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt);
  return Verifier::derive(password, salt, 4096);
}

TEST(Scram, AcceptsTheRightPassword) {
  const Verifier verifier = verifier_of("pencil");
  ScramExchange exchange(verifier, kServerNonce);
  exchange.challenge(kFirst);
  EXPECT_EQ(exchange.verify(kFinal), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

TEST(Scram, RefusesAnotherPasswordAndARepeatedProof) {
  const Verifier other = verifier_of("pen");
  ScramExchange exchange(other, kServerNonce);
  exchange.challenge(kFirst);
  EXPECT_EQ(exchange.verify(kFinal), std::nullopt);

  const Verifier verifier = verifier_of("pencil");
  ScramExchange later(verifier);
  later.challenge(kFirst);
  EXPECT_THROW(later.verify(kFinal), SqlError);
}

TEST(Scram, ChannelBindingCannotBeStrippedOrMovedToAnotherCertificate) {
  const Verifier verifier = verifier_of("pencil");
  EXPECT_NO_THROW(ScramExchange(verifier).challenge("y,,n=,r=x"));
  EXPECT_THROW(ScramExchange(verifier).challenge("y,,n=,r=x", {.offered = "ours"}), SqlError);
  EXPECT_THROW(ScramExchange(verifier).challenge("n,,n=,r=x", {"ours", true}), SqlError);

  const std::string header = "p=tls-server-end-point,,";
  ScramExchange exchange(verifier, "y");
  exchange.challenge(header + "n=,r=x", {"ours", true});
  const auto bound_to = [&](const std::string& hash) {
    return "c=" + absl::Base64Escape(header + hash) + ",r=xy,p=" + std::string(43, 'A');
  };
  EXPECT_NO_THROW(exchange.verify(bound_to("ours")));
  EXPECT_THROW(exchange.verify(bound_to("theirs")), SqlError);
}

TEST(Scram, RefusesEveryTruncatedMessage) {
  const Verifier verifier = verifier_of("pencil");
  ScramExchange exchange(verifier, kServerNonce);
  exchange.challenge(kFirst);
  // Base64's padding is optional, so the last byte can go.
  for (std::size_t size = 0; size + 1 < std::string_view(kFinal).size(); ++size) {
    EXPECT_THROW(exchange.verify({kFinal, size}), SqlError) << size;
  }
  EXPECT_THROW(ScramExchange(verifier).challenge("p=tls-unique,,n=,r=x"), SqlError);
  EXPECT_THROW(Verifier::parse("pencil"), SqlError);
}

}  // namespace
}  // namespace baton::pgwire
