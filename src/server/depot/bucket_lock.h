// A lock in a bucket: an object that its holder rewrites, each time on the condition that nobody
// else has. Another may take it once it has stood still for half a minute, by the store's clock.
#pragma once

#include "server/depot/depot.h"
#include "server/depot/s3_client.h"

namespace baton::server {

// Null if another has it. The client must outlive it.
std::unique_ptr<Depot::Lock> try_bucket_lock(S3Client& client, const std::string& key);

}  // namespace baton::server
