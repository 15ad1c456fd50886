// The form of every file of a backup, an archive or an encrypted dump: compressed, and either
// checksummed or, with a key, encrypted and authenticated (docs/backups.md has the layout).
//
// Invariant: a reader gives no byte that it has not checked, and reports the end only where the
// writer put it. A file reads only under the name that it was written with.
//
// Damage is XX001. A key that is wrong, missing or uncalled for is 28P01, so that nobody takes such
// a file for a damaged one and replaces it.
#pragma once

#include <zstd.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "server/depot/depot.h"

namespace baton::server {

inline constexpr std::size_t kEnvelopeMarkBytes = 8;
// Whether a file that begins so is in an envelope.
bool is_envelope(std::string_view start);

// The values are zstd's levels. On pages, which are packed already, the quick one stores an eighth
// more and is 3.5 times as fast (journal/incremental-backups.md).
enum class Compression : int { kThorough = 1, kQuick = -8 };

class EnvelopeWriter {
 public:
  using Output = std::function<void(std::string_view)>;
  EnvelopeWriter(const EnvelopeKey& key, const std::string& name, Output output,
                 Compression compression = Compression::kThorough);

  void append(std::string_view bytes);
  void finish();

 private:
  void write_frame(std::string_view plain, bool is_last);

  const Output output_;
  const bool encrypts_;
  const Compression compression_;
  std::string file_key_;
  std::uint64_t frames_ = 0;
  std::string plain_;
  std::string packed_;
  const std::unique_ptr<ZSTD_CCtx, std::size_t (*)(ZSTD_CCtx*)> compressor_;
};

// A whole file, of `start` and then `rest`, in the memory of `file` if that is enough.
std::string put_in_envelope(const EnvelopeKey& key, const std::string& name, std::string_view start,
                            std::string_view rest = {},
                            Compression compression = Compression::kThorough,
                            std::string file = {});

class EnvelopeReader {
 public:
  // `start` is what has been read of the file already, at most kEnvelopeMarkBytes.
  EnvelopeReader(const EnvelopeKey& key, const Depot& depot, const std::string& name,
                 Depot::Reader& file, std::string_view start = {});

  // Valid until the next call. Empty only at the end.
  std::string_view next();
  // Into the memory of `buffer`, if that is enough.
  std::string read_rest(std::string buffer = {});

 private:
  std::string_view take(std::size_t bytes);
  [[noreturn]] void throw_damaged() const;

  Depot::Reader& file_;
  const std::string full_name_;
  const bool encrypts_;
  std::string file_key_;
  std::uint64_t frames_ = 0;
  bool ended_ = false;
  std::string stored_;
  std::string plain_;
  const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> decompressor_;
};

}  // namespace baton::server
