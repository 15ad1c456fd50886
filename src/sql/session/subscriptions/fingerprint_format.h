// A Fingerprint's stored form: its fields in order, as varints and sized texts, with a count before
// the items of each collection.
#pragma once

#include "sql/session/subscriptions/fingerprint.h"

namespace baton::sql::subscriptions {

std::string encode_fingerprint(Fingerprint fingerprint, bool has_later_fields);
// Throws XX001.
Fingerprint decode_fingerprint(std::string_view bytes);

}  // namespace baton::sql::subscriptions
