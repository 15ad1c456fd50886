#include "pgwire/conversation.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <new>

#include "base/cpu.h"
#include "base/ids.h"
#include "pgwire/polling_allowance.h"
#include "runtime/heap.h"
#include "runtime/idle_workers.h"
#include "runtime/interrupts.h"
#include "runtime/task.h"
#include "types/type_oids.h"

namespace baton::pgwire {
namespace {

// The messages that are answered with ReadyForQuery.
bool ends_exchange(char type) { return type == 'Q' || type == 'S' || type == 'F'; }

void read_formats(MessageReader& body, std::vector<sql::Format>& formats) {
  formats.resize(body.int16());
  for (sql::Format& format : formats) {
    format = static_cast<sql::Format>(body.int16());
    if (format != sql::Format::kText && format != sql::Format::kBinary) {
      throw SqlError(sqlstate::kInvalidParameterValue, "unsupported format code: {}", raw(format));
    }
  }
}

// Names are repeated in error messages, which clients decode.
std::string_view read_name(MessageReader& body) {
  const std::string_view name = body.string();
  if (!name.empty()) {
    types::check_utf8(name);
  }
  return name;
}

std::vector<types::TypeId> read_types(MessageReader& body) {
  std::vector<types::TypeId> types(body.int16());
  for (types::TypeId& type : types) {
    type = types::type_with_oid(body.int32());
  }
  return types;
}

struct Target {
  bool is_statement;
  std::string_view name;
};

Target read_target(MessageReader body, std::string_view message_name) {
  const char kind = body.byte();
  const std::string_view name = read_name(body);
  body.expect_end();
  if (kind != 'S' && kind != 'P') {
    throw SqlError(sqlstate::kProtocolViolation, "invalid {} message subtype {}", message_name,
                   static_cast<int>(kind));
  }
  return {kind == 'S', name};
}

// Among many sessions, one's state and stack leave the CPU's cache between its requests.
void prefetch_for_request(const Conversation& conversation) {
  constexpr std::size_t kUsualCallsBytes = 6 << 10;
  prefetch_bytes(reinterpret_cast<const char*>(&conversation), sizeof conversation);
  prefetch_bytes(static_cast<const char*>(__builtin_frame_address(0)) - kUsualCallsBytes,
                 kUsualCallsBytes);
}

}  // namespace

Conversation::Conversation(Channel& channel, sql::Engine& engine, const sql::Login& login,
                           const ServerOptions& options, Traffic& traffic)
    : channel_(channel),
      max_message_bytes_(options.max_message_bytes),
      stall_timeout_(options.stall_timeout),
      traffic_(traffic),
      client_(channel, options.max_message_bytes),
      session_(engine, client_, login) {
  channel_.set_gate([this] { session_.await_saved(); });
  channel_.set_stall_handler([this](Duration stalled) { judge_stall(stalled); });
}

Conversation::~Conversation() {
  if (session_.replies_are_saved()) {
    channel_.release();
  }
  channel_.settle_output();
}

// Between statements there is nothing for a cancel request to stop.
template <typename Wait>
void Conversation::ignoring_cancel(Wait wait) {
  while (true) {
    try {
      return wait();
    } catch (const SqlError& error) {
      if (error.ends_session) {
        throw;
      }
    }
  }
}

// For a wait between the steps of an exchange, which is the client's time and no statement's.
template <typename Wait>
void Conversation::as_idle_time(Wait wait) {
  const absl::Cleanup leave_out = [this, began = Clock::now()] {
    const Duration waited = Clock::now() - began;
    session_.note_idle(waited);
    request_began_ += waited;
  };
  wait();
}

// Every wait for the client's next message. It sends notifications as they come, if it has any.
template <typename Wait>
void Conversation::while_listening(sql::Notifications* notifications, Wait wait) {
  ignoring_cancel([&] {
    if (notifications != nullptr) [[unlikely]] {
      do {
        write_notifications(*notifications);
        channel_.flush();
      } while (!notifications->listener()->start_interrupting());
    }
    wait();
  });
  if (notifications != nullptr) [[unlikely]] {
    notifications->listener()->stop_interrupting();
    runtime::Task::current().discard_interrupt();
  }
}

// An error would be taken to mean that nothing happened.
void Conversation::run() {
  try {
    serve();
  } catch (const SqlError&) {
    if (session_.has_untold_effect()) {
      throw SqlError(sqlstate::kTransactionResolutionUnknown, "a statement may have taken effect")
          .fatal();
    }
    throw;
  }
}

void Conversation::serve() {
  become_ready();
  while (true) {
    std::optional<Message> message;
    const auto read = [&] { message = channel_.read(max_message_bytes_); };
    if (channel_.has_message()) {
      read();
    } else {
      // The rest of a failed COPY, or a lone Flush, leaves the session with nothing under way.
      const bool is_idle = channel_.is_flushed() && !skipping_to_sync_;
      session_.resume_idle_timeout();
      as_idle_time([&] { while_listening(is_idle ? session_.notifications() : nullptr, read); });
      session_.end_wait_for_client();
    }
    if (message->type == 'X') {
      return;
    }
    skipping_to_sync_ = skipping_to_sync_ && message->type != 'S';
    if (!skipping_to_sync_) {
      handle(*message);
    }
  }
}

void Conversation::handle(Message message) {
  skipping_to_sync_ = !ends_exchange(message.type);
  try {
    dispatch(message.type, message.body);
    skipping_to_sync_ = false;
  } catch (const SqlError& error) {
    if (error.ends_session) {
      throw;
    }
    report(session_.judge(error));
  } catch (const std::bad_alloc&) {
    report(SqlError(sqlstate::kOutOfMemory, "out of memory"));
  } catch (const runtime::NetworkError&) {
    throw;
  } catch (const std::exception& error) {
    spdlog::error("a statement failed unexpectedly: {}", error.what());
    report(SqlError(sqlstate::kInternalError, "internal error: {}", error.what()));
  }
  if (ends_exchange(message.type)) {
    become_ready();
  }
}

// The wait for the log is the server's own, and stays counted.
void Conversation::flush_as_idle_time() {
  channel_.pass_gate();
  as_idle_time([&] { channel_.flush(); });
}

// An error just after a commit, or after what else cannot be undone, would be taken for its
// outcome.
void Conversation::flush_between_steps() {
  if (session_.ignores_cancels()) {
    ignoring_cancel([&] { flush_as_idle_time(); });
  } else {
    session_.await_held();
    flush_as_idle_time();
  }
}

void Conversation::dispatch(char type, MessageReader body) {
  if (channel_.is_full() && type != 'S') [[unlikely]] {
    flush_between_steps();
  }
  switch (type) {
    case 'Q': {
      const std::string_view text = body.string();
      body.expect_end();
      return session_.run(text);
    }
    case 'P':
      return parse(body);
    case 'B':
      return bind(body);
    case 'D':
      return describe(body);
    case 'E':
      return execute(body);
    case 'C':
      return close(body);
    case 'S':
      body.expect_end();
      return session_.sync();
    case 'H':
      body.expect_end();
      return flush_between_steps();
    case 'F':
      throw unsupported("the function call message");
    case 'd':  // The rest of a COPY that has failed.
    case 'c':
    case 'f':
      return;
    default:
      throw SqlError(sqlstate::kProtocolViolation, "invalid frontend message type {}",
                     static_cast<unsigned char>(type))
          .fatal();
  }
}

// The error goes out at once, since a Flush after it would be skipped.
void Conversation::report(const SqlError& error) {
  write_error(channel_, sql::Severity::kError, error, session_.query_text());
  traffic_.count(Traffic::kError);
  if (error.state == sqlstate::kSerializationFailure ||
      error.state == sqlstate::kDeadlockDetected) {
    traffic_.count(Traffic::kConflict);
  }
  session_.fail(error);
  if (const std::optional<SqlError> instead = session_.await_error(error)) {
    write_error(channel_, sql::Severity::kError, *instead);
  }
  if (skipping_to_sync_) {
    ignoring_cancel([&] { channel_.flush(); });
  }
}

// Its snapshot costs others only disk and speed, so it keeps that for longer.
void Conversation::judge_stall(Duration stalled) const {
  constexpr Duration kWhileOthersWait = std::chrono::seconds(2);
  if (stalled >= stall_timeout_ || (stalled >= kWhileOthersWait &&
                                    (session_.is_in_the_way() || runtime::heap::is_in_the_way()))) {
    spdlog::warn("ending a session whose client has read nothing for {} s{}",
                 stalled / std::chrono::seconds(1),
                 stalled >= stall_timeout_ ? "" : ", while others wait for its locks or memory");
    throw SqlError(sqlstate::kConnectionFailure,
                   "terminating connection because the client stopped reading")
        .fatal();
  }
}

void Conversation::write_notifications(sql::Notifications& notifications) {
  notifications.take([&](const stream::Notification& each) {
    channel_.write('A').int32(each.sender).string(each.channel).string(each.payload).finish();
    ignoring_cancel([&] { channel_.flush_if_full(); });
  });
}

// The request's outcome is settled, and an error before ReadyForQuery would be taken for it. So
// whatever ends the session meanwhile comes after that.
void Conversation::end_answer(sql::Notifications* notifications) {
  session_.pay_cleanup();
  const auto write_ready = [this] {
    session_.report_settings([&](std::string_view name, std::string_view value) {
      channel_.write('S').string(name).string(value).finish();
    });
    channel_.write('Z').byte(raw(session_.status())).finish();
    session_.end_answer();
  };
  try {
    if (notifications != nullptr) [[unlikely]] {
      notifications->listener()->catch_up();
      write_notifications(*notifications);
    }
  } catch (const SqlError&) {
    write_ready();
    throw;
  }
  write_ready();
}

void Conversation::become_ready() {
  sql::Notifications* const notifications = session_.notifications();
  end_answer(notifications);
  session_.begin_idle();
  ignoring_cancel([&] { channel_.flush(); });
  if (request_began_ != Deadline{}) {
    traffic_.count_request(Clock::now() - request_began_);
  }
  while_listening(notifications, [&] { channel_.await_input(); });
  request_began_ = Clock::now();
  prefetch_for_request(*this);
  session_.end_idle();
  const bool says_goodbye = channel_.unread().starts_with('X');
  if (!says_goodbye && session_.await_turn() && session_.wants_foresight()) {
    look_ahead();
  }
}

// Shows the session each statement that has come, up to the end of the exchange.
void Conversation::look_ahead() {
  const auto ignoring_errors = [](const auto& step) {
    try {
      step();
    } catch (const SqlError& error) {  // The message that causes it will report it in its turn.
      spdlog::trace("looking ahead stopped: {}", error.message);
      if (runtime::is_interrupt(error)) {
        runtime::Task::current().interrupt(error);  // For the first statement.
      }
    }
  };
  ignoring_errors([this] {
    MessageReader input(channel_.unread());
    std::optional<std::string_view> parsed_name;
    sql::PlannedQueryPtr parsed;
    for (char type = 0; !ends_exchange(type);) {
      type = input.byte();
      MessageReader body(
          input.bytes(static_cast<std::uint32_t>(input.int32()) - sizeof(std::int32_t)));
      if (type == 'B') {
        body.string();
        const std::string_view name = body.string();
        read_parameters(body);
        session_.foresee(name == parsed_name ? parsed : session_.likely_plan(name), parameters_);
      } else if (type == 'P') {
        parsed_name = body.string();
        const std::string_view text = body.string();
        parsed = session_.likely_plan(text, read_types(body));
      } else if (type == 'Q') {
        session_.foresee(body.string());
      }
    }
  });
  const runtime::Unhurried unhurried(session_.status() == sql::TransactionStatus::kIdle);
  ignoring_errors([this] { session_.fetch_foreseen(); });
}

void Conversation::parse(MessageReader body) {
  const std::string_view name = read_name(body);
  const std::string_view text = body.string();
  const std::vector<types::TypeId> types = read_types(body);
  body.expect_end();
  if (!name.empty()) {
    thread_local PollingAllowance allowance;
    runtime::stay_awake(allowance.take(Clock::now()));
  }
  session_.prepare(name, text, types);
  channel_.write('1').finish();
}

void Conversation::read_parameters(MessageReader& body) {
  read_formats(body, formats_);
  parameters_.resize(body.int16());
  if (formats_.size() > 1 && formats_.size() != parameters_.size()) {
    throw SqlError(sqlstate::kProtocolViolation,
                   "bind message has {} parameter formats but {} parameters", formats_.size(),
                   parameters_.size());
  }
  for (std::size_t position = 0; position < parameters_.size(); ++position) {
    const std::int32_t length = body.int32();
    parameters_[position] = {length == -1 ? std::nullopt : std::optional(body.bytes(length)),
                             sql::format_at(formats_, position)};
  }
}

void Conversation::bind(MessageReader body) {
  const std::string_view portal = read_name(body);
  const std::string_view statement = read_name(body);
  read_parameters(body);
  read_formats(body, formats_);
  body.expect_end();
  session_.bind(portal, statement, parameters_, formats_);
  channel_.write('2').finish();
}

void Conversation::describe(MessageReader body) {
  const Target target = read_target(body, "DESCRIBE");
  sql::ColumnsPtr columns;
  std::span<const sql::Format> formats;
  if (target.is_statement) {
    const sql::Description statement = session_.describe_statement(target.name);
    MessageWriter message = channel_.write('t');
    message.int16(statement.parameters.size());
    for (const types::Type type : statement.parameters) {
      message.int32(types::oid_of(type.declared().id));
    }
    message.finish();
    columns = statement.columns;
  } else {
    const sql::Portal& portal = session_.describe_portal(target.name);
    columns = portal.columns;
    formats = portal.formats;
  }
  if (columns) {
    client_.describe_rows(*columns, formats);
  } else {
    channel_.write('n').finish();
  }
}

void Conversation::execute(MessageReader body) {
  const std::string_view portal = read_name(body);
  const std::int32_t max_rows = body.int32();
  body.expect_end();
  const bool is_last = channel_.unread().starts_with('S') || channel_.unread().starts_with('H');
  if (!session_.execute(portal, std::max(max_rows, 0), is_last)) {
    channel_.write('s').finish();
  }
}

void Conversation::close(MessageReader body) {
  const Target target = read_target(body, "CLOSE");
  if (target.is_statement) {
    session_.close_statement(target.name);
  } else {
    session_.close_portal(target.name);
  }
  channel_.write('3').finish();
}

}  // namespace baton::pgwire
