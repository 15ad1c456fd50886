#include "server/backup/restore_holds.h"

#include <spdlog/spdlog.h>

#include "base/crypto.h"
#include "log/file_format.h"

namespace baton::server {
namespace {

// They have no folder, since one that root had made would be closed to the nodes.
constexpr std::string_view kHoldPrefix = "reading-";

std::optional<std::uint64_t> position_held_by(const std::string& name) {
  if (!name.starts_with(kHoldPrefix)) {
    return std::nullopt;
  }
  return log::parse_numbered_name(name.substr(0, name.find('.')).substr(kHoldPrefix.size()));
}

bool clear_if_abandoned(const Depot& depot, const std::string& hold) try {
  const Vault::Lock lock = depot.lock(hold, Depot::Waits::kNo);
  if (lock) {
    depot.remove({hold});
  }
  return lock != nullptr;
} catch (const SqlError& error) {
  spdlog::debug("a restore is taken to be running: {}", error.message);
  return false;
}

}  // namespace

RestoreHold::RestoreHold(const Vault& vault) : depot_(vault.depot()) {
  const std::vector<Lsn> backups = vault.backups();
  if (backups.empty()) {
    return;
  }
  const Lsn oldest = std::max(backups.front(), vault.kept_from());
  name_ = fmt::format("{}{}.{}", kHoldPrefix, log::numbered_name(raw(oldest)), random_hex(8));
  try {
    do {  // Until it is locked, a prune can take it for abandoned.
      lock_ = depot_.lock(name_, Depot::Waits::kYes);
    } while (!depot_.exists(name_));
  } catch (const SqlError& error) {
    spdlog::debug("a prune will not know of this restore: {}", error.message);
  }
}

RestoreHold::~RestoreHold() {
  try {
    if (std::exchange(lock_, nullptr)) {
      depot_.remove({name_});
    }
  } catch (const SqlError& error) {
    spdlog::debug("the next prune must clear a hold away: {}", error.message);
  }
}

Lsn first_held_or(const Vault& vault, Lsn position) {
  vault.depot().for_each("", std::string(kHoldPrefix), [&](const std::string& name) {
    if (const auto held = position_held_by(name);
        held && Lsn{*held} < position && !clear_if_abandoned(vault.depot(), name)) {
      position = Lsn{*held};
    }
  });
  return position;
}

}  // namespace baton::server
