// A small certificate authority, kept in a folder as ca.crt and ca.key.
//
// It signs for nodes through a second one, nodes.crt and nodes.key, and etcd trusts only that. So
// whatever else the first signs gets no further than a client. One that release 0.2.0 made may have
// nothing below it, and signs for nodes itself.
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
enum class Trusts : bool { kAuthority, kOnlyNodes };
void issue_certificate(const std::filesystem::path& authority_folder, const std::string& host,
                       const std::filesystem::path& folder, Trusts trusts = Trusts::kAuthority);

// Copies the authority, with its keys, into a folder that it makes if need be.
void copy_authority(const std::filesystem::path& from, const std::filesystem::path& to);

// Throws unless the folder has an authority that can sign.
void require_authority(const std::filesystem::path& folder);

bool is_ip_address(const std::string& host);

}  // namespace baton::cli
