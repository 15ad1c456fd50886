#include "pages/page_source.h"

#include <mutex>

namespace baton::pages {
namespace {

LogPoint point_in(const log::History& history, Lsn position) {
  const log::EpochStart writer = history.writer_of(position);
  return {.epoch = writer.epoch, .position = position, .nonce = writer.nonce};
}

}  // namespace

LogPoint point_at(const log::Log& log, Lsn position) { return point_in(log.history(), position); }

LogPoint LogPoints::at(Lsn position) {
  if (const std::scoped_lock lock(lock_); position <= saved_.end) {
    return point_in(saved_, position);
  }
  const Lsn saved = log_.saved();
  log::History history = log_.history();
  const LogPoint point = point_in(history, position);
  history.end = std::min(history.end, saved);
  const std::scoped_lock lock(lock_);
  std::swap(saved_, history);
  return point;
}

}  // namespace baton::pages
