// Whether a subscription's tables are still those that hold the publisher's rows. A table can join
// with rows, or go with them, and the stream then has no change that would tell. Not thread-safe.
//
// A look is ahead of the stream, so what it shows is judged once the stream has passed it.
#pragma once

#include "sql/session/subscriptions/fingerprint.h"
#include "sql/session/subscriptions/subscriber_session.h"
#include "stream/lookout.h"

namespace baton::sql::subscriptions {

class Roster {
 public:
  struct Member {
    Oid remote = catalog::kNoOid;     // None if its source is not known.
    Oid left_root = catalog::kNoOid;  // Ours, if it has left its root there, and not here.
  };

  explicit Roster(SubscriberSession& session) : session_(session) {}

  // `members` has all of the subscription's tables.
  void take(const stream::SourceLook& look, const std::map<Oid, Member>& members,
            stream::Lookout& lookout);
  // Throws 55000 if the stream has passed a change that needs a refresh, or the same change here.
  void settle(Lsn position);
  // 55000. It names the tables that have gone too, since its cure gives those up.
  SqlError stop_for_joined(const std::string& schema, const std::string& name) const;
  bool is_pending() const { return end_.has_value(); }

 private:
  void require_gone_here(Oid table, Oid root);

  SubscriberSession& session_;
  std::optional<stream::TableLook::Part> joined_;
  std::map<Oid, Oid> gone_;  // With the root here that it must leave, or none if it was dropped.
  std::optional<Lsn> end_;
};

// Whether a refresh may have cured it.
bool asks_for_refresh(const SqlError& error);

}  // namespace baton::sql::subscriptions
