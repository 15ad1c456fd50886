#include "cli/dump/manifest.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "cluster/private_file.h"

namespace baton::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Definitions, before_rows, indexes, after_indexes, views)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Digest, rows, bytes, xxh3)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Part, file, table, columns, range, digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, definitions, parts)

namespace {

constexpr const char* kFileName = "manifest.json";
constexpr const char* kFormatName = "baton dump";
constexpr int kFormatVersion = 1;

// Taken over compact JSON with sorted keys, so that it does not depend on the file's layout.
std::string checksum(const nlohmann::json& contents) {
  const std::string text = contents.dump();
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

Manifest decode(const nlohmann::json& file, const std::string& name) {
  if (file.at("format") != kFormatName || file.at("version") != kFormatVersion) {
    throw std::runtime_error(
        fmt::format("{} has format {} version {}; this program reads version {}", name,
                    file.at("format").dump(), file.at("version").dump(), kFormatVersion));
  }
  if (file.at("xxh3") != checksum(file.at("contents"))) {
    throw std::runtime_error(fmt::format("{} is damaged: its checksum does not match", name));
  }
  auto manifest = file.at("contents").get<Manifest>();
  for (const Part& part : manifest.parts) {
    if (part.file.find('/') != std::string::npos) {
      throw std::runtime_error(fmt::format("{} names a part outside its folder", name));
    }
  }
  return manifest;
}

}  // namespace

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

void write_manifest(const std::filesystem::path& folder, const Manifest& manifest) {
  const nlohmann::json contents = manifest;
  const nlohmann::json file = {{"format", kFormatName},
                               {"version", kFormatVersion},
                               {"xxh3", checksum(contents)},
                               {"contents", contents}};
  cluster::write_private_file(folder / kFileName, file.dump(1) + "\n");
}

Manifest read_manifest(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / kFileName;
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(fmt::format(
        "{} has no {}: it is not a dump, or the dump did not finish", folder.string(), kFileName));
  }
  try {
    return decode(nlohmann::json::parse(std::ifstream(path)), path.string());
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", path.string(), error.what()));
  }
}

}  // namespace baton::cli
