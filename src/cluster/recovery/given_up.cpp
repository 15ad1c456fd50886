#include "cluster/recovery/given_up.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/error.h"
#include "cluster/folder.h"
#include "io/memory.h"
#include "io/waiting_disk.h"
#include "log/file_format.h"
#include "pages/folder.h"
#include "txn/store.h"
#include "txn/token.h"

namespace baton::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::array kFoldersOfData = {"log", "pages"};
constexpr const char* kGivenUpMark = "was-given-up";  // An empty folder.

// Zeros stand for blocks that cannot be read. Nobody could have those anyway, and the node must not
// go without its copy for their sake.
void copy_what_can_be_read(const fs::path& from, const fs::path& to) {
  constexpr std::size_t kStepBytes = 1 << 20;
  const std::unique_ptr<io::File> source = io::system_disk().open(from, io::Disk::Create::kNo);
  const std::unique_ptr<io::File> copy = io::system_disk().open(to, io::Disk::Create::kIfMissing);
  const auto try_read = [&](std::uint64_t offset, std::span<char> blocks) {
    try {
      source->read(offset, blocks);
      return true;
    } catch (const SqlError&) {
      return false;
    }
  };
  const io::Mapping buffer(kStepBytes);
  const std::uint64_t size = source->size();
  for (std::uint64_t offset = 0; offset < size; offset += kStepBytes) {
    const std::uint64_t blocks =
        (std::min<std::uint64_t>(kStepBytes, size - offset) + io::kBlockBytes - 1) /
        io::kBlockBytes;
    const std::span<char> step(buffer.data(), blocks * io::kBlockBytes);
    const bool is_whole = try_read(offset, step);
    for (std::size_t at = 0; !is_whole && at < step.size(); at += io::kBlockBytes) {
      if (const std::span<char> block = step.subspan(at, io::kBlockBytes);
          !try_read(offset + at, block)) {
        spdlog::warn("\"{}\" has zeros for the block at {}, which could not be read", to.string(),
                     offset + at);
        std::ranges::fill(block, 0);
      }
    }
    copy->write(offset, step);
  }
  copy->resize(size);
  copy->sync();
}

void link_file(const fs::path& from, const fs::path& to) {
  if (fs::is_symlink(from.parent_path())) {  // To another device.
    copy_what_can_be_read(from, to);
  } else {
    fs::create_hard_link(from, to);
  }
}

void link_folder(const fs::path& from, const fs::path& to) {
  io::Disk& disk = io::system_disk();
  disk.create_folder(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    link_file(entry, to / entry.path().filename());
  }
  disk.sync_folder(to);
}

}  // namespace

bool has_room_to_set_aside(const fs::path& dir) {
  const auto [page_bytes, log_bytes] = pages::measure_folder(dir);
  return io::free_bytes_at(dir) >= page_bytes + log_bytes + 2 * io::WaitingDisk::kMarginBytes;
}

fs::path set_aside(const fs::path& dir, Epoch epoch, Lsn end) {
  fs::path aside = dir / fmt::format("given-up-{}-{}", raw(epoch), raw(end));
  io::system_disk().remove(aside);
  try {
    const RestoredFolder claim(aside);
    for (const char* name : kFoldersOfData) {
      if (fs::exists(dir / name)) {
        link_folder(dir / name, aside / name);
      }
    }
    if (fs::exists(dir / pages::kCheckpointFile)) {
      fs::create_hard_link(dir / pages::kCheckpointFile, aside / pages::kCheckpointFile);
    }
    io::system_disk().create_folder(aside / kGivenUpMark);
    io::system_disk().sync_folder(aside);
    claim.finish();
  } catch (const fs::filesystem_error& error) {
    throw SqlError(sqlstate::kIoError,
                   "this node may have commits that the cluster lacks, and cannot set them aside "
                   "({}); move its data folder away",
                   error.what());
  }
  return aside;
}

fs::path set_log_aside(const fs::path& dir, Epoch epoch, Lsn from, Lsn end) {
  io::Disk& disk = io::system_disk();
  const fs::path log_dir = dir / "log";
  std::set<Lsn> starts;
  for (const std::string& name :
       disk.exists(log_dir) ? disk.list(log_dir) : std::vector<std::string>()) {
    if (const auto start = log::parse_numbered_name(name); start && Lsn{*start} < end) {
      starts.insert(Lsn{*start});
    }
  }
  if (const auto later = starts.upper_bound(from); later != starts.begin()) {
    starts.erase(starts.begin(), std::prev(later));
  }
  fs::path aside = dir / fmt::format("uncompared-{}-{}", raw(epoch), raw(end));
  disk.remove(aside);
  disk.create_folder(aside);
  for (const Lsn start : starts) {
    const std::string name = log::numbered_name(raw(start));
    link_file(log_dir / name, aside / name);
  }
  disk.sync_folder(aside);
  disk.sync_folder(dir);
  return aside;
}

void part_from_cluster(const fs::path& dir, txn::Store& store) {
  if (fs::exists(dir / kGivenUpMark)) {
    txn::replace_token_key(store);
    store.log().wait_saved(store.log().appended(), kNever, runtime::Interruptible::kNo);
    io::system_disk().remove(dir / kGivenUpMark);
    io::system_disk().sync_folder(dir);
  }
}

}  // namespace baton::cluster
