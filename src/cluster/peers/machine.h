#pragma once

#include <string>

namespace baton::cluster {

// A host name can pass to another machine while the old one still takes it for its own. This tells
// the two apart, by a digest of this machine's addresses. Empty if `host` is itself an address.
std::string machine_behind(const std::string& host);

}  // namespace baton::cluster
