// What a data folder holds, as far as can be told without opening it.
//
// Invariant: it errs towards more. Such a folder has no vote, but it may have the last copy of
// some commits, so it must never pass for an empty one.
#pragma once

#include <cstdint>
#include <filesystem>

#include "cluster/json.h"
#include "log/checksums.h"
#include "log/history.h"

namespace baton::cluster {

struct ShutFolder {
  enum class State : std::uint8_t {
    kNone,  // The folder is open, or has no data.
    kSurveyed,
    kUnknown,
  };

  // Of a folder that has data and is closed.
  static ShutFolder survey(const std::filesystem::path& dir);
  // As log::Log::mark_at(), for a folder that is closed.
  static log::Checksum checksum_at(const std::filesystem::path& dir, Lsn position);

  // Whether all of its log is whole and saved, as far as its end shows.
  bool ends_cleanly() const { return state == State::kSurveyed && saved == history.end; }

  State state = State::kNone;
  log::History history;  // It ends no earlier than the log does.
  Lsn saved = log::kLogStart;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShutFolder, state, history, saved)

}  // namespace baton::cluster
