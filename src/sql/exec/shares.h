// The shares that a plan::Spread cuts its scans into, and how another node is asked to run one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/exec/state.h"

namespace baton::sql::exec {

// From a key in one of the marked scans, up to a key in the same or a later one.
struct Share {
  txn::KeyRange narrow(std::uint32_t scan, txn::KeyRange range) const;

  std::uint32_t first_scan = 0;
  std::string lower;
  std::uint32_t last_scan = UINT32_MAX;
  std::string upper;
};

// At least one, and of about equal size.
std::vector<Share> cut_into_shares(const plan::Node& root, std::size_t most, State& state);

struct ShareRequest {
  // Under the channel's limit on a message. A share with more rows is run where they are wanted.
  static constexpr std::size_t kMostAnswerBytes = 3 << 20;

  using Settings = std::vector<std::pair<std::string, std::string>>;
  static Settings settings_of(const Context& context);

  // None if the step, the snapshot or the parameters cannot go elsewhere.
  static std::optional<ShareRequest> make(const plan::Node& root, Settings settings, State& state);
  static ShareRequest decode(std::string_view bytes);
  std::string encode() const;
  bool is_forced() const;  // By debug_parallel_query.

  // Gives its packed rows. The context's view and settings must be the ones that it names.
  std::string answer(Context context) const;

  std::string plan;
  std::string parameters;
  Lsn position{};
  std::string snapshot;  // A token.
  Settings settings;
  std::int64_t transaction_start = 0;
  std::int64_t statement_start = 0;
  Share share;
};

}  // namespace baton::sql::exec
