// Opening a folder of an earlier release converts it for good. That is of no use while a peer runs
// a release that this one cannot talk to, and it would leave the cluster a voter short.
#pragma once

#include <filesystem>
#include <string>

#include "cluster/settings.h"

namespace baton::cluster {

// Call before the folder is opened. If it is to be converted, throws SqlError unless etcd lists the
// members and none of them runs such a release. For a new one, throws if one is seen to.
// Changes nothing.
void require_no_older_peer(const Settings& settings, const std::string& name,
                           const std::filesystem::path& dir);

}  // namespace baton::cluster
