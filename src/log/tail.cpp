#include "log/tail.h"

#include <algorithm>
#include <vector>

#include "log/frame.h"
#include "log/memory.h"
#include "log/read_ahead.h"

namespace baton::log {

static_assert(kMaxWriteBytes >= kMaxRecordBytes + kBlockBytes);

Lsn find_end(const Segments& segments, Lsn from, Lsn likely) {
  ReadAhead ahead(segments, from, likely);
  const Mapping buffer(kMaxWriteBytes);
  std::vector<Record> records;
  for (Parsed parsed; !parsed.damaged; from = from + parsed.bytes) {
    std::string_view bytes = ahead.at(from);
    if (bytes.empty()) {
      const Lsn first{round_down_to_block(raw(from))};
      segments.read(first, buffer.first(buffer.size()));
      bytes = std::string_view(buffer.data(), buffer.size()).substr(from - first);
    }
    parsed = parse_records(bytes, from, records);
  }
  return from;
}

void erase(Segments& segments, Lsn from, Lsn to) {
  const Mapping buffer(kMaxWriteBytes);
  const Lsn lowest{round_down_to_block(raw(from))};
  for (Lsn end{round_up_to_block(raw(to))}; end > from;) {
    const Lsn first{raw(end) - std::min(end - lowest, kMaxWriteBytes)};
    const std::span blocks = buffer.first(end - first);
    segments.read(first, blocks);
    const std::span unwanted = blocks.subspan(std::max(from, first) - first);
    const auto last_set = std::find_if(unwanted.rbegin(), unwanted.rend(), std::identity());
    if (last_set != unwanted.rend()) {
      std::ranges::fill(unwanted, 0);
      segments.write(first, blocks.first(round_up_to_block(&*last_set + 1 - blocks.data())));
    }
    end = first;
  }
}

std::string read_last_block(const Segments& segments, Lsn end) {
  const Mapping block(kBlockBytes);
  const Lsn first{round_down_to_block(raw(end))};
  segments.read(first, block.first(kBlockBytes));
  return {block.data(), end - first};
}

}  // namespace baton::log
