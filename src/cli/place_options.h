// The options and environment variables that say where backups or a dump are kept.
#pragma once

#include <string>

#include "server/depot/place.h"

namespace baton::cli {

struct PlaceOptions {
  std::string folder;  // Or the URL of a bucket.
  std::string key_file;

  // Reads the key, and the AWS_ variables.
  server::Place place() const;
  // A node's own archive, with its key and credentials, unless the options name another.
  server::Place place_or(server::Place archive) const;
};

}  // namespace baton::cli
