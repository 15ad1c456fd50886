// The primary's refusal of a request that a replica has passed on, as bytes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/error.h"

namespace baton::txn {

inline void encode_forwarded_error(const SqlError& error, ByteWriter& out) {
  out.sized(error.state.code).sized(error.message).sized(error.detail).sized(error.hint);
}

// None if it only says that the primary could not answer.
inline std::optional<SqlError> decode_forwarded_error(ByteReader& in) {
  const std::string_view code = in.sized();
  for (const SqlState known :
       {sqlstate::kLockNotAvailable, sqlstate::kUndefinedObject, sqlstate::kObjectInUse,
        sqlstate::kDuplicateObject, sqlstate::kObjectNotInPrerequisiteState,
        sqlstate::kConfigurationLimitExceeded, sqlstate::kInvalidParameterValue,
        sqlstate::kSerializationFailure, sqlstate::kDataCorrupted, sqlstate::kDiskFull,
        sqlstate::kTransactionResolutionUnknown}) {
    if (code == known.code) {
      SqlError error(known, "{}", in.sized());
      error.detail = in.sized();
      error.hint = in.sized();
      error.ends_session = known == sqlstate::kTransactionResolutionUnknown;
      return error;
    }
  }
  return std::nullopt;
}

}  // namespace baton::txn
