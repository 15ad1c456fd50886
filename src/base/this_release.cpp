#include "base/release.h"

namespace baton {

const Release kThisRelease{
    .name = BATON_VERSION, .oldest = ClusterVersion{4}, .newest = ClusterVersion{6}};

}  // namespace baton
