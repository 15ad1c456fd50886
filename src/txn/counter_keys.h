// How the keys start that this layer stores among the counters. No counter's key starts as any
// does.
#pragma once

#include <string_view>

namespace baton::txn {

inline constexpr std::string_view kOutcomePrefix = "\xff\xff";  // Alone, or followed by a zero.
inline constexpr std::string_view kDebtPrefix = "\xff\xff\x01";
inline constexpr std::string_view kPastPrefix = "\xff\xff\x02";

}  // namespace baton::txn
