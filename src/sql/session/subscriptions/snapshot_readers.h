// Reads a publisher's tables in one snapshot, on several cores.
#pragma once

#include <functional>

#include "sql/copy/loader.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/remote_slot.h"
#include "stream/remote_tables.h"
#include "stream/source_look.h"

namespace baton::sql::subscriptions {

// The published tables whose local ones are `wanted`.
std::map<Oid, stream::RemoteTable> match_tables(stream::Publisher& publisher,
                                                const catalog::Subscription& subscription,
                                                const catalog::Catalog& catalog,
                                                absl::FunctionRef<bool(Oid)> wanted);

// At those tables, in the slot's snapshot.
stream::SourceLook look_at_matched(stream::Publisher& publisher,
                                   const catalog::Subscription& subscription,
                                   const std::map<Oid, stream::RemoteTable>& matched,
                                   const stream::SnapshotSlot& slot);

// Where the table has the publisher's columns.
std::vector<catalog::ColumnPosition> positions_of(const catalog::Catalog& catalog,
                                                  const catalog::Table& table,
                                                  const stream::RemoteTable& remote);

// After stream::start_reading(): gives its rows, with the types of those columns.
std::unique_ptr<copy::Loader> remote_rows(stream::Publisher& publisher, const std::string& table,
                                          std::vector<copy::Column> columns,
                                          const SubscriberSession& session);

// Each reader has a session and a connection of its own, and takes the jobs in order. The first
// failure or interrupt ends them all, and is then thrown.
using ReadingJob = std::function<void(SubscriberSession&, stream::Publisher&)>;
void run_readers(Engine& engine, const catalog::Subscription& subscription,
                 const stream::Publisher::Route& route, std::span<const ReadingJob> jobs,
                 std::size_t most = SIZE_MAX);

}  // namespace baton::sql::subscriptions
