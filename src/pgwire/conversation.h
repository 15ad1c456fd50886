// Reads an authenticated client's messages, and drives its session with them.
#pragma once

#include <cstddef>
#include <vector>

#include "pgwire/channel.h"
#include "pgwire/server.h"
#include "pgwire/traffic.h"
#include "pgwire/wire_client.h"
#include "sql/session/session.h"

namespace baton::pgwire {

class Conversation {
 public:
  Conversation(Channel& channel, sql::Engine& engine, const sql::Login& login,
               const ServerOptions& options, Traffic& traffic);
  // Rolls back, and leaves in the channel only what may be shown.
  ~Conversation();

  // Returns when the client says goodbye. Throws an error that ends the session.
  void run();

 private:
  void serve();
  void handle(Message message);
  void dispatch(char type, MessageReader body);
  void report(const SqlError& error);
  void judge_stall(Duration stalled) const;
  void flush_as_idle_time();
  void flush_between_steps();
  void write_notifications(sql::Notifications& notifications);
  template <typename Wait>
  void while_listening(sql::Notifications* notifications, Wait wait);
  void end_answer(sql::Notifications* notifications);
  void become_ready();
  void look_ahead();
  template <typename Wait>
  void ignoring_cancel(Wait wait);
  template <typename Wait>
  void as_idle_time(Wait wait);

  void parse(MessageReader body);
  void read_parameters(MessageReader& body);
  void bind(MessageReader body);
  void describe(MessageReader body);
  void execute(MessageReader body);
  void close(MessageReader body);

  Channel& channel_;
  std::size_t max_message_bytes_;
  Duration stall_timeout_;
  Traffic& traffic_;
  Deadline request_began_;
  WireClient client_;
  sql::Session session_;
  bool skipping_to_sync_ = false;

  // Kept between messages to save allocating them.
  std::vector<sql::Format> formats_;
  std::vector<sql::Parameter> parameters_;
};

}  // namespace baton::pgwire
