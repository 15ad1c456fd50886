#include "server/depot/place.h"

#include <absl/strings/str_split.h>

#include <vector>

namespace baton::server {
namespace {

// The folder need not exist yet.
std::vector<std::string> steps_to(const Place& place) {
  namespace fs = std::filesystem;
  std::string name = place.location;
  if (!place.is_bucket()) {
    std::error_code error;
    const fs::path real = fs::weakly_canonical(fs::absolute(name), error);
    name = error ? fs::absolute(name).lexically_normal() : real;
  }
  return absl::StrSplit(name, '/', absl::SkipEmpty());
}

}  // namespace

bool Place::is_at(const std::string& other) const {
  if (location.empty() || other.empty()) {
    return false;
  }
  std::error_code unused;
  return steps_to(*this) == steps_to({other}) ||
         (!is_bucket() && std::filesystem::equivalent(location, other, unused));
}

}  // namespace baton::server
