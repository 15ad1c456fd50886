// Runs a share of another node's query (exec/shares.h), in a session of its own.
//
// That node has checked the caller's rights, and its plan has any policies as filters. Nothing in
// it can ask who the user is, or call a user's function.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace baton::sql {

class Engine;

// Gives the answer. Throws rather than wait long for the snapshot.
std::string run_share(Engine& engine, std::int32_t pid, std::string_view request);

}  // namespace baton::sql
