#include "cli/place_options.h"

#include <cstdlib>
#include <stdexcept>

namespace baton::cli {
namespace {

// The first that is set.
std::string from_environment(std::initializer_list<const char*> names, std::string otherwise = {}) {
  for (const char* name : names) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets any.
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') {
      return value;
    }
  }
  return otherwise;
}

}  // namespace

server::Place PlaceOptions::place() const {
  return {
      folder,
      server::EnvelopeKey::read(key_file),
      {.endpoint = from_environment({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
       .region = from_environment({"AWS_REGION", "AWS_DEFAULT_REGION"}, server::S3Access().region),
       .access_key = from_environment({"AWS_ACCESS_KEY_ID"}),
       .secret_key = from_environment({"AWS_SECRET_ACCESS_KEY"}),
       .session_token = from_environment({"AWS_SESSION_TOKEN"}),
       .authority = from_environment({"AWS_CA_BUNDLE"})}};
}

server::Place PlaceOptions::place_or(server::Place archive) const {
  if (!folder.empty() && !archive.is_at(folder)) {
    return place();
  }
  if (archive.location.empty()) {
    throw std::runtime_error("--folder is required, since that node has no archive_dir");
  }
  if (!key_file.empty()) {
    archive.key = server::EnvelopeKey::read(key_file);
  }
  return archive;
}

}  // namespace baton::cli
