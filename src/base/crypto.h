// The few cryptographic primitives that several layers use. A failure of the library is fatal.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace baton {

inline constexpr std::size_t kSha256Bytes = 32;

std::string sha256(std::string_view data);
std::string hmac_sha256(std::string_view key, std::string_view data);

// Takes the same time wherever they differ.
bool secrets_equal(std::string_view a, std::string_view b);

// Both are fit for secrets. The second is twice as long.
std::string random_bytes(std::size_t count);
std::string random_hex(std::size_t bytes);

}  // namespace baton
