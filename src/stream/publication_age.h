// Lets a consumer find out whether it can turn to a publication and miss nothing.
#pragma once

#include "catalog/session.h"

namespace baton::stream {

// Whether every change that the slot still holds was written after the publication last gained a
// table or a kind of change. False if that is not known. Throws 42704 if the publication is
// missing.
bool is_older_than_slot(catalog::Session& session, std::string_view publication,
                        std::string_view slot);

}  // namespace baton::stream
