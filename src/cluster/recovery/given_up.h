// Keeps what `baton recover` has given up, on a node that was away then and returns with it.
//
// Nobody could show the operator what that node had, so its data is not erased for the copy that it
// needs. It stays inside the data folder, in a form that a standalone node can open.
#pragma once

#include <filesystem>

#include "base/ids.h"

namespace baton::cluster {

// Whether the disk can hold a copy of about the same size beside the folder's data.
bool has_room_to_set_aside(const std::filesystem::path& dir);

// For a closed store whose log ends there, and that is replaced next. Returns the new folder, which
// shares its files. Safe to repeat. Throws SqlError.
std::filesystem::path set_aside(const std::filesystem::path& dir, Epoch epoch, Lsn end);

}  // namespace baton::cluster
