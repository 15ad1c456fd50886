// A depot in an S3-compatible store, which must have conditional writes and consistent lists.
#pragma once

#include "server/depot/depot.h"

namespace baton::server {

// Sends nothing yet.
std::unique_ptr<Depot> open_bucket_depot(const Place& place, const std::stop_token& stop);

}  // namespace baton::server
