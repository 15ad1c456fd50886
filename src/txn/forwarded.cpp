#include "txn/forwarded.h"

#include "txn/core.h"

namespace baton::txn {
namespace {

std::string refusal_of(const SqlError& error) {
  std::string bytes;
  ByteWriter out(bytes);
  out.varint(false).sized(error.state.code);
  out.sized(error.message).sized(error.detail).sized(error.hint);
  return bytes;
}

}  // namespace

std::string answer_forwarded(Core& core, Deadline deadline,
                             absl::FunctionRef<void(ByteWriter&)> serve) {
  if (!core.order.leading()) {
    return {};
  }
  const ReadLease::Round round = core.read_lease.next_round();
  core.read_lease.ask_for(round);
  std::string answer;
  bool may_have_effect = true;
  try {
    ByteWriter out(answer);
    serve(out.varint(true));
  } catch (const SqlError& error) {
    may_have_effect = error.state == sqlstate::kTransactionResolutionUnknown;
    answer = refusal_of(error);
  }
  if (core.read_lease.await_confirmation(round, deadline)) {
    return answer;
  }
  return may_have_effect ? refusal_of({sqlstate::kTransactionResolutionUnknown,
                                       "the outcome of a request to the primary is unknown"})
                         : "";
}

ByteReader read_forwarded(std::string_view answer, const SqlError& no_primary) {
  if (answer.empty()) {
    throw SqlError(no_primary);
  }
  ByteReader in(answer);
  if (in.varint<bool>()) {
    return in;
  }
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
      throw std::move(error);
    }
  }
  throw SqlError(no_primary);
}

}  // namespace baton::txn
