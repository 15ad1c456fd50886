#include "log/history.h"

#include <algorithm>

#include "log/frame.h"

namespace baton::log {

EpochStart History::writer_of(Lsn position) const {
  const auto later = std::ranges::lower_bound(epochs, position, {}, &EpochStart::start);
  return later == epochs.begin() ? EpochStart{} : *std::prev(later);
}

History History::before(Lsn position) const {
  History earlier{epochs, position, losses};
  std::erase_if(earlier.epochs, [&](const EpochStart& each) { return each.start >= position; });
  std::erase_if(earlier.losses,
                [&](const EpochStart& each) { return each.epoch > earlier.last_epoch(); });
  return earlier;
}

bool History::has_only_epochs() const {
  std::size_t bytes = 0;
  for (const EpochStart& each : epochs) {
    const std::size_t marks = std::ranges::count(losses, each.epoch, &EpochStart::epoch);
    bytes += sizeof(Frame) + (each.nonce == Nonce{} ? sizeof(Epoch) + marks : kEpochPayloadBytes);
  }
  return end - kLogStart == bytes;
}

Lsn shared_prefix(const History& one, const History& other) {
  const auto [in_one, in_other] = std::ranges::mismatch(one.epochs, other.epochs);
  if (in_one == one.epochs.begin()) {
    return kLogStart;
  }
  return std::min(in_one == one.epochs.end() ? one.end : in_one->start,
                  in_other == other.epochs.end() ? other.end : in_other->start);
}

void write_epochs(ByteWriter& out, const std::vector<EpochStart>& epochs) {
  out.varint(epochs.size());
  for (const auto& [epoch, start, nonce] : epochs) {
    out.varint(epoch).varint(start).varint(nonce);
  }
}

std::vector<EpochStart> read_epochs(ByteReader& in) {
  std::vector<EpochStart> epochs;
  for (auto count = in.varint(); count > 0; --count) {
    epochs.push_back({in.varint<Epoch>(), in.varint<Lsn>(), in.varint<Nonce>()});
  }
  return epochs;
}

}  // namespace baton::log
