// One consumer's use of a slot: the messages that it has yet to confirm. Not thread-safe.
#pragma once

#include <algorithm>
#include <string>

#include "stream/commit_reader.h"
#include "stream/pgoutput.h"
#include "stream/slot_user.h"

namespace baton::stream {

struct StreamRequest {
  std::string slot;
  Lsn start{};  // Commits up to here are skipped, as are those that the slot has confirmed.
  OutputOptions output;
};

class ChangeStream {
 public:
  // `sink` must outlive it.
  ChangeStream(SlotUser& user, const StreamRequest& request, const types::Context& printing,
               MessageSink& sink)
      : log_(user.store().log()),
        claim_(user, request.slot),
        reader_(log_, claim_.slot().restart, std::max(request.start, claim_.slot().confirmed)),
        output_(reader_, request.output, printing, sink) {}

  log::Log& log() const { return log_; }
  SlotClaim& claim() { return claim_; }

  // Gives the sink a bounded number of messages. Returns false once there are none before `limit`,
  // or the sink wants no more.
  bool read(Lsn limit) { return reader_.read(limit, output_); }
  // Every commit up to here has been given to the sink.
  Lsn position() const { return reader_.position(); }

  // The consumer will never again need the commits up to `position`.
  void confirm(Lsn position) {
    const Lsn confirmed = std::max(claim_.slot().confirmed, std::min(position, log_.saved()));
    claim_.confirm(confirmed, reader_.restart_for(confirmed), output_.last_sent());
  }

 private:
  log::Log& log_;
  SlotClaim claim_;
  CommitReader reader_;
  Pgoutput output_;
};

}  // namespace baton::stream
