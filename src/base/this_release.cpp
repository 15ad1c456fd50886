#include "base/release.h"

namespace baton {

const Release kThisRelease{
    .name = BATON_VERSION, .oldest = ClusterVersion{5}, .newest = ClusterVersion{7}};

}  // namespace baton
