#include "log/read_ahead.h"

#include "log/frame.h"

namespace baton::log {
namespace {

constexpr std::size_t kParts = 4;
// The disk reads on while kept parts are used, into the memory of so many.
constexpr std::size_t kMostPartsAfterKept = 32;
constexpr std::size_t kStrideBytes = 2 << 20;
constexpr std::size_t kPartBytes = kStrideBytes + io::round_up_to_block(kMaxRecordBytes);

}  // namespace

ReadAhead::ReadAhead(const Segments& segments, Lsn from, Lsn end, Parts kept)
    : segments_(segments),
      end_(end),
      next_(kept.empty() ? Lsn{io::round_down_to_block(raw(from))}
                         : kept.back().start + kStrideBytes),
      parts_(std::move(kept)) {
  for (std::size_t part = 0; part < kParts; ++part) {
    start_reading(std::make_unique<io::Mapping>(kPartBytes));
  }
}

void ReadAhead::keep_first(std::size_t bytes) { most_kept_ = bytes / kPartBytes; }

void ReadAhead::start_reading(std::unique_ptr<io::Mapping> bytes) {
  if (next_ + kPartBytes > end_) {
    return;
  }
  auto read = [this, start = next_, blocks = bytes->first(kPartBytes)] {
    segments_.read(start, blocks);
  };
  parts_.push_back({next_, std::move(bytes), std::async(std::launch::async, read)});
  next_ = next_ + kStrideBytes;
}

std::string_view ReadAhead::at(Lsn position) {
  while (!parts_.empty()) {
    Part& part = parts_.front();
    if (part.reading.valid()) {
      part.reading.get();
    }
    if (position < part.start + kStrideBytes) {
      return std::string_view(part.bytes->data(), kPartBytes).substr(position - part.start);
    }
    if (kept_.size() < most_kept_) {
      kept_.push_back(std::move(part));
      start_reading(std::make_unique<io::Mapping>(kPartBytes));
    } else if (parts_.size() <= kMostPartsAfterKept) {
      start_reading(std::move(part.bytes));
    }
    parts_.pop_front();
  }
  return {};
}

}  // namespace baton::log
