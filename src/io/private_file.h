// Small files that may hold secrets. Both functions throw SqlError.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace baton::io {

// Refuses a file that anyone but its owner can read or change.
std::string read_private_file(const std::filesystem::path& file);

// Replaces the file durably and all at once.
void write_private_file(const std::filesystem::path& file, std::string_view contents);

}  // namespace baton::io
