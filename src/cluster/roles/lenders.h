// Which nodes a borrowing replica asks for pages, in a cluster of full copies. No I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/etcd/registry.h"

namespace baton::cluster {

struct Lenders {
  std::vector<Member> usual;
  std::vector<Member> reserve;  // As in paging::Contact.
};

// The primary is always a reserve, and so are the other voters if there are enough spare copies. Of
// many spare ones each borrower takes a few, first from its own zone, and always the same.
Lenders choose_lenders(const Member& self, const std::map<std::string, Member>& members,
                       const std::string& primary, const Names& voters);

}  // namespace baton::cluster
