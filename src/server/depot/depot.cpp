#include "server/depot/depot.h"

#include <algorithm>

#include "server/depot/bucket_depot.h"
#include "server/depot/folder_depot.h"

namespace baton::server {

std::string Depot::Reader::read_rest() {
  constexpr std::size_t kStepBytes = 64 << 10;
  std::string bytes;
  for (std::size_t got = kStepBytes; got == kStepBytes;) {
    bytes.resize(bytes.size() + kStepBytes);
    got = read(std::span(bytes).last(kStepBytes));
    bytes.resize(bytes.size() - kStepBytes + got);
  }
  return bytes;
}

std::vector<std::string> Depot::list(const std::string& folder, EmptyFiles empty) const {
  std::vector<std::string> names;
  walk(folder, "", empty, [&](const std::string& name) { names.push_back(name); });
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

std::unique_ptr<Depot> Depot::open(const Place& place, const std::stop_token& stop) {
  return place.is_bucket() ? open_bucket_depot(place, stop) : open_folder_depot(place.location);
}

}  // namespace baton::server
