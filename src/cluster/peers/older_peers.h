// This release does not serve at a cluster version below its oldest, and converts such a cluster
// for good. That must not begin while an earlier release still runs it.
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
