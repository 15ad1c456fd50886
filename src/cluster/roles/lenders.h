// Which nodes a borrowing replica asks for pages, in a cluster of full copies.
#pragma once

#include <future>
#include <map>
#include <string>
#include <vector>

#include "cluster/peers/peers.h"

namespace baton::cluster {

struct Lenders {
  std::vector<Member> usual;
  std::vector<Member> reserve;  // As in paging::Resort.
};

// The primary is always a reserve, and so are the other voters if there are enough spare copies. Of
// many spare ones each borrower takes a few, first from its own zone, and always the same. Those
// that are `absent` count for neither, but stay among the usual ones so that they are heard again.
Lenders choose_lenders(const Member& self, const std::map<std::string, Member>& members,
                       const std::string& primary, const Names& voters, const Names& absent = {});

// In a large cluster only the voters know every member soon (etcd/roster.h), so a borrowing replica
// asks one of them now and then whom it should borrow from. Not thread-safe.
class LenderAdvice {
 public:
  explicit LenderAdvice(Peers& peers) : peers_(peers) {}

  // Asks if it is time to, and returns whether an answer has come since the last call. Only the
  // first question is waited for, briefly.
  bool refresh(const std::string& primary, const Names& voters);
  // Those that this node knows of, and those that it was told of.
  std::map<std::string, Member> members() const;

 private:
  Peers& peers_;
  std::vector<Member> advised_;
  std::size_t failures_ = 0;
  Deadline due_{};
  std::future<std::vector<Member>> answer_;
};

}  // namespace baton::cluster
