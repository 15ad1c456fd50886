// Looks, about once a second, at whether the tables of a session's plans have outgrown them.
//
// A look may read pages, which nobody should wait for behind the session's row locks. So under
// those it is put off until the session's next statement that holds none, or at most for another
// second.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/session/queries/plan_cache.h"

namespace baton::sql {

class SizeWatch {
 public:
  explicit SizeWatch(const txn::Transaction& transaction) : transaction_(transaction) {}

  // The plan's catalog must be the view's. `now` is a timestamptz.
  bool is_outgrown(const PlannedQueryPtr& planned, std::int64_t now, const txn::View& view);

 private:
  struct PutOff {
    std::weak_ptr<PlannedQuery> planned;
    std::int64_t since;
  };

  bool try_put_off(const PlannedQueryPtr& planned, std::int64_t now);
  void catch_up(const catalog::CatalogPtr& catalog, std::int64_t now, const txn::View& view);

  const txn::Transaction& transaction_;
  std::vector<PutOff> put_off_;
};

}  // namespace baton::sql
