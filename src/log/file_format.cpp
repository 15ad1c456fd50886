#include "log/file_format.h"

#include <xxhash.h>

#include <array>
#include <charconv>

#include "base/bytes.h"
#include "base/error.h"
#include "io/memory.h"

namespace baton::log {
namespace {

struct Envelope {
  std::array<char, 8> magic;
  std::uint32_t version;
  std::uint32_t body_bytes;
  std::uint64_t checksum;
};

constexpr std::size_t kNameDigits = 16;

[[noreturn]] void throw_damaged(const std::filesystem::path& path) {
  throw SqlError(sqlstate::kDataCorrupted, "file \"{}\" is damaged", path.string());
}

}  // namespace

void FileFormat::write(io::File& file, std::string_view body) const {
  Envelope envelope{.version = version,
                    .body_bytes = static_cast<std::uint32_t>(body.size()),
                    .checksum = XXH3_64bits(body.data(), body.size())};
  magic.copy(envelope.magic.data(), envelope.magic.size());
  const io::Mapping blocks(io::round_up_to_block(sizeof envelope + body.size()));
  store(blocks.data(), envelope);
  body.copy(blocks.data() + sizeof envelope, body.size());
  file.write(0, blocks.first(blocks.size()));
}

std::string FileFormat::read(io::File& file, const std::filesystem::path& path) const {
  alignas(io::kBlockBytes) std::array<char, io::kBlockBytes> first;
  file.read(0, first);
  const auto envelope = load<Envelope>(first.data());
  if (std::string_view(envelope.magic.data(), envelope.magic.size()) != magic) {
    throw_damaged(path);
  }
  if (envelope.version > version || envelope.version < oldest_version) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "file \"{}\" has format version {}, and this build reads version {}",
                   path.string(), envelope.version, version)
        .with_hint("Run the release of Baton that wrote it, or a later one.");
  }

  const std::uint64_t bytes = io::round_up_to_block(sizeof envelope + envelope.body_bytes);
  std::string body;
  if (bytes == io::kBlockBytes) {
    body.assign(first.data() + sizeof envelope, envelope.body_bytes);
  } else if (bytes <= file.size()) {
    const io::Mapping blocks(bytes);
    file.read(0, blocks.first(bytes));
    body.assign(blocks.data() + sizeof envelope, envelope.body_bytes);
  }
  if (XXH3_64bits(body.data(), body.size()) != envelope.checksum) {
    throw_damaged(path);
  }
  return body;
}

void FileFormat::replace(io::Disk& disk, const std::filesystem::path& path,
                         std::string_view body) const {
  const std::filesystem::path draft = path.string() + ".new";
  disk.remove(draft);
  const auto file = disk.open(draft, io::Disk::Create::kIfMissing);
  write(*file, body);
  file->sync();
  disk.rename(draft, path);
  disk.sync_folder(path.parent_path());
}

std::string FileFormat::read(io::Disk& disk, const std::filesystem::path& path) const {
  return read(*disk.open(path, io::Disk::Create::kNo), path);
}

std::pair<std::uint32_t, std::string> FileFormat::read_with_version(
    io::Disk& disk, const std::filesystem::path& path) const {
  const auto file = disk.open(path, io::Disk::Create::kNo);
  std::string body = read(*file, path);
  alignas(io::kBlockBytes) std::array<char, io::kBlockBytes> first;
  file->read(0, first);
  return {load<Envelope>(first.data()).version, std::move(body)};
}

std::string numbered_name(std::uint64_t number) {
  return fmt::format("{:0{}x}", number, kNameDigits);
}

std::optional<std::uint64_t> parse_numbered_name(std::string_view name) {
  std::uint64_t number = 0;
  const auto parsed = std::from_chars(name.begin(), name.end(), number, 16);
  if (name.size() != kNameDigits || parsed.ptr != name.end()) {
    return std::nullopt;
  }
  return number;
}

}  // namespace baton::log
