#include "pages/page_source.h"

namespace baton::pages {

LogPoint point_at(const log::Log& log, Lsn position) { return point_at(log.history(), position); }

LogPoint point_at(const log::History& history, Lsn position) {
  const log::EpochStart writer = history.writer_of(position);
  return {.epoch = writer.epoch, .position = position, .nonce = writer.nonce};
}

}  // namespace baton::pages
