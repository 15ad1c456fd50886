// What this program can do together with other releases.
//
// The cluster version says which formats may be written, in the log, in files and in etcd. A node
// writes those of the version that its log has (log::Log::version), however new its release is. So
// releases can be mixed and put back, until an operator raises the version.
#pragma once

#include <cstdint>
#include <string_view>

namespace baton {

enum class ClusterVersion : std::uint8_t {};

// That of release 0.4.0. Whatever is older is converted to it as it opens.
inline constexpr ClusterVersion kFirstClusterVersion{4};

struct Release {
  std::string_view name;
  ClusterVersion oldest;  // It reads older formats too, but cannot write them.
  ClusterVersion newest;
};

extern const Release kThisRelease;

// Throws SqlError (0A000) if that version is too new.
void require_supported(ClusterVersion version);

}  // namespace baton
