// Where one machine keeps a dump: a folder or a bucket, with the key if it is encrypted.
#pragma once

#include <memory>
#include <string>

#include "server/depot/depot.h"

namespace baton::cli {

// Ends the name of each file that is in an envelope (server/depot/envelope.h).
inline constexpr const char* kEncryptedSuffix = ".enc";

class DumpFolder {
 public:
  DumpFolder() = default;
  explicit DumpFolder(server::Place place)
      : place_(std::move(place)), depot_(server::Depot::open(place_)) {}

  const server::Depot& depot() const { return *depot_; }
  const server::EnvelopeKey& key() const { return place_.key; }
  bool is_bucket() const { return place_.is_bucket(); }
  std::string name() const { return depot_->full_name(); }

 private:
  server::Place place_;
  std::shared_ptr<const server::Depot> depot_;
};

}  // namespace baton::cli
