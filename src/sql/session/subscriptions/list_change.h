// Makes it safe for a subscription to give up publications.
//
// Invariant: a stream has one list of publications. A table is kept through a change of the list
// only if the new one sends all that the stream has yet to pass, and is doubted otherwise.
#pragma once

#include "sql/session/subscriptions/options.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/remote_members.h"

namespace baton::sql::subscriptions {

class ListChange {
 public:
  // `changed` has the new list. Unless its tables are older than the slot, this waits for the
  // stream to pass the present under the old list, as long as the subscription does not stop. So
  // the caller holds the lock on its name, but not yet the one on its OID.
  ListChange(Environment& env, catalog::Subscription changed);

  // Call under that lock, after any refresh, with the tables that it had before. Without a refresh,
  // those that the new list lacks are taken out, since they could come back with a gap.
  void finish(const stream::TableStarts& earlier, const Wishes& wishes);

 private:
  void list_tables(stream::Publisher& publisher);
  void prove_by_slot(stream::Publisher& publisher);
  bool needs_proof(Oid table, const stream::TableStarts& earlier) const;
  bool is_enabled() const;
  bool await_stream(Lsn position);
  void take_out(Oid table, Lsn start);

  Environment& env_;
  const catalog::Subscription subscription_;
  std::map<Oid, std::uint64_t> listed_;  // With the publisher's OIDs.
  std::set<Oid> proven_;
};

// Judges, once, a change of the list that release 0.5.0 made and the stream has yet to pass.
void judge_unawaited_change(SubscriberSession& session, stream::Publisher& publisher,
                            stream::TableHistory history, Lsn passed);

}  // namespace baton::sql::subscriptions
