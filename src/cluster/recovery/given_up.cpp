#include "cluster/recovery/given_up.h"

#include <fmt/core.h>

#include <array>

#include "base/error.h"
#include "cluster/folder.h"
#include "io/lodged_folder.h"
#include "io/waiting_disk.h"
#include "pages/folder.h"
#include "txn/store.h"
#include "txn/token.h"

namespace baton::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::array kFoldersOfData = {"log", "pages"};
constexpr const char* kGivenUpMark = "was-given-up";  // An empty folder.

void link_folder(const fs::path& from, const fs::path& to) {
  if (fs::is_symlink(from)) {  // To another device.
    return io::copy_files(from, to);
  }
  io::Disk& disk = io::system_disk();
  disk.create_folder(to);
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    fs::create_hard_link(entry, to / entry.path().filename());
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
                   "this node has commits that baton recover gave up, and cannot set them aside "
                   "({}); move its data folder away",
                   error.what());
  }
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
