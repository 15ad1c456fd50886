#include "cluster/recovery/memory.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/crypto.h"
#include "base/error.h"
#include "cluster/checked_json.h"
#include "cluster/json.h"

namespace baton::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Password, number, verifier, retired)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recollection, folder, serial, record, password,
                                                configured, placement, cleared, voteless, forgotten)

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kMemoryFile = "membership";
constexpr const char* kReplacedFile = "replaced";

SqlError replaced(const fs::path& dir, const std::string& why) {
  return {sqlstate::kObjectInUse, "{}. To use this folder again, stop that node and remove {}", why,
          (dir / kReplacedFile).string()};
}

Recollection recollect(const fs::path& file, bool bound) {
  try {
    if (bound && fs::exists(file)) {
      return read_checked_json(file);
    }
  } catch (const json::exception&) {
    spdlog::warn("{} is damaged, and is made again", file.string());
  } catch (const SqlError& error) {
    spdlog::warn("{} is made again: {}", file.string(), error.message);
  }
  return {.folder = random_hex(8)};
}

void write_if_possible(const fs::path& file, json contents) {
  try {
    write_checked_json(file, std::move(contents));
  } catch (const SqlError& error) {
    spdlog::warn("a restart will forget what this node has learnt: {}", error.message);
  }
}

}  // namespace

Memory::Memory(fs::path dir, bool bound)
    : dir_(std::move(dir)), at_start_(recollect(dir_ / kMemoryFile, bound)), kept_(at_start_) {
  if (fs::exists(dir_ / kReplacedFile)) {
    throw replaced(dir_, "another node has taken this one's name");
  }
}

bool Memory::is_of_earlier_release(const fs::path& dir) try {
  const json file = read_checked_json(dir / kMemoryFile);
  return file.at("format") == 1 || file.get<Recollection>().record.version < kThisRelease.oldest;
} catch (const SqlError&) {
  return false;
}

void Memory::keep(Serial serial) {
  const ThreadLock lock(mutex_);
  if (serial > kept_.serial) {
    kept_.serial = serial;
    write();
  }
}

void Memory::keep(const Record& record) {
  const ThreadLock lock(mutex_);
  if (record != kept_.record && !is_behind(record, kept_.record)) {
    kept_.record = record;
    write();
  }
}

void Memory::keep(const Password& password, const std::string& configured) {
  const ThreadLock lock(mutex_);
  if (password != kept_.password || configured != kept_.configured) {
    kept_.password = password;
    kept_.configured = configured;
    write();
  }
}

void Memory::keep_placement(const std::string& placement) {
  const ThreadLock lock(mutex_);
  if (std::exchange(kept_.placement, placement) != placement) {
    write();
  }
}

void Memory::keep_cleared(bool cleared) {
  const ThreadLock lock(mutex_);
  if (std::exchange(kept_.cleared, cleared) != cleared) {
    write();
  }
}

void Memory::keep_members(const std::vector<Member>& voteless, const Holders& forgotten) {
  const ThreadLock lock(mutex_);
  if (kept_.voteless != voteless || kept_.forgotten != forgotten) {
    kept_.voteless = voteless;
    kept_.forgotten = forgotten;
    write();
  }
}

// With the successor's serial, the folder can take the name back once the mark is gone.
void Memory::give_up_name(Serial successor, const std::string& why) {
  write_if_possible(dir_ / kReplacedFile, json::object());
  if (fs::exists(dir_ / kReplacedFile)) {
    keep(successor);
  }
  throw replaced(dir_, why);
}

void Memory::write() const { write_if_possible(dir_ / kMemoryFile, kept_); }

}  // namespace baton::cluster
