#include "server/backup/backup_parts.h"

#include "base/bytes.h"

namespace baton::server {

BackupPartsWriter::BackupPartsWriter(const Vault& vault, std::string copy, std::uint64_t first_part,
                                     std::size_t jobs, std::size_t part_bytes)
    : vault_(vault),
      copy_(std::move(copy)),
      first_part_(first_part),
      jobs_(jobs),
      part_bytes_(part_bytes),
      writing_(jobs, [] {}) {}

void BackupPartsWriter::add(std::string_view item) {
  if (filling_.size() + kMostVarintBytes + item.size() > part_bytes_) {
    write_part();
  }
  filling_.reserve(part_bytes_);
  ByteWriter(filling_).sized(item);
}

std::uint64_t BackupPartsWriter::finish() {
  write_part();
  while (writing_.size() > 0) {
    writing_.take();
  }
  return parts_;
}

// Buffers are used again, since fresh memory costs more than filling it.
void BackupPartsWriter::write_part() {
  if (filling_.empty()) {
    return;
  }
  std::string spare = writing_.size() == jobs_ ? writing_.take() : "";
  spare.clear();
  writing_.add([this, number = first_part_ + parts_++,
                items = std::exchange(filling_, std::move(spare))]() mutable {
    vault_.write_part(copy_, number, items);
    return std::move(items);
  });
}

void read_backup_chunks(const Vault& vault, const BackupManifest& manifest, std::size_t jobs,
                        absl::FunctionRef<void(std::string_view)> take_chunk) {
  WorkLine<std::string> reading(jobs, [] {});
  for (std::uint64_t next = 0; next < manifest.log_parts || reading.size() > 0;) {
    while (next < manifest.log_parts && reading.size() < jobs) {
      reading.add([&, number = next++] {
        return vault.read_part(manifest.layers.front().copy, number, {});
      });
    }
    const std::string chunks = reading.take();
    for (ByteReader in(chunks); !in.done();) {
      take_chunk(in.sized());
    }
  }
}

}  // namespace baton::server
