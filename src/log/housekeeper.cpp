#include "log/housekeeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>

namespace baton::log {
namespace {

constexpr Duration kNotePeriod = std::chrono::seconds(1);

}  // namespace

Housekeeper::Housekeeper(ControlFile& control, Segments& segments, Mirror* mirror, Holds& holds,
                         Checksums& checksums, std::uint64_t keep_bytes, Limits limits)
    : control_(control),
      segments_(segments),
      mirror_(mirror),
      holds_(holds),
      checksums_(checksums),
      keep_bytes_(keep_bytes),
      limits_(limits) {}

void Housekeeper::start(Lsn recovery_start, std::function<Positions()> positions,
                        std::function<Checksum(Lsn)> checksum_at) {
  checksum_at_ = std::move(checksum_at);
  positions_ = std::move(positions);
  recovery_start_.store(recovery_start);
  last_segment_.store(segments_.segment_start(positions_().durable));
  thread_ = io::start_thread("log housekeeper", [this] { run(); });
}

void Housekeeper::stop() {
  stopping_.store(true);
  doorbell_.ring();
  thread_.join();
}

void Housekeeper::note_saved() {
  const Positions positions = positions_();
  const Lsn both = std::min(positions.durable, positions.saved);
  const Checksum checksum = checksum_at_(both);
  control_.change([&](Control& control) {
    if (both > control.saved) {
      control.saved = both;
      control.checksum = checksum;
    }
    control.oldest = holds_.oldest();
    control.marks = checksums_.lasting(control.oldest, control.saved);
    control.files_end = std::max(control.files_end, segments_.files_end(positions.durable));
  });
}

void Housekeeper::release_before(Lsn recovery_start) {
  io::raise(recovery_start_, recovery_start);
  doorbell_.ring();
}

void Housekeeper::on_durable(Lsn position) {
  const Lsn segment = segments_.segment_start(position);
  if (last_segment_.exchange(segment) != segment || position >= next_fill_.load()) {
    doorbell_.ring();
  }
}

// The byte before the start of recovery stays, so that a lost segment never looks like an empty
// one.
Lsn Housekeeper::raise_oldest(const Positions& positions) {
  const auto back = [end = raw(positions.durable)](std::uint64_t bytes) {
    return Lsn{end - std::min(end, bytes)};
  };
  const bool spares_none = segments_.needs_old_file();
  const Lsn wanted =
      std::min(Lsn{raw(recovery_start_.load()) - 1}, back((spares_none ? 0 : keep_bytes_) + 1));
  const Lsn limit = back(segments_.allows(io::DiskUse::kSlack) ? limits_.held_bytes
                         : spares_none                         ? segments_.bytes_in_each() / 2
                                                               : limits_.held_bytes_on_full_disk);
  return holds_.raise_oldest(segments_.segment_start(wanted),
                             std::min(limit, positions.consumers.value_or(limit)),
                             segments_.bytes_in_each());
}

void Housekeeper::check_growth(Lsn end) {
  const bool overgrown = end > recovery_start_.load() + limits_.recovery_bytes;
  if (overgrown_.exchange(overgrown) != overgrown) {
    overgrown ? spdlog::error("over {} MB of log have not reached a checkpoint",
                              limits_.recovery_bytes >> 20)
              : spdlog::info("checkpoints have caught up with the log");
  }
}

bool Housekeeper::prepare_ahead(Lsn end) {
  const bool made_one = segments_.prepare_ahead(end);
  return (mirror_ != nullptr && mirror_->segments().prepare_ahead(end)) || made_one;
}

void Housekeeper::run() {
  const Lsn opened_in = last_segment_.load();
  for (Deadline next_note = after(kNotePeriod); !stopping_.load();) {
    const Positions positions = positions_();
    const Lsn end = positions.durable;
    check_growth(end);
    // First, since the rest may need the room.
    segments_.shed_spares(end, control_.get().files_end);
    if (mirror_ != nullptr) {
      mirror_->segments().shed_spares(end, {});
    }
    const Lsn was_first = segments_.segment_start(holds_.oldest());
    const Lsn first = segments_.segment_start(raise_oldest(positions));
    // The control file must stop promising a segment before the segment goes.
    // It should know of the next one before the writer gets there, or that has to wait for it.
    const bool has_new_file = control_.get().files_end <
                              std::min(segments_.files_end(end), segments_.segment_end(end) + 1);
    if (first > was_first || has_new_file || Clock::now() >= next_note) {
      note_saved();
      next_note = after(kNotePeriod);
    }
    segments_.recycle_before(first, end);
    if (mirror_ != nullptr) {
      mirror_->recycle_before(Lsn{raw(recovery_start_.load()) - 1}, end);
    }

    const bool wants_prepared = syncs_are_awaited_.load() && last_segment_.load() != opened_in;
    if (!wants_prepared || !prepare_ahead(end)) {
      const bool is_preparing =
          segments_.is_preparing() || (mirror_ != nullptr && mirror_->segments().is_preparing());
      next_fill_ = is_preparing ? end + Segments::kFillStepBytes : Lsn{UINT64_MAX};
      doorbell_.wait_until(next_note);
    }
  }
  note_saved();
}

}  // namespace baton::log
