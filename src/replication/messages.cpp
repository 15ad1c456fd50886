#include "replication/messages.h"

#include "base/bytes.h"

namespace baton::replication {

void Request::write(std::string& out) const {
  ByteWriter writer(out);
  writer.varint(has_folder).varint(saved).varint(history.end);
  for (const log::EpochStart& start : history.epochs) {
    writer.varint(start.epoch).varint(start.start);
  }
}

Request Request::read(std::string_view message) {
  ByteReader in(message);
  Request request{.has_folder = in.varint<bool>(),
                  .saved = in.varint<Lsn>(),
                  .history = {.end = in.varint<Lsn>()}};
  while (!in.done()) {
    request.history.epochs.push_back({.epoch = in.varint<Epoch>(), .start = in.varint<Lsn>()});
  }
  return request;
}

void Answer::write(std::string& out) const {
  ByteWriter(out).varint(copy).varint(from).varint(appended);
}

Answer Answer::read(std::string_view message) {
  ByteReader in(message);
  return {.copy = in.varint<bool>(), .from = in.varint<Lsn>(), .appended = in.varint<Lsn>()};
}

void Batch::write(std::string& out) const {
  ByteWriter writer(out);
  writer.varint(synchronous).varint(saved).varint(ticket).varint(held).varint(from).bytes(bytes);
}

Batch Batch::read(std::string_view message) {
  ByteReader in(message);
  return {.synchronous = in.varint<bool>(),
          .saved = in.varint<Lsn>(),
          .ticket = in.varint(),
          .held = in.varint<TxnId>(),
          .from = in.varint<Lsn>(),
          .bytes = in.rest()};
}

void Report::write(std::string& out) const {
  ByteWriter(out).varint(durable).varint(xmin).varint(ticket);
}

Report Report::read(std::string_view message) {
  ByteReader in(message);
  return {.durable = in.varint<Lsn>(), .xmin = in.varint<TxnId>(), .ticket = in.varint()};
}

}  // namespace baton::replication
