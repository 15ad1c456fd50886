// One consumer's use of a slot: the messages that it has yet to confirm. Not thread-safe.
#pragma once

#include <algorithm>
#include <string>

#include "stream/commit_reader.h"
#include "stream/pgoutput.h"
#include "stream/remote_slot.h"
#include "stream/slot_user.h"

namespace baton::stream {

struct StreamRequest {
  std::string slot;
  // Commits up to its number are skipped, as are those that the slot has confirmed.
  ConsumersWord start;
  OutputOptions output;
  FollowedPublications publications;
};

class ChangeStream final : private ChangeSink {
 public:
  // `sink` must outlive it.
  ChangeStream(SlotUser& user, const StreamRequest& request, const types::Context& printing,
               MessageSink& sink)
      : log_(user.store().log()),
        claim_(user, request.slot, request.start),
        start_(log_.numbering().position_of(request.start.number)),
        reader_(log_, claim_.slot().restart, std::max(start_, claim_.consumed())),
        publications_(request.publications),
        output_(reader_, request.output, publications_, printing, sink) {
    if (request.output.passed) {
      require_no_gap(request.slot, log_.numbering().number_of(claim_.consumed()),
                     *request.output.passed);
    }
    // As in PostgreSQL, a slot is moved to the log's end by giving the highest position.
    constexpr Lsn kAsFarAsPossible{0xFFFF'FFFF'0000'0000};
    if (!request.start.confirms || request.start.number < kAsFarAsPossible) {
      log::Numbering::require_within_reach(start_, claim_.saved());
    }
  }

  log::Log& log() const { return log_; }
  SlotClaim& claim() { return claim_; }

  // Gives the sink a bounded number of messages. Returns false once there are none before `limit`,
  // or the sink wants no more.
  bool read(Lsn limit) {
    limit = std::min(limit, log_.saved());
    claim_.require_same_log();
    return reader_.read(limit, *this);
  }
  // Every commit up to here has been given to the sink.
  Lsn position() const { return before_any_drop(reader_.position()); }
  // The same, as the consumer knows it.
  Lsn number() const { return log_.numbering().number_of(position()); }

  // The consumer will never again need the commits up to `position`.
  void confirm(Lsn position) {
    log::Numbering::require_within_reach(position, std::max(log_.saved(), claim_.saved()));
    const Lsn confirmed =
        std::max(claim_.slot().confirmed, before_any_drop(std::min(position, log_.saved())));
    claim_.confirm(confirmed, reader_.restart_for(confirmed),
                   log_.numbering().position_of(output_.last_sent()));
  }
  // The same, if the running statement succeeds. This ends the stream.
  void hand_over(Lsn position, Lsn last_given) {
    const Lsn confirmed = std::max(claim_.consumed(), position);
    claim_.hand_over(confirmed, reader_.restart_for(confirmed), last_given);
  }
  SlotUser::Given given_through(Lsn commit) {
    return {claim_.slot().id, commit, reader_.restart_for(commit)};
  }
  // Call before a pause of any length, in which the slot might be lost.
  void let_log_go() { reader_.let_log_go(); }

 private:
  Lsn before_any_drop(Lsn position) const {
    const Lsn drop = publications_.dropped_at();
    return drop == Lsn{} ? position
                         : std::min(position, Lsn{raw(log_.numbering().position_of(drop)) - 1});
  }
  Commit as_known(const Commit& commit) const {
    return {commit.id, log_.numbering().number_of(commit.position), commit.time};
  }
  void change(const Commit& commit, Lsn position, std::string_view change) override {
    output_.change(as_known(commit), log_.numbering().number_of(position), change);
  }
  bool is_full() const override { return output_.is_full(); }
  bool end(const Commit& commit) override { return output_.end(as_known(commit)); }
  void pass(Lsn commit) override { publications_.end(log_.numbering().number_of(commit), false); }

  log::Log& log_;
  SlotClaim claim_;
  const Lsn start_;
  CommitReader reader_;
  FollowedPublications publications_;
  Pgoutput output_;
};

}  // namespace baton::stream
