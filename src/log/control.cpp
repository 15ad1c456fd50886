#include "log/control.h"

#include <algorithm>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "log/file_format.h"

namespace baton::log {
namespace {

constexpr const char* kControlFile = "control";
constexpr FileFormat kControlFormat{.magic = "BATONCTL", .version = 3, .oldest_version = 1};

// Without the nonces, which come later in the file.
void write_starts(ByteWriter& out, const std::vector<EpochStart>& epochs) {
  out.varint(epochs.size());
  for (const EpochStart& each : epochs) {
    out.varint(each.epoch).varint(each.start);
  }
}

std::vector<EpochStart> read_starts(ByteReader& in) {
  std::vector<EpochStart> epochs;
  for (auto count = in.varint(); count > 0; --count) {
    epochs.push_back({in.varint<Epoch>(), in.varint<Lsn>()});
  }
  return epochs;
}

std::string encode(const Control& control) {
  std::string body;
  ByteWriter out(body);
  out.varint(control.segment_bytes).varint(control.oldest).varint(control.saved);
  write_starts(out, control.epochs);
  write_starts(out, control.losses);
  out.varint(control.files_end).varint(control.is_all_saved);
  for (const EpochStart& each : control.epochs) {
    out.fixed(each.nonce);
  }
  out.fixed(control.checksum).fixed(control.version);
  write_marks(out, *control.marks);
  return body;
}

Control decode(std::string_view body) {
  ByteReader in(body);
  Control control{.segment_bytes = in.varint(),
                  .oldest = in.varint<Lsn>(),
                  .saved = in.varint<Lsn>(),
                  .epochs = read_starts(in),
                  .losses = in.done() ? std::vector<EpochStart>() : read_starts(in),
                  .files_end = in.done() ? Lsn{} : in.varint<Lsn>(),
                  .is_all_saved = !in.done() && in.varint<bool>()};
  for (EpochStart& each : control.epochs) {
    each.nonce = in.done() ? Nonce{} : in.fixed<Nonce>();
  }
  control.checksum = in.done() ? Checksum::kUnknown : in.fixed<Checksum>();
  control.version = in.done() ? kFirstClusterVersion : in.fixed<ClusterVersion>();
  require_supported(control.version);
  control.marks = std::make_shared<const std::vector<Mark>>(read_marks(in));
  return control;
}

}  // namespace

ControlFile::ControlFile(io::Disk& disk, const std::filesystem::path& dir, const Control& initial,
                         const std::filesystem::path& mirror_dir)
    : disk_(disk), path_(dir / kControlFile), mirror_dir_(mirror_dir), control_(initial) {
  std::optional<Control> mirrored;
  if (!mirror_dir.empty() && is_in(disk_, mirror_dir)) {
    is_undamaged([&] { mirrored = read(disk_, mirror_dir); });
  }
  if (disk_.exists(path_)) {
    control_ = read(disk_, dir);
    if (!mirrored ||
        (mirrored->saved <= control_.saved && mirrored->epochs.size() <= control_.epochs.size())) {
      return;
    }
  }
  disk_.create_folder(dir);
  if (mirrored) {
    control_ = *mirrored;
  } else if (std::ranges::any_of(disk_.list(dir), [](const std::string& name) {
               return parse_numbered_name(name).has_value();
             })) {
    throw SqlError(sqlstate::kDataCorrupted, "file \"{}\" is missing", path_.string());
  }
  kControlFormat.replace(disk_, path_, encode(control_));
}

bool ControlFile::is_in(io::Disk& disk, const std::filesystem::path& dir) {
  return disk.exists(dir / kControlFile);
}

// A release before cluster version 5 would leave the copy to grow old.
void ControlFile::store(const Control& control) const {
  kControlFormat.replace(disk_, path_, encode(control));
  if (!mirror_dir_.empty() && control.version > kFirstClusterVersion) {
    kControlFormat.replace(disk_, mirror_dir_ / kControlFile, encode(control));
  }
}

Control ControlFile::read(io::Disk& disk, const std::filesystem::path& dir) {
  return decode(kControlFormat.read(disk, dir / kControlFile));
}

bool ControlFile::is_of_earlier_release(io::Disk& disk, const std::filesystem::path& dir) try {
  return read(disk, dir).version < kThisRelease.oldest;
} catch (const SqlError&) {
  return false;
}

Control ControlFile::get() const {
  const std::scoped_lock lock(mutex_);
  return control_;
}

bool ControlFile::mend() {
  if (kControlFormat.has_both_copies(disk_, path_)) {
    return false;
  }
  const std::scoped_lock changing(change_mutex_);
  kControlFormat.replace(disk_, path_, encode(get()));
  return true;
}

void ControlFile::change(const std::function<void(Control&)>& edit) {
  const std::scoped_lock changing(change_mutex_);
  const Control before = get();
  Control after = before;
  edit(after);
  if (after == before) {
    return;
  }
  store(after);
  const std::scoped_lock lock(mutex_);
  control_ = std::move(after);
}

}  // namespace baton::log
