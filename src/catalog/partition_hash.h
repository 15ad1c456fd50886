// PostgreSQL's hash of a partition key. Dumps load rows straight into their partitions, so the two
// must agree on where each belongs. It is on disk.
#pragma once

#include <cstdint>
#include <span>

#include "catalog/shape.h"
#include "types/value.h"

namespace baton::catalog {

bool has_partition_hash(types::TypeId type);

std::uint64_t partition_hash(const Index& key, std::span<const types::Value> values);

}  // namespace baton::catalog
