// The direct conversions between scalar types. cast.cpp adds arrays, text forms and typmods.
#pragma once

#include "types/cast.h"

namespace baton::types {

struct DirectCast {
  CastContext context;
  Function function;  // With no kernel if the value needs no change.
};

const DirectCast* find_direct_cast(TypeId from, TypeId to);

Function make_cast_function(Kernel kernel, Volatility volatility = Volatility::kImmutable);

}  // namespace baton::types
