// A file on each of a data folder's devices that keeps a little room from whatever else may fill
// it. Without any, a node could neither start nor take the checkpoint that gives a dropped table's
// room back.
//
// Half of its first 2 MiB is for each of those. The rest is *replay's room*: what a start after a
// crash may have to store before it can open. That counts as free (devices.h), and gives way to any
// of the node's own writes. A failure to get room is ignored.
#pragma once

#include <cstdint>
#include <filesystem>

namespace baton::io {

inline constexpr const char* kReserveFile = "reserve";

// At a start, which writes a few small files. On a full disk, they get all that was kept.
void keep_or_spend_reserve(const std::filesystem::path& dir);
// Once such a start has done with them, takes back what is left, for the next. Never throws.
void regain_reserve(const std::filesystem::path& dir);
// While the node runs: takes the second half.
void fill_reserve(const std::filesystem::path& dir);
// How much of that journals may yet use. A checkpoint's maps and small files need the rest.
std::uint64_t reserve_for_journals(const std::filesystem::path& dir);
// Gives up a few blocks of that, or returns false if none is left, or less than the write is known
// to lack. Whatever filled the disk may take all that a write leaves over. One thread at a time.
bool draw_on_reserve(const std::filesystem::path& device, std::uint64_t lacking);

// These are thread-safe.
std::uint64_t replays_room(const std::filesystem::path& device);
// Brings it between those sizes, but takes at most half of what the device can spare.
void keep_replays_room(const std::filesystem::path& dir, std::uint64_t least, std::uint64_t most);
// Returns false if there was none.
bool release_replays_room(const std::filesystem::path& device);

}  // namespace baton::io
