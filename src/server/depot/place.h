// Where backups, archived log or a dump are kept, and what it takes to get at them.
#pragma once

#include <filesystem>
#include <string>

#include "server/depot/envelope_key.h"

namespace baton::server {

struct S3Access {
  std::string endpoint;  // There is no default, so nothing goes to a host that nobody named.
  std::string region = "us-east-1";
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  std::filesystem::path authority;  // Signed the endpoint's certificate. By default, the system's.
};

struct Place {
  std::string location;  // A folder, or s3://bucket/prefix.
  EnvelopeKey key;
  S3Access s3;

  bool is_bucket() const { return location.starts_with("s3://"); }
  // Whether that names the same folder or prefix, however each is spelt.
  bool is_at(const std::string& other) const;
};

}  // namespace baton::server
