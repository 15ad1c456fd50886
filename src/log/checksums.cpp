#include "log/checksums.h"

#include <algorithm>
#include <bit>

#include "log/frame.h"

namespace baton::log {
namespace {

constexpr std::uint64_t kBytesBetweenMarks = 8 << 10;
constexpr std::size_t kMostPassingMarks = 4096;
constexpr std::size_t kMostPinnedMarks = 256;
// Of log that is gone, for each doubling of its distance.
constexpr std::uint64_t kMarksInAnOctave = 256;

// A frame has its record's own checksum, so the payload need not be read. The result is stored.
Checksum followed_by(Checksum before, Frame frame) {
  if (frame.type() == RecordType::kEpoch) {
    before = Checksum{};
  } else if (before == Checksum::kUnknown) {
    return before;
  }
  constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
  const std::uint64_t mixed = (raw(before) ^ std::bit_cast<std::uint64_t>(frame)) * kOdd;
  return Checksum{(mixed ^ (mixed >> 32)) | 2};
}

// A pinned mark is known by not being the first in its segment, so that one stays with it. Of the
// others, a log that ends earlier keeps all that a longer one does.
void thin_out(std::map<Lsn, Checksum>& marks, Lsn oldest, std::uint64_t segment_bytes) {
  std::size_t pinned = 0;
  std::optional<std::uint64_t> segment_with_pin;
  for (auto each = marks.lower_bound(oldest); each != marks.begin();) {
    --each;
    const std::uint64_t segment = raw(each->first) / segment_bytes;
    bool stays = false;
    if (each != marks.begin() && raw(std::prev(each)->first) / segment_bytes == segment) {
      stays = ++pinned <= kMostPinnedMarks;
      segment_with_pin = stays ? segment : segment_with_pin;
    } else {
      const std::uint64_t distance = raw(oldest) / segment_bytes - segment;
      const auto stride = std::bit_floor(std::max<std::uint64_t>(distance / kMarksInAnOctave, 1));
      stays = segment % stride == 0 || segment == segment_with_pin;
    }
    each = stays ? each : marks.erase(each);
  }
}

std::vector<Mark> list_up_to(Lsn end, const std::map<Lsn, Checksum>& marks) {
  std::vector<Mark> listed;
  for (auto each = marks.begin(); each != marks.end() && each->first <= end; ++each) {
    listed.push_back({each->first, each->second});
  }
  return listed;
}

}  // namespace

void write_marks(ByteWriter& out, const std::vector<Mark>& marks) {
  for (const Mark& mark : marks) {
    mark.write(out);
  }
}

std::vector<Mark> read_marks(ByteReader& in) {
  std::vector<Mark> marks;
  while (!in.done()) {
    marks.push_back(Mark::read(in));
  }
  return marks;
}

Checksums::Checksums(std::uint64_t segment_bytes, const Marks& lasting, Mark newest)
    : segment_bytes_(segment_bytes), newest_(newest), listed_(lasting) {
  for (const Mark& mark : *lasting) {
    lasting_.emplace(mark.position, mark.checksum);
  }
  if (lasting_.empty()) {
    lasting_.emplace(newest.position, newest.checksum);
  }
  add_passing(newest);
}

Mark Checksums::newest() {
  const std::scoped_lock lock(mutex_);
  return newest_;
}

std::optional<Mark> Checksums::at_or_before(Lsn position) {
  const std::scoped_lock lock(mutex_);
  if (newest_.position <= position) {
    return newest_;
  }
  std::optional<Mark> best;
  for (const auto* marks : {&lasting_, &passing_}) {
    const auto later = marks->upper_bound(position);
    if (later != marks->begin() && (!best || std::prev(later)->first > best->position)) {
      best = Mark{std::prev(later)->first, std::prev(later)->second};
    }
  }
  return best;
}

Mark Checksums::at_or_after(Lsn position) {
  const std::scoped_lock lock(mutex_);
  const auto found = lasting_.lower_bound(position);
  return found == lasting_.end() ? newest_ : Mark{found->first, found->second};
}

std::vector<Mark> Checksums::last_up_to(Lsn position, std::size_t most) {
  const std::scoped_lock lock(mutex_);
  std::vector<Mark> marks;
  for (auto each = std::make_reverse_iterator(lasting_.upper_bound(position));
       each != lasting_.rend() && marks.size() < most; ++each) {
    if (each->second != Checksum::kUnknown) {
      marks.push_back({each->first, each->second});
    }
  }
  return marks;
}

std::vector<Mark> Checksums::inherited_at(Lsn position) {
  ThreadLock lock(mutex_);
  std::map<Lsn, Checksum> earlier(lasting_.begin(), lasting_.lower_bound(position));
  lock.unlock();
  thin_out(earlier, position, segment_bytes_);
  return list_up_to(position, earlier);
}

void Checksums::pin(Mark mark) {
  const std::scoped_lock lock(mutex_);
  lasting_.emplace(mark.position, mark.checksum);
}

Mark Checksums::extend(Mark from, std::string_view records) {
  while (records.size() >= sizeof(Frame)) {
    const Lsn segment_end{(raw(from.position) / segment_bytes_ + 1) * segment_bytes_};
    const Lsn pause = std::min(segment_end, from.position + 8 * kBytesBetweenMarks);
    const Lsn start = from.position;
    while (from.position < pause && records.size() >= sizeof(Frame)) {
      const auto frame = load<Frame>(records.data());
      if (frame.record_bytes() > records.size()) {
        records = {};
        break;
      }
      from = {from.position + frame.record_bytes(), followed_by(from.checksum, frame)};
      records.remove_prefix(frame.record_bytes());
    }
    const std::scoped_lock lock(mutex_);
    if (from.position >= segment_end) {
      lasting_.emplace(from.position, from.checksum);
    } else if (raw(from.position) / kBytesBetweenMarks != raw(start) / kBytesBetweenMarks) {
      add_passing(from);
    }
    newest_ = from.position > newest_.position ? from : newest_;
  }
  return from;
}

void Checksums::add_passing(Mark mark) {
  if (passing_.emplace(mark.position, mark.checksum).second) {
    passing_by_age_.push_back(mark.position);
  }
  if (passing_by_age_.size() > kMostPassingMarks) {
    passing_.erase(passing_by_age_.front());
    passing_by_age_.pop_front();
  }
}

void Checksums::skip_to(Lsn position) {
  const std::scoped_lock lock(mutex_);
  newest_ = {position};
  lasting_.emplace(position, Checksum::kUnknown);
}

void Checksums::forget_after(Lsn position) {
  const Mark last = at_or_before(position).value_or(Mark{position});
  const std::scoped_lock lock(mutex_);
  newest_ = last;
  for (auto* marks : {&lasting_, &passing_}) {
    marks->erase(marks->upper_bound(position), marks->end());
  }
}

Marks Checksums::lasting(Lsn oldest, Lsn end) {
  const std::scoped_lock lock(mutex_);
  thin_out(lasting_, oldest, segment_bytes_);
  if (std::vector<Mark> marks = list_up_to(end, lasting_); marks != *listed_) {
    listed_ = std::make_shared<const std::vector<Mark>>(std::move(marks));
  }
  return listed_;
}

}  // namespace baton::log
