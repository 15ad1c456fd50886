// inet and cidr. A value is the address's size, its network, the length of that in bits, and the
// whole address. So its bytes sort as PostgreSQL's values do.
#pragma once

#include <string>

#include "types/kernel.h"

namespace baton::types {

struct Network {
  int most_bits() const { return static_cast<int>(address.size()) * 8; }
  Network network() const { return with_host_bits(false); }
  Network with_host_bits(bool set) const;
  bool contains(const Network& other) const;  // Or equals it.
  std::string host() const;
  std::string text() const;  // Always with the length.

  std::string address;  // Four bytes, or sixteen.
  int bits = 0;
};

template <>
struct Repr<Network> {
  static Network from(Value value);
  static Value to(const Network& network, Arena* arena);
};

}  // namespace baton::types
