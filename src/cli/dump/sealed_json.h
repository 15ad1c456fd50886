// A dump's JSON files have a format version and a checksum, and are in an envelope if the dump is
// encrypted. Their names then end in kEncryptedSuffix.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/dump/dump_folder.h"

namespace baton::cli {

inline constexpr int kDumpFormatVersion = 3;

// Taken over compact JSON with sorted keys, so that it does not depend on the file's layout.
std::string checksum_of(const nlohmann::json& contents, int version = kDumpFormatVersion);

struct SealedFile {
  std::string name;
  std::string bytes;
};
// What to store in the folder for those contents.
SealedFile seal(const DumpFolder& folder, const std::string& name, const nlohmann::json& contents);

// Whether it is there, encrypted or not.
bool has_sealed(const DumpFolder& folder, const std::string& name);

struct Unsealed {
  nlohmann::json contents;
  int version = 0;
};
// Throws if it is missing, damaged, for another key, or of a version that this one does not know.
Unsealed read_sealed(const DumpFolder& folder, const std::string& name);

}  // namespace baton::cli
