// Takes the place of base/this_release.cpp in baton-next, which the tests of upgrades run.
#include "base/release.h"

namespace baton {

const Release kThisRelease{
    .name = BATON_VERSION "+next", .oldest = ClusterVersion{5}, .newest = ClusterVersion{8}};

}  // namespace baton
