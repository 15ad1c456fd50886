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

// Without what an editor on Windows adds: a byte order mark, and a carriage return at its end.
std::string_view bare_line(std::string_view line);

}  // namespace baton::io
