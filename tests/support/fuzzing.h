// For tests that feed a decoder damaged bytes. BATON_FUZZ_SEED=N makes them try others.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <string>

namespace baton::test {

inline std::uint64_t fuzz_seed(std::uint64_t own) {
  const char* const chosen = std::getenv("BATON_FUZZ_SEED");
  return own + (chosen != nullptr ? std::stoull(chosen) * 1000 : 0);
}

// Half the damage goes to the first bytes, which say how to read the rest.
std::string mutated(std::string bytes, auto& random) {
  const std::size_t at =
      random() % (random() % 2 == 0 ? bytes.size() : std::min(bytes.size(), 40UL));
  switch (random() % 4) {
    case 0:
      return bytes.substr(0, at);
    case 1:
      return bytes.insert(at, 1 + random() % 10, '\xff');
    case 2:
      return bytes.erase(at, 1 + random() % 4);
    default:
      bytes[at] = static_cast<char>(bytes[at] ^ (1 + random() % 255));
      return bytes;
  }
}

}  // namespace baton::test
