// A part's file holds plain COPY text. Its format version and its digest are in the manifest.
#pragma once

#include <xxhash.h>

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "cli/dump/manifest.h"
#include "cli/dump/progress.h"

namespace baton::cli {

// An open part, and the digest of the bytes that have passed through it.
class PartFile {
 protected:
  PartFile(std::filesystem::path path, const char* mode, Progress& progress);

  void add_to_digest(std::string_view text);
  Digest digest() const;
  // Throws with errno's text unless `worked`.
  void require(bool worked, std::string_view action) const;
  std::FILE* stream() const { return stream_.get(); }
  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  Progress& progress_;
  std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> hash_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> stream_;
  std::uint64_t rows_ = 0;
  std::uint64_t bytes_ = 0;
};

class PartWriter : private PartFile {
 public:
  // Replaces whatever an earlier attempt left.
  PartWriter(std::filesystem::path path, Progress& progress);

  void append(std::string_view text);
  // Makes the file durable.
  Digest finish();

 private:
  void flush();

  std::string buffer_;
};

class PartReader : private PartFile {
 public:
  PartReader(const std::filesystem::path& folder, const Part& part, Progress& progress);

  // The next chunk, valid until the next call. Empty at the end, but only if the whole file matched
  // the manifest; otherwise it throws.
  std::string_view next();

 private:
  Digest expected_;
  std::string buffer_;
};

}  // namespace baton::cli
