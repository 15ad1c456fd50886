// Turns a session's results into protocol messages, and the client's COPY messages into data.
#pragma once

#include "pgwire/channel.h"
#include "sql/session/client.h"

namespace baton::pgwire {

// `query` is the text that the error's offset refers to.
void write_error(Channel& channel, sql::Severity severity, const SqlError& error,
                 std::string_view query = {});

class WireClient final : public sql::Client {
 public:
  WireClient(Channel& channel, std::size_t max_message_bytes)
      : channel_(channel), max_message_bytes_(max_message_bytes) {}

  void describe_rows(const sql::Columns& columns, std::span<const sql::Format> formats) override;
  void send_rows(const sql::exec::Batch& batch, std::span<const types::Writer> writers,
                 const types::Context& context) override;
  void complete(std::string_view tag) override;
  void complete_empty() override;
  void release_replies() override { channel_.release(); }
  void withdraw_replies() override { channel_.withdraw(); }
  void make_room() override { channel_.flush_if_full(); }
  void notify(sql::Severity severity, const SqlError& notice) override;

  void begin_copy_in(sql::Format format, std::size_t columns) override;
  std::string_view read_copy_data() override;
  void begin_copy_out(sql::Format format, std::size_t columns) override;
  void write_copy_data(std::string_view messages) override;
  void end_copy_out() override;

  void send_changes(stream::SlotUser& user, const stream::StreamRequest& request,
                    const types::Context& printing, absl::FunctionRef<void()> check_role) override;

 private:
  void begin_copy(char type, sql::Format format, std::size_t columns);

  Channel& channel_;
  std::size_t max_message_bytes_;
  bool copying_in_ = false;
};

}  // namespace baton::pgwire
