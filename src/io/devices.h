// A data folder is on one device, or on two if its log is lodged elsewhere (lodged_folder.h). Room,
// reserves and limits are kept for each.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace baton::io {

inline constexpr const char* kLogFolder = "log";

// A folder on each device. The data folder is the first, and the log is on the last.
std::vector<std::filesystem::path> devices_of(const std::filesystem::path& data_dir);
// The one of those that is on the same device as `file`.
std::filesystem::path device_of(const std::filesystem::path& data_dir,
                                const std::filesystem::path& file);

// For the file system that holds `path`. If that is a data folder, replay's room (reserve.h) counts
// as available. Nothing after an error.
std::optional<std::filesystem::space_info> space_at(const std::filesystem::path& path);
std::uint64_t free_bytes_at(const std::filesystem::path& path);
std::uint64_t free_bytes_on_fuller_device(const std::filesystem::path& data_dir);

}  // namespace baton::io
