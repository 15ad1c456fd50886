// A part's file holds COPY text, or CSV if its name has .csv in it. That is one zstd frame if its
// name ends in .zst, and in an envelope if the dump is encrypted. Its format version and its digest
// are in the manifest.
#pragma once

#include <xxhash.h>
#include <zstd.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cli/dump/csv_text.h"
#include "cli/dump/manifest.h"
#include "cli/dump/progress.h"
#include "server/depot/envelope.h"

namespace baton::cli {

// An open part, and the digest of the bytes that have passed through it.
class PartFile {
 protected:
  PartFile(std::string path, Progress& progress);

  void add_to_digest(std::string_view bytes);
  void count_rows(std::string_view copy_text);
  Digest digest() const;
  bool is_compressed() const { return path_.ends_with(".zst"); }
  // Throws if zstd has returned an error.
  std::size_t checked(std::size_t result) const;
  const std::string& path() const { return path_; }

 private:
  std::string path_;
  Progress& progress_;
  std::unique_ptr<XXH3_state_t, XXH_errorcode (*)(XXH3_state_t*)> hash_;
  std::uint64_t rows_ = 0;
  std::uint64_t bytes_ = 0;
};

class PartWriter : private PartFile {
 public:
  // Replaces whatever an earlier attempt left.
  PartWriter(const DumpFolder& folder, const Part& part, Progress& progress);

  void append(std::string_view text);
  // Makes the file durable.
  Digest finish();

 private:
  void flush(ZSTD_EndDirective directive);

  std::unique_ptr<server::Depot::Writer> file_;
  std::optional<server::EnvelopeWriter> envelope_;
  std::optional<CsvWriter> csv_;
  std::string buffer_;
  std::unique_ptr<ZSTD_CCtx, std::size_t (*)(ZSTD_CCtx*)> compressor_;
  std::string compressed_;
};

class PartReader : private PartFile {
 public:
  PartReader(const DumpFolder& folder, const Part& part, Progress& progress);

  // The next chunk of COPY text, valid until the next call. Empty at the end, but only if the whole
  // file matched the manifest; otherwise it throws.
  std::string_view next();

 private:
  std::string_view read(std::string& into);
  std::string_view decompress();
  std::string_view next_as_stored();

  std::unique_ptr<server::Depot::Reader> file_;
  std::optional<server::EnvelopeReader> envelope_;
  std::optional<CsvReader> csv_;
  Digest expected_;
  std::string buffer_;
  std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> decompressor_;
  std::string compressed_;
  ZSTD_inBuffer input_{};
  bool in_frame_ = true;
};

}  // namespace baton::cli
