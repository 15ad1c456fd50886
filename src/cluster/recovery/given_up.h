// Keeps what `baton recover` has given up, on a node that was away then and returns with it, and
// what cannot be compared with the cluster's log (fate.h).
//
// Nobody could show the operator what that node had, so its data is not erased for the copy that it
// needs. It stays inside the data folder, in a form that a standalone node can open.
#pragma once

#include <filesystem>

#include "base/ids.h"

namespace baton::txn {
class Store;
}

namespace baton::cluster {

// Whether the disk can hold a copy of about the same size beside the folder's data.
bool has_room_to_set_aside(const std::filesystem::path& dir);

// For a closed store whose log ends there, and that is replaced next. Returns the new folder, which
// shares its files. Safe to repeat. Throws SqlError.
std::filesystem::path set_aside(const std::filesystem::path& dir, Epoch epoch, Lsn end);

// The same for only the segments of its log from `from` to `end`. Throws std::exception.
std::filesystem::path set_log_aside(const std::filesystem::path& dir, Epoch epoch, Lsn from,
                                    Lsn end);

// Call before a store that has opened alone runs any session. If its folder was set aside, it gets
// an identifier of its own, as a restored backup does, and so leaves the cluster's subscriptions
// be.
void part_from_cluster(const std::filesystem::path& dir, txn::Store& store);

}  // namespace baton::cluster
