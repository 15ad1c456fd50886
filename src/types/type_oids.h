// The OIDs by which clients and the system tables know types. What is stored, a regtype too, has
// the TypeId instead.
//
// A row type's TypeId has the top bit set, and drivers such as asyncpg keep an OID in a signed
// integer. So that bit changes places with one that the next 67 million objects lack. But programs
// and rows keep the OIDs that release 0.4.0 showed, so this holds only for objects that are made
// from cluster version 5 on, whose own OIDs have kNewerObjectBit.
#pragma once

#include "types/type.h"

namespace baton::types {

inline constexpr Oid kNewerObjectBit = Oid{1} << 28;

constexpr Oid oid_of(TypeId type) {
  constexpr Oid kSwappedBits = kRowTypeOffset | (Oid{1} << 26);
  const auto id = static_cast<Oid>(type);
  const Oid set = id & kSwappedBits;
  return (id & kNewerObjectBit) == 0 || set == 0 || set == kSwappedBits ? id : id ^ kSwappedBits;
}

constexpr TypeId type_with_oid(Oid oid) { return TypeId{oid_of(TypeId{oid})}; }

}  // namespace baton::types
