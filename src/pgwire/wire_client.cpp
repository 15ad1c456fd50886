#include "pgwire/wire_client.h"

#include "pgwire/data_rows.h"

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "pgwire/change_sender.h"
#include "runtime/heap.h"
#include "types/type_oids.h"

namespace baton::pgwire {
namespace {

// Clients count characters from one.
std::string character_position(std::string_view query, int offset) {
  if (offset < 0 || query.empty()) {
    return {};
  }
  const auto starts_character = [](char c) { return (c & 0xC0) != 0x80; };
  return std::to_string(1 + std::ranges::count_if(query.substr(0, offset), starts_character));
}

}  // namespace

void write_error(Channel& channel, sql::Severity severity, const SqlError& error,
                 std::string_view query) {
  constexpr std::array kSeverities{"INFO", "NOTICE", "WARNING", "ERROR", "FATAL"};
  MessageWriter message = channel.write(severity >= sql::Severity::kError ? 'E' : 'N');
  const auto field = [&](char code, std::string_view text) {
    if (!text.empty()) {
      message.byte(code).string(text);
    }
  };
  field('S', kSeverities.at(raw(severity)));
  field('V', kSeverities.at(raw(severity)));
  field('C', error.state.code);
  field('M', error.message);
  field('D', error.detail);
  field('H', error.hint);
  field('P', character_position(query, error.offset));
  field('W', error.context);
  field('s', error.schema);
  field('t', error.table);
  field('c', error.column);
  field('d', error.datatype);
  field('n', error.constraint);
  field('R', error.routine);
  message.byte('\0').finish();
}

void WireClient::describe_rows(const sql::Columns& columns, std::span<const sql::Format> formats) {
  MessageWriter message = channel_.write('T');
  message.int16(columns.size());
  for (std::size_t position = 0; position < columns.size(); ++position) {
    const sql::bound::OutputColumn& column = columns[position];
    message.string(column.name).int32(column.table).int16(column.number);
    message.int32(types::oid_of(column.type.id)).int16(types::type_info(column.type.id).length);
    message.int32(column.type.typmod).int16(raw(sql::format_at(formats, position)));
  }
  message.finish();
}

void WireClient::send_rows(const sql::exec::Batch& batch, std::span<const types::Writer> writers,
                           const types::Context& context) {
  const runtime::heap::Refusable refusable;
  const DataRows rows(writers, context);
  for (std::size_t row = 0; row < batch.rows; ++row) {
    MessageWriter message = channel_.write('D');
    rows.write(batch, row, message);
    message.finish();
    channel_.flush_if_full();
  }
}

void WireClient::complete(std::string_view tag) { channel_.write('C').string(tag).finish(); }

void WireClient::complete_empty() { channel_.write('I').finish(); }

void WireClient::notify(sql::Severity severity, const SqlError& notice) {
  write_error(channel_, severity, notice);
}

void WireClient::begin_copy(char type, sql::Format format, std::size_t columns) {
  MessageWriter message = channel_.write(type);
  message.byte(static_cast<char>(format)).int16(columns);
  for (std::size_t column = 0; column < columns; ++column) {
    message.int16(raw(format));
  }
  message.finish();
}

void WireClient::begin_copy_in(sql::Format format, std::size_t columns) {
  begin_copy('G', format, columns);
  channel_.flush();
  copying_in_ = true;
}

std::string_view WireClient::read_copy_data() {
  while (copying_in_) {
    auto [type, body] = channel_.read(max_message_bytes_);
    switch (type) {
      case 'd':
        if (const std::string_view data = body.rest(); !data.empty()) {
          return data;
        }
        break;
      case 'c':
        copying_in_ = false;
        break;
      case 'f':
        throw SqlError(sqlstate::kQueryCanceled, "COPY from stdin failed: {}", body.string());
      case 'H':  // Drivers send Flush and Sync before they learn that the statement is a COPY.
      case 'S':
        break;
      default:
        throw SqlError(sqlstate::kProtocolViolation,
                       "unexpected message type 0x{:02X} during COPY from stdin",
                       static_cast<unsigned char>(type))
            .fatal();
    }
  }
  return {};
}

void WireClient::begin_copy_out(sql::Format format, std::size_t columns) {
  begin_copy('H', format, columns);
}

void WireClient::write_copy_data(std::string_view messages) {
  const runtime::heap::Refusable refusable;
  channel_.write_much(messages);
}

void WireClient::end_copy_out() { channel_.write('c').finish(); }

void WireClient::send_changes(stream::SlotUser& user, const stream::StreamRequest& request,
                              const types::Context& printing,
                              absl::FunctionRef<void()> check_role) {
  ChangeSender(channel_, user, request, printing, check_role).run();
}

}  // namespace baton::pgwire
