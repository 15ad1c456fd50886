// Values that a column here would round or cut short, where reading them raises no error.
#pragma once

#include "types/context.h"
#include "types/type.h"
#include "types/value.h"

namespace baton::sql::subscriptions {

// Whether a column of the type `ours` can do so to any of the publisher's values.
bool may_narrow(types::Type ours, types::Type theirs);

// Whether `value`, which `text` has been read as, is no longer what the publisher has.
bool is_narrowed(std::string_view text, types::Value value, types::TypeId ours,
                 types::TypeId theirs, types::Context& context);

}  // namespace baton::sql::subscriptions
