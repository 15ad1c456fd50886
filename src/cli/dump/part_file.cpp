#include "cli/dump/part_file.h"

#include <fmt/core.h>

#include <stdexcept>

namespace baton::cli {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;
constexpr int kFastestLevel = 1;

bool holds_csv(const Part& part) { return part.file.find(".csv") != std::string::npos; }

std::string describe(const Digest& digest) {
  return fmt::format("{} rows, {} bytes and checksum {}", digest.rows, digest.bytes, digest.xxh3);
}

}  // namespace

PartFile::PartFile(std::string path, Progress& progress)
    : path_(std::move(path)), progress_(progress), hash_(XXH3_createState(), XXH3_freeState) {
  XXH3_64bits_reset(hash_.get());
}

void PartFile::add_to_digest(std::string_view bytes) {
  XXH3_64bits_update(hash_.get(), bytes.data(), bytes.size());
  bytes_ += bytes.size();
  progress_.add_bytes(bytes.size());
}

// COPY text escapes the line breaks inside values, so each one ends a row.
void PartFile::count_rows(std::string_view copy_text) {
  for (auto at = copy_text.find('\n'); at != copy_text.npos; at = copy_text.find('\n', at + 1)) {
    ++rows_;
  }
}

Digest PartFile::digest() const {
  return {rows_, bytes_, fmt::format("{:016x}", XXH3_64bits_digest(hash_.get()))};
}

std::size_t PartFile::checked(std::size_t result) const {
  if (ZSTD_isError(result) != 0) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", path_, ZSTD_getErrorName(result)));
  }
  return result;
}

PartWriter::PartWriter(const DumpFolder& folder, const Part& part, Progress& progress)
    : PartFile(folder.depot().full_name(part.file), progress),
      file_(folder.depot().write(part.file)),
      compressor_(is_compressed() ? ZSTD_createCCtx() : nullptr, ZSTD_freeCCtx) {
  if (!folder.key().empty()) {
    envelope_.emplace(folder.key(), part.file,
                      [this](std::string_view bytes) { file_->append(bytes); });
  }
  if (is_compressed()) {
    checked(ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, kFastestLevel));
    compressed_.resize(kChunkBytes);
  }
  if (holds_csv(part)) {
    csv_.emplace();
    buffer_ = csv_header(part.all_columns());
  }
}

void PartWriter::append(std::string_view text) {
  count_rows(text);
  if (csv_) {
    csv_->append(text, buffer_);
  } else {
    buffer_.append(text);
  }
  if (buffer_.size() >= kChunkBytes) {
    flush(ZSTD_e_continue);
  }
}

void PartWriter::flush(ZSTD_EndDirective directive) {
  ZSTD_inBuffer in{buffer_.data(), buffer_.size(), 0};
  for (bool more = compressor_ != nullptr; more;) {
    ZSTD_outBuffer out{compressed_.data(), compressed_.size(), 0};
    const std::size_t held = checked(ZSTD_compressStream2(compressor_.get(), &out, &in, directive));
    file_->append({compressed_.data(), out.pos});
    more = directive == ZSTD_e_end ? held != 0 : in.pos < in.size;
  }
  if (envelope_) {
    envelope_->append(buffer_);
  } else if (!compressor_) {
    file_->append(buffer_);
  }
  add_to_digest(buffer_);
  buffer_.clear();
}

Digest PartWriter::finish() {
  flush(ZSTD_e_end);
  if (envelope_) {
    envelope_->finish();
  }
  file_->finish();
  return digest();
}

PartReader::PartReader(const DumpFolder& folder, const Part& part, Progress& progress)
    : PartFile(folder.depot().full_name(part.file), progress),
      file_(folder.depot().read(part.file)),
      expected_(part.digest),
      buffer_(kChunkBytes, '\0'),
      decompressor_(is_compressed() ? ZSTD_createDCtx() : nullptr, ZSTD_freeDCtx),
      compressed_(is_compressed() ? kChunkBytes : 0, '\0') {
  if (!folder.key().empty()) {
    envelope_.emplace(folder.key(), folder.depot(), part.file, *file_);
  }
  if (holds_csv(part)) {
    csv_.emplace();
  }
}

std::string_view PartReader::read(std::string& into) {
  return envelope_ ? envelope_->next() : std::string_view(into.data(), file_->read(into));
}

std::string_view PartReader::decompress() {
  ZSTD_outBuffer out{buffer_.data(), buffer_.size(), 0};
  while (out.pos == 0) {
    if (input_.pos == input_.size) {
      input_ = {compressed_.data(), read(compressed_).size(), 0};
    }
    if (input_.size == 0 && !in_frame_) {
      break;
    }
    in_frame_ = checked(ZSTD_decompressStream(decompressor_.get(), &out, &input_)) != 0;
    if (input_.size == 0 && out.pos == 0) {
      throw std::runtime_error(fmt::format("{} is damaged: it is cut short", path()));
    }
  }
  return {buffer_.data(), out.pos};
}

std::string_view PartReader::next() {
  for (;;) {
    const std::string_view stored = next_as_stored();
    const std::string_view text = csv_ ? csv_->to_copy_text(stored) : stored;
    count_rows(text);
    if (!text.empty() || stored.empty()) {
      return text;
    }
  }
}

std::string_view PartReader::next_as_stored() {
  const std::string_view chunk = is_compressed() ? decompress() : read(buffer_);
  add_to_digest(chunk);
  if (chunk.empty() && digest() != expected_) {
    throw std::runtime_error(fmt::format("{} is damaged: it has {}, but the manifest says {}",
                                         path(), describe(digest()), describe(expected_)));
  }
  return chunk;
}

}  // namespace baton::cli
