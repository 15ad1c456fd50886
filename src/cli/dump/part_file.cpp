#include "cli/dump/part_file.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <stdexcept>
#include <system_error>

namespace baton::cli {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;

// COPY text escapes the line breaks inside values, so each one ends a row.
std::uint64_t count_rows(std::string_view text) {
  std::uint64_t rows = 0;
  for (auto at = text.find('\n'); at != std::string_view::npos; at = text.find('\n', at + 1)) {
    ++rows;
  }
  return rows;
}

std::string describe(const Digest& digest) {
  return fmt::format("{} rows, {} bytes and checksum {}", digest.rows, digest.bytes, digest.xxh3);
}

}  // namespace

PartFile::PartFile(std::filesystem::path path, const char* mode, Progress& progress)
    : path_(std::move(path)),
      progress_(progress),
      hash_(XXH3_createState(), XXH3_freeState),
      stream_(std::fopen(path_.c_str(), mode), std::fclose) {
  require(stream_ != nullptr, "open");
  XXH3_64bits_reset(hash_.get());
}

void PartFile::add_to_digest(std::string_view text) {
  XXH3_64bits_update(hash_.get(), text.data(), text.size());
  rows_ += count_rows(text);
  bytes_ += text.size();
  progress_.add_bytes(text.size());
}

Digest PartFile::digest() const {
  return {rows_, bytes_, fmt::format("{:016x}", XXH3_64bits_digest(hash_.get()))};
}

void PartFile::require(bool worked, std::string_view action) const {
  if (!worked) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(),
                            fmt::format("cannot {} {}", action, path_.string()));
  }
}

PartWriter::PartWriter(std::filesystem::path path, Progress& progress)
    : PartFile(std::move(path), "we", progress) {
  require(fchmod(fileno(stream()), S_IRUSR | S_IWUSR) == 0, "protect");
}

void PartWriter::append(std::string_view text) {
  buffer_.append(text);
  if (buffer_.size() >= kChunkBytes) {
    flush();
  }
}

void PartWriter::flush() {
  require(std::fwrite(buffer_.data(), 1, buffer_.size(), stream()) == buffer_.size(), "write");
  add_to_digest(buffer_);
  buffer_.clear();
}

Digest PartWriter::finish() {
  flush();
  require(std::fflush(stream()) == 0 && fsync(fileno(stream())) == 0, "sync");
  return digest();
}

PartReader::PartReader(const std::filesystem::path& folder, const Part& part, Progress& progress)
    : PartFile(folder / part.file, "re", progress),
      expected_(part.digest),
      buffer_(kChunkBytes, '\0') {}

std::string_view PartReader::next() {
  const std::string_view chunk(buffer_.data(),
                               std::fread(buffer_.data(), 1, buffer_.size(), stream()));
  require(std::ferror(stream()) == 0, "read");
  add_to_digest(chunk);
  if (chunk.empty() && digest() != expected_) {
    throw std::runtime_error(fmt::format("{} is damaged: it has {}, but the manifest says {}",
                                         path().string(), describe(digest()), describe(expected_)));
  }
  return chunk;
}

}  // namespace baton::cli
