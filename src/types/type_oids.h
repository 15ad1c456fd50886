// The OIDs by which clients and the system tables know types. What is stored, a regtype too, has
// the TypeId instead.
//
// A row type's TypeId has the top bit set, and drivers such as asyncpg keep an OID in a signed
// integer. So that bit changes places with one that only objects after the 67 millionth have.
#pragma once

#include "types/type.h"

namespace baton::types {

constexpr Oid oid_of(TypeId type) {
  constexpr Oid kSwappedBits = kRowTypeOffset | (Oid{1} << 26);
  const auto id = static_cast<Oid>(type);
  const Oid set = id & kSwappedBits;
  return set == 0 || set == kSwappedBits ? id : id ^ kSwappedBits;
}

constexpr TypeId type_with_oid(Oid oid) { return TypeId{oid_of(TypeId{oid})}; }

}  // namespace baton::types
