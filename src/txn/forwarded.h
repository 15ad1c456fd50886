// Requests that a replica passes on to the primary, and their answers as bytes.
//
// Invariant: an answer, and a refusal too, leaves only once a voter has confirmed the primary since
// the request came. So a deposed primary tells nothing of the state that it was left with.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/error.h"

namespace baton::txn {

struct Core;

// `serve` writes the reply, or throws the refusal. With no confirmation by the deadline, the asker
// gets 08007 in place of a reply, and hears that there is no primary in place of a refusal.
std::string answer_forwarded(Core& core, Deadline deadline,
                             absl::FunctionRef<void(ByteWriter&)> serve);

// Gives the reply in such an answer. Throws the refusal, or `no_primary` if there is neither.
ByteReader read_forwarded(std::string_view answer, const SqlError& no_primary);

}  // namespace baton::txn
