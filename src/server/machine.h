// What a node learns from, and asks of, the machine's memory.
#pragma once

#include <cstdint>
#include <filesystem>

namespace baton::server {

// The machine's memory, or the lowest limit of this process's control groups. Tests give a `root`
// with their own proc/ and sys/.
std::uint64_t available_memory(const std::filesystem::path& root = "/");

// A kernel that is short of memory drops programs' code, and reads it again at each use. A primary
// would then fall silent for seconds and be replaced. Returns false if RLIMIT_MEMLOCK is too low.
bool keep_code_in_memory();

}  // namespace baton::server
