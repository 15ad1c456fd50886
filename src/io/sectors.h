// A disk with 4 KiB physical sectors takes a write of 512 bytes by rewriting its neighbours too, so
// a power cut can destroy bytes that nobody wrote.
#pragma once

#include <filesystem>

namespace baton::io {

// For a disk's or a partition's folder in sysfs. False if it is not known.
bool has_small_physical_sectors(const std::filesystem::path& device);

}  // namespace baton::io
