#include "cli/dump/manifest.h"

#include <fmt/core.h>

#include <stdexcept>

#include "cli/dump/json.h"
#include "cli/dump/sealed_json.h"
#include "cli/old_releases/old_dumps.h"

namespace baton::cli {
namespace {

constexpr const char* kFileName = "manifest.json";
constexpr const char* kPlaceFileName = "place.json";

}  // namespace

std::string Manifest::checksum() const { return checksum_of(*this); }

std::uint64_t Manifest::rows() const {
  std::uint64_t total = 0;
  for (const Part& part : parts) {
    total += part.digest.rows;
  }
  return total;
}

std::uint64_t Manifest::bytes() const {
  std::uint64_t total = 0;
  for (const Part& part : parts) {
    total += part.digest.bytes;
  }
  return total;
}

Manifest Manifest::share_of(const std::string& place) const {
  Manifest share = *this;
  std::erase_if(share.parts, [&](const Part& part) { return part.place != place; });
  return share;
}

void require_plain_name(const Part& part, const std::string& source) {
  if (part.file.find('/') != std::string::npos) {
    throw std::runtime_error(fmt::format("{} names a part outside its folder", source));
  }
}

void write_place(const DumpFolder& folder, const std::string& place) {
  const nlohmann::json file = {{"version", kDumpFormatVersion}, {"place", place}};
  folder.depot().put(kPlaceFileName, file.dump() + "\n");
}

std::string read_place(const DumpFolder& folder) {
  const server::Depot& depot = folder.depot();
  try {
    const bool exists = depot.exists(kPlaceFileName);
    return nlohmann::json::parse(exists ? depot.read(kPlaceFileName)->read_rest() : "").at("place");
  } catch (const nlohmann::json::exception&) {
    throw std::runtime_error(
        fmt::format("{} is missing or damaged; only a dump on several machines has it",
                    depot.full_name(kPlaceFileName)));
  }
}

void write_manifest(const DumpFolder& folder, const Manifest& manifest) {
  const SealedFile file = seal(folder, kFileName, manifest);
  folder.depot().put(file.name, file.bytes);
}

bool has_manifest(const DumpFolder& folder) { return has_sealed(folder, kFileName); }

Manifest read_manifest(const DumpFolder& folder) {
  if (!has_manifest(folder)) {
    throw std::runtime_error(fmt::format(
        "{} has no {}: it is not a dump, or the dump did not finish", folder.name(), kFileName));
  }
  const std::string name = folder.depot().full_name(kFileName);
  const Unsealed file = read_sealed(folder, kFileName);
  try {
    auto manifest = file.contents.get<Manifest>();
    for (const Part& part : manifest.parts) {
      require_plain_name(part, name);
    }
    if (file.version < 3) {
      mend_old_definitions(manifest.definitions);
    }
    return manifest;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", name, error.what()));
  }
}

}  // namespace baton::cli
