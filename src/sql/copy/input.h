// The bytes of a COPY FROM that have arrived and are not yet used, as UTF-8 unless they are binary.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "sql/copy/options.h"
#include "sql/copy/transcoder.h"

namespace baton::sql::copy {

// Gives the next piece of data, which may end anywhere, or nothing at the end.
using ChunkSource = std::function<std::string_view()>;

class Input {
 public:
  Input(const Options& options, ChunkSource source);

  // Reads until `bytes` are unused or the data has ended. Earlier views become invalid.
  void fill(std::size_t bytes);

  std::string_view unused() const { return std::string_view(buffer_).substr(used_); }
  bool ended() const { return ended_; }

  // Throws 22021 or 22P05 if these bytes are not valid text.
  void consume(std::size_t bytes) {
    if (used_ + bytes > valid_) [[unlikely]] {
      throw_invalid_text();
    }
    used_ += bytes;
  }

 private:
  void transcode(std::string_view chunk);
  [[noreturn]] void throw_invalid_text() const;

  ChunkSource source_;
  bool is_text_;
  std::string charset_;
  std::optional<Transcoder> transcoder_;
  std::string unconverted_;  // The start of a character, or the one that failed.
  std::string buffer_;
  std::size_t used_ = 0;
  std::size_t valid_ = 0;  // How much of the buffer is known to be valid.
  bool at_start_ = true;
  bool ended_ = false;
};

}  // namespace baton::sql::copy
