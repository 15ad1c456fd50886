#include "replication/messages.h"

#include "base/bytes.h"

namespace baton::replication {

void Request::write(std::string& out) const {
  ByteWriter writer(out);
  writer.varint(has_folder).varint(damaged).varint(guest).varint(saved).varint(history.end);
  log::write_epochs(writer, history.epochs);
  writer.fixed(checksum);
  if (only_compares) {
    writer.varint(only_compares);
  }
}

Request Request::read(std::string_view message) {
  ByteReader in(message);
  Request request{.has_folder = in.varint<bool>(),
                  .damaged = in.varint<bool>(),
                  .guest = in.varint<bool>(),
                  .saved = in.varint<Lsn>(),
                  .history = {.end = in.varint<Lsn>()}};
  request.history.epochs = log::read_epochs(in);
  request.checksum = in.fixed<log::Checksum>();
  request.only_compares = !in.done() && in.varint<bool>();
  return request;
}

void Answer::write(std::string& out) const {
  ByteWriter writer(out);
  writer.varint(wait.count()).varint(copy).varint(from).varint(appended).varint(placement);
  writer.varint(guest).sized(relay.name).sized(relay.address.host).varint(relay.address.port);
  shared.write(writer);
  recent.write(writer);
  writer.varint(sends_missed_log);
  log::write_marks(writer, before_shared);
}

Answer Answer::read(std::string_view message) {
  ByteReader in(message);
  return {
      .wait = Duration(in.varint<Duration::rep>()),
      .copy = in.varint<bool>(),
      .from = in.varint<Lsn>(),
      .appended = in.varint<Lsn>(),
      .placement = in.varint(),
      .guest = in.varint<bool>(),
      .relay = {.name = std::string(in.sized()),
                .address = {.host = std::string(in.sized()), .port = in.varint<std::uint16_t>()}},
      .shared = log::Mark::read(in),
      .recent = log::Mark::read(in),
      .sends_missed_log = in.varint<bool>(),
      .before_shared = log::read_marks(in)};
}

// With nothing to send meanwhile, this end would not learn that the other has been reset.
Answer ask(Channel& channel, const Request& request) {
  constexpr Duration kAnswerLimit = std::chrono::seconds(2);
  send(channel, request);
  return Answer::read(channel.receive(after(kAnswerLimit)));
}

void Batch::write(std::string& out) const {
  ByteWriter writer(out);
  writer.varint(synchronous).varint(saved).varint(pulse).varint(level).varint(in_office);
  writer.varint(pulse_time.count()).varint(slow.size());
  for (const std::string& name : slow) {
    writer.sized(name);
  }
  writer.varint(confirmations.size());
  for (const Confirmation& each : confirmations) {
    writer.sized(each.name).varint(each.placement).varint(each.ticket).varint(each.held);
  }
  writer.varint(from).varint(unpacked_bytes).bytes(bytes);
}

Batch Batch::read(std::string_view message) {
  ByteReader in(message);
  Batch batch{.synchronous = in.varint<bool>(),
              .saved = in.varint<Lsn>(),
              .pulse = in.varint(),
              .level = in.varint<bool>(),
              .in_office = in.varint<bool>(),
              .pulse_time = Duration(in.varint<Duration::rep>())};
  for (auto count = in.varint(); count > 0; --count) {
    batch.slow.emplace_back(in.sized());
  }
  for (auto count = in.varint(); count > 0; --count) {
    batch.confirmations.push_back({.name = std::string(in.sized()),
                                   .placement = in.varint(),
                                   .ticket = in.varint(),
                                   .held = in.varint<TxnId>()});
  }
  batch.from = in.varint<Lsn>();
  batch.unpacked_bytes = in.varint();
  batch.bytes = in.rest();
  return batch;
}

void Report::write(std::string& out, unsigned protocol) const {
  ByteWriter writer(out);
  writer.varint(durable);
  for (const Standing& each : standings) {
    writer.sized(each.name).varint(each.stamp.placement).varint(each.stamp.sequence);
    writer.varint(each.xmin).varint(each.ticket);
    writer.varint(each.oldest).varint(each.durable).varint(each.appended).varint(each.replayed);
    writer.varint(each.ready).varint(each.guests).varint(each.urgent).varint(each.out_of_room);
    writer.varint(each.echo.count());
    if (protocol >= kProtocolWithRoom) {
      writer.varint(each.room_for_chores);
    }
  }
}

Report Report::read(std::string_view message, unsigned protocol) {
  ByteReader in(message);
  Report report{.durable = in.varint<Lsn>()};
  while (!in.done()) {
    report.standings.push_back({.name = std::string(in.sized()),
                                .stamp = {.placement = in.varint(), .sequence = in.varint()},
                                .xmin = in.varint<TxnId>(),
                                .ticket = in.varint(),
                                .oldest = in.varint<Lsn>(),
                                .durable = in.varint<Lsn>(),
                                .appended = in.varint<Lsn>(),
                                .replayed = in.varint<Lsn>(),
                                .ready = in.varint<bool>(),
                                .guests = in.varint(),
                                .urgent = in.varint<bool>(),
                                .out_of_room = in.varint<bool>(),
                                .echo = Duration(in.varint<Duration::rep>())});
    if (protocol >= kProtocolWithRoom) {
      report.standings.back().room_for_chores = in.varint();
    }
  }
  return report;
}

void send(Channel& channel, const Report& report) {
  report.write(channel.draft(), channel.protocol());
  channel.send_draft(after(kPatience));
}

}  // namespace baton::replication
