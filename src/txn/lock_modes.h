// Which lock modes conflict.
#pragma once

#include <array>
#include <cstdint>

#include "txn/types.h"

namespace baton::txn {

// A row's four modes conflict as four of a table's do.
constexpr LockMode mode_of(TableLock lock) {
  using enum LockMode;
  constexpr std::array kModes{kKeyShare,   kShare,           kTableWrite,  kTableShareUpdate,
                              kTableShare, kTableShareWrite, kNoKeyUpdate, kUpdate};
  return kModes[raw(lock)];
}

class LockModes {
 public:
  constexpr LockModes() = default;
  constexpr LockModes(std::initializer_list<LockMode> modes) {
    for (const LockMode mode : modes) {
      bits_ |= 1 << raw(mode);
    }
  }

  constexpr bool has(LockMode mode) const { return includes({mode}); }
  constexpr bool includes(LockModes others) const { return (others.bits_ & ~bits_) == 0; }
  constexpr bool empty() const { return bits_ == 0; }
  constexpr void add(LockModes others) { bits_ |= others.bits_; }

 private:
  std::uint8_t bits_ = 0;
};

constexpr LockModes list_barred_by(LockMode mode) {
  using enum LockMode;
  switch (mode) {
    case kKeyShare:
      return {kUpdate};
    case kShare:
      return {kNoKeyUpdate, kUpdate};
    case kTableWrite:
      return {kTableShare, kTableShareWrite, kNoKeyUpdate, kUpdate};
    case kTableShareUpdate:
      return {kTableShareUpdate, kTableShare, kTableShareWrite, kNoKeyUpdate, kUpdate};
    case kTableShare:
      return {kTableWrite, kTableShareUpdate, kTableShareWrite, kNoKeyUpdate, kUpdate};
    case kTableShareWrite:
      return {kTableWrite, kTableShareUpdate, kTableShare, kTableShareWrite, kNoKeyUpdate, kUpdate};
    case kNoKeyUpdate:
      return {kShare,       kTableWrite, kTableShareUpdate, kTableShare, kTableShareWrite,
              kNoKeyUpdate, kUpdate};
    case kUpdate:
      break;
  }
  return {kKeyShare,   kShare,           kTableWrite,  kTableShareUpdate,
          kTableShare, kTableShareWrite, kNoKeyUpdate, kUpdate};
}

// g++ 12 would build each of those lists at every call.
inline constexpr auto kBarredModes = [] {
  std::array<LockModes, 8> barred;
  for (std::size_t mode = 0; mode < barred.size(); ++mode) {
    barred[mode] = list_barred_by(static_cast<LockMode>(mode));
  }
  return barred;
}();

constexpr LockModes barred_by(LockMode mode) { return kBarredModes[raw(mode)]; }

constexpr bool conflict(LockMode a, LockMode b) { return barred_by(a).has(b); }

constexpr bool bars_writers(TableLock lock) {
  return conflict(mode_of(lock), LockMode::kTableWrite);
}

}  // namespace baton::txn
