#include "cli/dump/manifest.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <stdexcept>

#include "cli/dump/json.h"
#include "cli/old_releases/old_dumps.h"
#include "server/depot/envelope.h"

namespace baton::cli {
namespace {

constexpr const char* kFileName = "manifest.json";
constexpr const char* kPlaceFileName = "place.json";
constexpr const char* kFormatName = "baton dump";
constexpr int kFormatVersion = 3;

// Taken over compact JSON with sorted keys, so that it does not depend on the file's layout.
// From version 3 on it covers the version too.
std::string checksum(const nlohmann::json& contents, int version = kFormatVersion) {
  const std::string text = contents.dump();
  return fmt::format("{:016x}",
                     XXH3_64bits_withSeed(text.data(), text.size(), version < 3 ? 0 : version));
}

Manifest decode(const nlohmann::json& file, const std::string& name) {
  if (file.at("format") != kFormatName || file.at("version") < 1 ||
      file.at("version") > kFormatVersion) {
    throw std::runtime_error(
        fmt::format("{} has format {} version {}; this program reads up to version {}", name,
                    file.at("format").dump(), file.at("version").dump(), kFormatVersion));
  }
  if (file.at("xxh3") != checksum(file.at("contents"), file.at("version"))) {
    throw std::runtime_error(fmt::format("{} is damaged: its checksum does not match", name));
  }
  auto manifest = file.at("contents").get<Manifest>();
  for (const Part& part : manifest.parts) {
    require_plain_name(part, name);
  }
  if (file.at("version") < 3) {
    mend_old_definitions(manifest.definitions);
  }
  return manifest;
}

std::string encrypted_manifest_name() { return std::string(kFileName) + kEncryptedSuffix; }

std::string read_manifest_text(const DumpFolder& folder) {
  const server::Depot& depot = folder.depot();
  if (const std::string name = encrypted_manifest_name(); depot.exists(name)) {
    return server::EnvelopeReader(folder.key(), depot, name, *depot.read(name)).read_rest();
  }
  if (!depot.exists(kFileName)) {
    throw std::runtime_error(fmt::format(
        "{} has no {}: it is not a dump, or the dump did not finish", folder.name(), kFileName));
  }
  folder.key().refuse_plain(folder.name());
  return depot.read(kFileName)->read_rest();
}

}  // namespace

std::string Manifest::checksum() const { return cli::checksum(*this); }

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
  const nlohmann::json file = {{"version", kFormatVersion}, {"place", place}};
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
  const nlohmann::json contents = manifest;
  const nlohmann::json file = {{"format", kFormatName},
                               {"version", kFormatVersion},
                               {"xxh3", checksum(contents)},
                               {"contents", contents}};
  const std::string text = file.dump(1) + "\n";
  if (folder.key().empty()) {
    return folder.depot().put(kFileName, text);
  }
  const std::string name = encrypted_manifest_name();
  folder.depot().put(name, server::put_in_envelope(folder.key(), name, text));
}

Manifest read_manifest(const DumpFolder& folder) {
  const std::string name = folder.depot().full_name(kFileName);
  try {
    return decode(nlohmann::json::parse(read_manifest_text(folder)), name);
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", name, error.what()));
  }
}

}  // namespace baton::cli
