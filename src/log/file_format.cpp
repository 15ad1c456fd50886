#include "log/file_format.h"

#include <spdlog/spdlog.h>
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
constexpr std::uint32_t kLastUnseeded = 2;  // No file of 0.2.0 has a higher version.

[[noreturn]] void throw_damaged(const std::filesystem::path& path) {
  throw SqlError(sqlstate::kDataCorrupted, "file \"{}\" is damaged", path.string());
}

// Returns how many bytes it wrote.
std::uint64_t write_at(const FileFormat& format, io::File& file, std::uint64_t offset,
                       std::string_view body) {
  Envelope envelope{.version = format.version,
                    .body_bytes = static_cast<std::uint32_t>(body.size()),
                    .checksum = XXH3_64bits_withSeed(body.data(), body.size(), format.version)};
  format.magic.copy(envelope.magic.data(), envelope.magic.size());
  const io::Mapping blocks(io::round_up_to_block(sizeof envelope + body.size()));
  store(blocks.data(), envelope);
  body.copy(blocks.data() + sizeof envelope, body.size());
  file.write(offset, blocks.first(blocks.size()));
  return blocks.size();
}

std::pair<std::uint32_t, std::string> read_at(const FileFormat& format, io::File& file,
                                              std::uint64_t offset,
                                              const std::filesystem::path& path) {
  alignas(io::kBlockBytes) std::array<char, io::kBlockBytes> first;
  file.read(offset, first);
  const auto envelope = load<Envelope>(first.data());
  const std::uint64_t bytes = io::round_up_to_block(sizeof envelope + envelope.body_bytes);
  if (std::string_view(envelope.magic.data(), envelope.magic.size()) != format.magic ||
      (bytes > io::kBlockBytes && offset + bytes > file.size())) {
    throw_damaged(path);
  }
  std::string body;
  if (bytes == io::kBlockBytes) {
    body.assign(first.data() + sizeof envelope, envelope.body_bytes);
  } else {
    const io::Mapping blocks(bytes);
    file.read(offset, blocks.first(bytes));
    body.assign(blocks.data() + sizeof envelope, envelope.body_bytes);
  }
  const auto matches = [&](std::uint32_t seed) {
    return XXH3_64bits_withSeed(body.data(), body.size(), seed) == envelope.checksum;
  };
  const bool known =
      envelope.version >= format.oldest_version && envelope.version <= format.version;
  if (known && (matches(envelope.version) || (envelope.version <= kLastUnseeded && matches(0)))) {
    return {envelope.version, std::move(body)};
  }
  if (envelope.version == 0 || !matches(envelope.version)) {
    throw_damaged(path);
  }
  throw SqlError(sqlstate::kFeatureNotSupported,
                 "file \"{}\" has format version {}, and this build reads version {}",
                 path.string(), envelope.version, format.version)
      .with_hint("Run the release of Baton that wrote it, or a later one.");
}

std::uint64_t second_copy_at(io::File& file) { return io::round_up_to_block(file.size() / 2); }

}  // namespace

void FileFormat::write(io::File& file, std::string_view body) const {
  write_at(*this, file, 0, body);
}

void FileFormat::require_known(io::File& file, const std::filesystem::path& path) const {
  is_undamaged([&] { read_at(*this, file, 0, path); });
}

void FileFormat::replace(io::Disk& disk, const std::filesystem::path& path,
                         std::string_view body) const {
  const std::filesystem::path draft = path.string() + ".new";
  disk.remove(draft);
  const auto file = disk.open(draft, io::Disk::Create::kIfMissing);
  write_at(*this, *file, write_at(*this, *file, 0, body), body);
  file->sync();
  disk.rename(draft, path);
  disk.sync_folder(path.parent_path());
}

std::string FileFormat::read(io::Disk& disk, const std::filesystem::path& path) const {
  return read_with_version(disk, path).second;
}

std::pair<std::uint32_t, std::string> FileFormat::read_with_version(
    io::Disk& disk, const std::filesystem::path& path) const {
  const auto file = disk.open(path, io::Disk::Create::kNo);
  std::pair<std::uint32_t, std::string> found;
  if (!is_undamaged([&] { found = read_at(*this, *file, 0, path); })) {
    found = read_at(*this, *file, second_copy_at(*file), path);
    spdlog::error("file \"{}\" is damaged, and its second copy is used", path.string());
  }
  return found;
}

bool FileFormat::has_both_copies(io::Disk& disk, const std::filesystem::path& path) const {
  return disk.exists(path) && is_undamaged([&] {
           const auto file = disk.open(path, io::Disk::Create::kNo);
           read_at(*this, *file, 0, path);
           read_at(*this, *file, second_copy_at(*file), path);
         });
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
