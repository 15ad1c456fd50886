// How a query reaches the other nodes that can take a share of it. Called from any session.
#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace baton::sql::exec {

struct OtherReplicas {
  // Sends a request of shares.h, and gives the answer. It obeys interrupts, and throws if there
  // is none.
  using Ask = absl::AnyInvocable<std::string(std::string_view)>;

  // The names of at most that many, with an empty one for this node, in an order that all nodes
  // share. So a range of keys tends to go where it is cached. Null outside a cluster.
  std::function<std::vector<std::string>(std::size_t most)> list;
  std::function<Ask(const std::string& name)> call;
};

}  // namespace baton::sql::exec
