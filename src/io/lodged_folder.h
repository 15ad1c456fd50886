// A folder of files that is kept on another device, with a link in its place. Every call blocks,
// and a failure throws SqlError.
//
// Invariant: the link always leads to a whole folder. That is named after the folder that holds the
// link, so a copy of the link never writes to the original's files, or removes them.
#pragma once

#include <filesystem>

#include "runtime/descriptor.h"

namespace baton::io {

// Mends a link that leads nowhere, if its folder is now in `home`.
void find_lodged_folder(const std::filesystem::path& folder, const std::filesystem::path& home);
// Moves `folder` into `home`, or creates it there. With no `home`, it becomes a plain folder again.
void lodge_folder(const std::filesystem::path& folder, const std::filesystem::path& home);
// These two do nothing unless `folder` is a link. The lock is against a clone of a whole volume.
runtime::Descriptor lock_lodged_folder(const std::filesystem::path& folder);
void remove_lodged_folder(const std::filesystem::path& folder);

// Durably. `to` is created.
void copy_files(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace baton::io
