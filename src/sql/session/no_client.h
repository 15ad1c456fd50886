// For a session that the node runs by itself. Notices go to the log.
#pragma once

#include <spdlog/spdlog.h>

#include "sql/session/client.h"

namespace baton::sql {

class NoClient final : public Client {
 public:
  void notify(Severity /*severity*/, const SqlError& notice) override {
    spdlog::warn("{}", notice.message);
  }

  void describe_rows(const Columns& /*columns*/, std::span<const Format> /*formats*/) override {}
  void send_rows(const exec::Batch& /*batch*/, std::span<const types::Writer> /*writers*/,
                 const types::Context& /*context*/) override {}
  void complete(std::string_view /*tag*/) override {}
  void complete_empty() override {}
  void release_replies() override {}
  void withdraw_replies() override {}
  void make_room() override {}
  void begin_copy_in(Format /*format*/, std::size_t /*columns*/) override {}
  std::string_view read_copy_data() override { return {}; }
  void begin_copy_out(Format /*format*/, std::size_t /*columns*/) override {}
  void write_copy_data(std::string_view /*messages*/) override {}
  void end_copy_out() override {}
  void send_changes(stream::SlotUser& /*user*/, const stream::StreamRequest& /*request*/,
                    const types::Context& /*printing*/,
                    absl::FunctionRef<void()> /*check_role*/) override {}
};

}  // namespace baton::sql
