// A depot in the file system, which only its owner can read.
#pragma once

#include "server/depot/depot.h"

namespace baton::server {

std::unique_ptr<Depot> open_folder_depot(const std::filesystem::path& folder);

}  // namespace baton::server
