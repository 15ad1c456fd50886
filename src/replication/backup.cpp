#include "replication/backup.h"

#include <absl/time/clock.h>
#include <xxhash.h>

#include "log/file_format.h"
#include "pages/folder_source.h"
#include "replication/messages.h"
#include "txn/slots.h"

namespace baton::replication {
namespace {

// A message is one of these, a checksum, and a body. The receiver does not look into a chunk, so
// without the checksum it could store one that the network had changed.
enum class BackupMessage : std::uint8_t { kChunk, kFacts, kDamage };

void send_message(Channel& channel, BackupMessage kind, std::string_view body) {
  ByteWriter(channel.draft()).fixed(kind).fixed(XXH3_64bits(body.data(), body.size())).bytes(body);
  channel.send_draft(after(kPatience));
}

}  // namespace

void send_backup(txn::Store& store, Channel& channel) try {
  const std::int64_t began = absl::ToUnixMicros(absl::Now());
  pages::FolderSource source(store.storage());
  for (std::string chunk; source.next(chunk);) {
    send_message(channel, BackupMessage::kChunk, chunk);
  }
  if (!store.wait_published(source.end(), after(kPatience))) {
    throw runtime::NetworkError("this node's replay is too far behind");
  }
  const std::int64_t last_commit = store.last_commit_time();
  std::string facts;
  ByteWriter(facts)
      .varint(store.identifier())
      .varint(store.log().numbering().number_of(source.end()))
      .varint(last_commit != 0 ? last_commit : began)
      .varint(store.slots().table().find(kArchiveSlot).has_value());
  send_message(channel, BackupMessage::kFacts, facts);
} catch (const SqlError& error) {
  if (log::is_damage(error)) {
    send_message(channel, BackupMessage::kDamage, error.message);
  }
  throw;
}

BackupFacts receive_backup(Channel& channel, absl::FunctionRef<void(std::string_view)> take_chunk) {
  while (true) {
    ByteReader message(channel.receive(after(kPatience)));
    const auto kind = message.fixed<BackupMessage>();
    const auto checksum = message.fixed<XXH64_hash_t>();
    const std::string_view body = message.rest();
    if (checksum != XXH3_64bits(body.data(), body.size()) || kind > BackupMessage::kDamage) {
      throw runtime::NetworkError("a message was damaged on its way");
    }
    if (kind == BackupMessage::kDamage) {
      throw SqlError(sqlstate::kDataCorrupted, "the node cannot be copied: {}", body)
          .with_hint("baton check names the table. Dump what can be read, and drop it.");
    }
    if (kind == BackupMessage::kFacts) {
      ByteReader in(body);
      return {in.varint(), in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<bool>()};
    }
    take_chunk(body);
  }
}

}  // namespace baton::replication
