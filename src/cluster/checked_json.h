// Small JSON files in a data folder, which people can read and whose damage a node notices.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace baton::cluster {

// Adds the members "format" and "checksum" to the object. Throws as io::write_private_file() does.
void write_checked_json(const std::filesystem::path& file, nlohmann::json object);

// Throws SqlError if the file cannot be read or is damaged. Format 1 had no checksum.
nlohmann::json read_checked_json(const std::filesystem::path& file);

}  // namespace baton::cluster
