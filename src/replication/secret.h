#pragma once

#include <string>

namespace baton::replication {

// What the nodes of one cluster prove to each other that they know.
struct Secret {
  std::string text;
  bool encrypts = false;  // Whether it also keys TLS between them. Both ends must agree.

  friend bool operator==(const Secret&, const Secret&) = default;
};

}  // namespace baton::replication
