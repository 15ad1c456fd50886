// A small certificate authority, kept in a folder as ca.crt and ca.key.
#pragma once

#include <filesystem>
#include <string>

#include "runtime/tls.h"

namespace baton::cli {

// What the files that issue_certificate() writes are called.
inline const runtime::TlsFiles kIssuedFiles = {"node.crt", "node.key", "ca.crt"};

// Writes a fresh key, a certificate for `host` that lasts two years, and a copy of the authority's
// into `folder`. The certificate serves a server and a client. Makes the authority if both
// its files are missing.
void issue_certificate(const std::filesystem::path& authority_folder, const std::string& host,
                       const std::filesystem::path& folder);

// Throws unless the folder has an authority that can sign.
void require_authority(const std::filesystem::path& folder);

bool is_ip_address(const std::string& host);

}  // namespace baton::cli
