// The envelope that starts every file in a data folder: 8 bytes of magic, a 32-bit format version,
// a 32-bit length, a 64-bit XXH3 of the body, then the body, padded with zeros to whole blocks.
//
// The checksum is seeded with the version, so that damage never passes for a newer format. Every
// later format must keep to that. Releases up to 0.2.0 used no seed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "io/disk.h"

namespace baton::log {

struct FileFormat {
  std::string_view magic;  // Exactly 8 bytes.
  std::uint32_t version;
  std::uint32_t oldest_version = version;  // That can still be read.

  // Does not sync.
  void write(io::File& file, std::string_view body) const;
  // For an envelope with no body, which loses nothing by damage. Throws SqlError (0A000) if it is
  // of another version.
  void require_known(io::File& file, const std::filesystem::path& path) const;

  // For a small file that is only an envelope. A crash leaves the old file or the new one. Each
  // half of it has a copy, and either will do.
  void replace(io::Disk& disk, const std::filesystem::path& path, std::string_view body) const;
  // Returns the body. Throws SqlError if the file is of another kind or version, or is damaged.
  std::string read(io::Disk& disk, const std::filesystem::path& path) const;
  std::pair<std::uint32_t, std::string> read_with_version(io::Disk& disk,
                                                          const std::filesystem::path& path) const;
  bool has_both_copies(io::Disk& disk, const std::filesystem::path& path) const;
};

// Whether it says that a file is missing, cannot be read back, or is not what was written.
inline bool is_damage(const SqlError& error) {
  return error.state == sqlstate::kDataCorrupted || error.state == sqlstate::kUndefinedFile;
}

// Returns false if `read` throws such an error.
template <typename Read>
bool is_undamaged(const Read& read) {
  try {
    read();
    return true;
  } catch (const SqlError& error) {
    if (!is_damage(error)) {
      throw;
    }
    return false;
  }
}

// Log segments and page slices are named by a number, in 16 hexadecimal digits.
std::string numbered_name(std::uint64_t number);
std::optional<std::uint64_t> parse_numbered_name(std::string_view name);

}  // namespace baton::log
