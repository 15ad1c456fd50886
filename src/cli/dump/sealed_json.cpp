#include "cli/dump/sealed_json.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <stdexcept>

#include "server/depot/envelope.h"

namespace baton::cli {
namespace {

constexpr const char* kFormatName = "baton dump";

std::string read_sealed_text(const DumpFolder& folder, const std::string& name) {
  const server::Depot& depot = folder.depot();
  if (const std::string encrypted = name + kEncryptedSuffix; depot.exists(encrypted)) {
    return server::EnvelopeReader(folder.key(), depot, encrypted, *depot.read(encrypted))
        .read_rest();
  }
  folder.key().refuse_plain(folder.name());
  return depot.read(name)->read_rest();
}

}  // namespace

// From version 3 on it covers the version too.
std::string checksum_of(const nlohmann::json& contents, int version) {
  const std::string text = contents.dump();
  return fmt::format("{:016x}",
                     XXH3_64bits_withSeed(text.data(), text.size(), version < 3 ? 0 : version));
}

SealedFile seal(const DumpFolder& folder, const std::string& name, const nlohmann::json& contents) {
  const nlohmann::json file = {{"format", kFormatName},
                               {"version", kDumpFormatVersion},
                               {"xxh3", checksum_of(contents)},
                               {"contents", contents}};
  std::string text = file.dump(1) + "\n";
  if (folder.key().empty()) {
    return {name, std::move(text)};
  }
  const std::string encrypted = name + kEncryptedSuffix;
  return {encrypted, server::put_in_envelope(folder.key(), encrypted, text)};
}

bool has_sealed(const DumpFolder& folder, const std::string& name) {
  return folder.depot().exists(name + kEncryptedSuffix) || folder.depot().exists(name);
}

Unsealed read_sealed(const DumpFolder& folder, const std::string& name) {
  const std::string full_name = folder.depot().full_name(name);
  try {
    nlohmann::json file = nlohmann::json::parse(read_sealed_text(folder, name));
    if (file.at("format") != kFormatName || file.at("version") < 1 ||
        file.at("version") > kDumpFormatVersion) {
      throw std::runtime_error(
          fmt::format("{} has format {} version {}; this program reads up to version {}", full_name,
                      file.at("format").dump(), file.at("version").dump(), kDumpFormatVersion));
    }
    if (file.at("xxh3") != checksum_of(file.at("contents"), file.at("version"))) {
      throw std::runtime_error(
          fmt::format("{} is damaged: its checksum does not match", full_name));
    }
    return {std::move(file.at("contents")), file.at("version")};
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", full_name, error.what()));
  }
}

}  // namespace baton::cli
