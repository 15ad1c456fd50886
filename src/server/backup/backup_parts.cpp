#include "server/backup/backup_parts.h"

#include "base/bytes.h"

namespace baton::server {
namespace {

// A machine with room for more jobs has more data too, and so gets fewer, larger files.
constexpr std::size_t kPartBytesForEachJob = 2 << 20;

}  // namespace

void BackupPartsWriter::add(std::string_view chunk) {
  const std::size_t part_bytes = jobs_ * kPartBytesForEachJob;
  if (!filling_.empty() && filling_.size() + kMostVarintBytes + chunk.size() > part_bytes) {
    write_part();
  }
  filling_.reserve(part_bytes);
  ByteWriter(filling_).sized(chunk);
}

void BackupPartsWriter::finish(BackupManifest& manifest) {
  write_part();
  await_writes(0);
  manifest.copy = copy_;
  manifest.parts = parts_;
}

void BackupPartsWriter::write_part() {
  await_writes(jobs_ - 1);
  writing_.push_back(std::async(std::launch::async,
                                [this, number = parts_++, chunks = std::exchange(filling_, {})] {
                                  vault_.write_part(copy_, number, chunks);
                                }));
}

void BackupPartsWriter::await_writes(std::size_t most_left) {
  for (; writing_.size() > most_left; writing_.pop_front()) {
    writing_.front().get();
  }
}

void read_backup_chunks(const Vault& vault, const BackupManifest& manifest, std::size_t jobs,
                        absl::FunctionRef<void(std::string_view)> take_chunk) {
  std::deque<std::future<std::string>> reading;
  std::string chunks;  // Used again, since fresh memory costs more than decompressing into it.
  for (std::uint64_t next = 0; next < manifest.parts || !reading.empty(); reading.pop_front()) {
    while (next < manifest.parts && reading.size() < jobs) {
      reading.push_back(std::async(std::launch::async, &Vault::read_part, &vault, manifest.copy,
                                   next++, std::exchange(chunks, {})));
    }
    chunks = reading.front().get();
    for (ByteReader in(chunks); !in.done();) {
      take_chunk(in.sized());
    }
  }
}

}  // namespace baton::server
