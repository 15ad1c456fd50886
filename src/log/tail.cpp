#include "log/tail.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "log/read_ahead.h"

namespace baton::log {
namespace {

static_assert(kMaxWriteBytes >= kMaxRecordBytes + io::kBlockBytes);

// The last bytes of a block.
struct Seal {
  Lsn synced;
  Lsn end;
  std::uint64_t checksum;

  static Seal of(Lsn synced, Lsn end, Lsn block_end) {
    Seal made{synced, end, 0};
    made.checksum = XXH3_64bits_withSeed(&made, sizeof made, raw(block_end));
    return made;
  }
};

constexpr std::size_t kPieceBytes = kTornBytes + kSealReachBytes;
// Enough that no stale bytes pass for records, and that few are hashed to find that out.
constexpr std::size_t kRecordsInProof = 3;

void note_seals(std::string_view piece, Lsn first, Beyond& beyond) {
  for (std::size_t end = io::kBlockBytes; end <= piece.size(); end += io::kBlockBytes) {
    const auto found = load<Seal>(piece.data() + end - sizeof(Seal));
    if (found.checksum == Seal::of(found.synced, found.end, first + end).checksum) {
      beyond = {std::max(beyond.synced, found.synced), std::max(beyond.written, found.end)};
    }
  }
}

}  // namespace

std::span<char> seal(std::span<char> buffer, Lsn first, Lsn end, Lsn synced) {
  const std::span blocks = buffer.first(io::round_up_to_block(end - first + sizeof(Seal)));
  std::ranges::fill(blocks.subspan(end - first), 0);
  store(blocks.last(sizeof(Seal)).data(), Seal::of(synced, end, first + blocks.size()));
  return blocks;
}

Lsn find_end(const Segments& segments, Lsn from, Lsn likely) {
  ReadAhead ahead(segments, from, likely);
  const io::Mapping buffer(kMaxWriteBytes);
  std::vector<Record> records;
  for (Parsed parsed; !parsed.damaged; from = from + parsed.bytes) {
    std::string_view bytes = ahead.at(from);
    if (bytes.empty()) {
      const Lsn first{io::round_down_to_block(raw(from))};
      segments.read(first, buffer.first(buffer.size()));
      bytes = std::string_view(buffer.data(), buffer.size()).substr(from - first);
    }
    parsed = parse_records(bytes, from, records);
  }
  return from;
}

// It reads the rest of the segment and the start of each later one, since damage of any length may
// lie between `end` and the log's real end.
Beyond look_beyond(const Segments& segments, Lsn end) {
  Beyond beyond{end, end};
  const io::Mapping buffer(kPieceBytes);
  const std::string_view piece(buffer.data(), buffer.size());
  const Lsn whole_until = std::max(segments.segment_end(end), end + kPieceBytes);
  for (std::optional first = Lsn{io::round_down_to_block(raw(end))}; first && beyond.synced == end;
       first = *first < whole_until ? *first + kPieceBytes : segments.first_after(*first)) {
    const std::optional<Lsn> unreadable = segments.read(*first, buffer.first(buffer.size()));
    if (unreadable && *first <= end) {
      beyond.synced = *unreadable + io::kBlockBytes;  // The seal may have been there.
    }
    note_seals(piece, *first, beyond);
    const Lsn from = std::max(*first, end);
    if (const auto record = find_record(piece.substr(from - *first), from, kRecordsInProof)) {
      beyond.written = std::max(beyond.written, *record);
      beyond.synced = *record > end + kTornBytes ? std::max(beyond.synced, end + 1) : beyond.synced;
    }
  }
  return beyond;
}

void erase(Segments& segments, Lsn from, Lsn to) {
  const io::Mapping buffer(kMaxWriteBytes);
  const Lsn lowest{io::round_down_to_block(raw(from))};
  for (Lsn end{io::round_up_to_block(raw(to))}; end > from;) {
    const Lsn first{raw(end) - std::min(end - lowest, kMaxWriteBytes)};
    const std::span blocks = buffer.first(end - first);
    segments.read(first, blocks);
    const std::span unwanted = blocks.subspan(std::max(from, first) - first);
    const auto last_set = std::find_if(unwanted.rbegin(), unwanted.rend(), std::identity());
    if (last_set != unwanted.rend()) {
      std::ranges::fill(unwanted, 0);
      segments.write(first, blocks.first(io::round_up_to_block(&*last_set + 1 - blocks.data())));
    }
    end = first;
  }
}

std::string read_last_block(const Segments& segments, Lsn end) {
  const io::Mapping block(io::kBlockBytes);
  const Lsn first{io::round_down_to_block(raw(end))};
  segments.read(first, block.first(io::kBlockBytes));
  return {block.data(), end - first};
}

}  // namespace baton::log
