// Compares tables with the publisher's while both are in use.
//
// A temporary slot gives a snapshot of the publisher, and the position that it stands for. The
// subscription is held at that position just until a snapshot has been taken here too.
#pragma once

#include "sql/session/subscriptions/fingerprint.h"
#include "stream/remote_slot.h"
#include "stream/remote_tables.h"

namespace baton::sql::subscriptions {

// To the host that the subscription's stream would try first.
stream::Publisher::Route route_for(Engine& engine, const catalog::Subscription& subscription);

class Comparison {
 public:
  // An operator's gets to its snapshot past any doubt. A proof passes no stop, and has two readers.
  enum class Purpose : bool { kOperator, kProof };
  struct Verdict {
    Origin origin;
    stream::RemoteTable remote;
    std::uint64_t their_rows = 0;
    std::uint64_t our_rows = 0;
    bool is_equal = false;
    bool was_rewritten = false;  // So this snapshot says nothing of it.
  };

  // Takes both snapshots. Throws 55000 if the subscription cannot get that far.
  Comparison(Engine& engine, catalog::Subscription subscription, Purpose purpose);

  // Once. It has none for a table that is not published.
  std::map<Oid, Verdict> run(absl::FunctionRef<bool(Oid)> wanted);

  const txn::View& view() const { return view_; }
  const catalog::Catalog& catalog() const { return *catalog_; }

 private:
  void hold_at(Lsn position);
  void lock_unheld();
  txn::View take_snapshots();
  void require_following(const txn::View& view);

  Engine& engine_;
  const catalog::Subscription subscription_;
  const Purpose purpose_;
  stream::Publisher publisher_;
  stream::SnapshotSlot slot_;
  txn::Transaction transaction_;
  catalog::CatalogPtr catalog_;
  const txn::View view_;
};

}  // namespace baton::sql::subscriptions
