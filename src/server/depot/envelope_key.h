// The operator's key for backups, archived log and dumps.
#pragma once

#include <filesystem>
#include <string>

namespace baton::server {

// Empty for no encryption. That is the default because only an operator can keep a key apart from
// the data, and without it nothing can be restored. Set one wherever others can read the place
// (journal/backups-to-object-storage.md).
struct EnvelopeKey {
  // The file has 64 hexadecimal digits, and only its owner can read it. No file is no key.
  static EnvelopeKey read(const std::filesystem::path& file);

  bool empty() const { return bytes.empty(); }
  // For a file that is known to be sound and not encrypted. With a key, it may be a forgery.
  void refuse_plain(const std::string& full_name) const;

  std::string bytes;
};

}  // namespace baton::server
