// Sends a slot's changes to a consumer, and takes its confirmations, until it says to stop.
//
// It never waits long for anything, so a consumer that has stopped reading still has its claim
// renewed, and loses the log that it holds when its slot is invalidated.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "pgwire/channel.h"
#include "stream/change_stream.h"

namespace baton::pgwire {

class ChangeSender final : private stream::MessageSink {
 public:
  ChangeSender(Channel& channel, stream::SlotUser& user, const stream::StreamRequest& request,
               const types::Context& printing, absl::FunctionRef<void()> check_role);

  void run();

 private:
  std::string& begin_message(Lsn position, TxnId transaction) override;
  void end_message() override;
  std::size_t queued_bytes() const override { return messages_.size(); }

  bool read_changes();
  void keep_alive(bool caught_up);
  void send_keepalive(bool wants_reply);
  void attend();
  void handle(Message message);
  void wait_for_log();

  Channel& channel_;
  absl::FunctionRef<void()> check_role_;
  stream::ChangeStream changes_;

  std::string messages_;
  std::size_t message_start_ = 0;
  std::int64_t send_time_ = 0;
  Lsn told_{};  // The consumer has heard that it has every commit up to here.
  Deadline told_at_{};
  Deadline heard_at_ = Clock::now();
  bool asked_for_reply_ = false;
  bool stopped_ = false;
};

}  // namespace baton::pgwire
