#include "base/release.h"

#include "base/error.h"
#include "base/ids.h"

namespace baton {

void require_supported(ClusterVersion version) {
  if (version > kThisRelease.newest) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "the cluster version has been raised to {}, and release {} goes up to {}; "
                   "install a newer one",
                   raw(version), kThisRelease.name, raw(kThisRelease.newest));
  }
}

}  // namespace baton
