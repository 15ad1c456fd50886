#pragma once

#include <cstddef>

#include "catalog/catalog.h"

namespace baton::catalog {

// About how much memory a shape takes in a catalog.
std::size_t footprint_of(const Shape& shape);

}  // namespace baton::catalog
