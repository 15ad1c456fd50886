#include "replication/backup.h"

#include <absl/time/clock.h>

#include "replication/follower.h"
#include "replication/streams.h"
#include "txn/slots.h"

namespace baton::replication {

void send_backup(txn::Store& store, Channel& channel) {
  const std::int64_t began = absl::ToUnixMicros(absl::Now());
  const Lsn end = send_copy(store.storage(), channel)->end();
  if (!store.wait_published(end, after(kPatience))) {
    throw runtime::NetworkError("this node's replay is too far behind");
  }
  const std::int64_t last_commit = store.last_commit_time();
  ByteWriter(channel.draft())
      .varint(store.identifier())
      .varint(store.log().numbering().number_of(end))
      .varint(last_commit != 0 ? last_commit : began)
      .varint(store.slots().table().find(kArchiveSlot).has_value());
  channel.send_draft(after(kPatience));
}

BackupFacts receive_backup(Channel& channel, const std::filesystem::path& folder) {
  receive_copy(channel, {.dir = folder});
  ByteReader in(channel.receive(after(kPatience)));
  return {in.varint(), in.varint<Lsn>(), in.varint<std::int64_t>(), in.varint<bool>()};
}

}  // namespace baton::replication
