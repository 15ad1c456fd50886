#include "pages/hot_pages.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "io/waiting_disk.h"
#include "log/file_format.h"

namespace baton::pages {
namespace {

constexpr std::size_t kFramesInStretch = 128 << 10;
constexpr log::FileFormat kHotPagesFormat{"BATONHOT", 1};

void write_rising(ByteWriter& out, const std::vector<PageId>& pages) {
  out.varint(pages.size());
  std::uint64_t last = 0;
  for (const PageId page : pages) {
    out.varint(raw(page) - std::exchange(last, raw(page)));
  }
}

std::vector<PageId> read_rising(ByteReader& in) {
  std::vector<PageId> pages;
  std::uint64_t last = 0;
  for (std::uint64_t left = in.varint(); left > 0; --left) {
    const PageId page{last += in.varint()};
    if (page >= kFirstVersionPage) {
      throw SqlError(sqlstate::kDataCorrupted, "page {} cannot be a hot one", last);
    }
    pages.push_back(page);
  }
  return pages;
}

}  // namespace

HotPages HotPages::list(const Frames& frames, std::size_t stretch, bool has_evicted) {
  const std::size_t used = frames.used();
  HotPages listed{.stretches = used / kFramesInStretch + 1};
  const std::size_t first = std::min(stretch, listed.stretches) * kFramesInStretch;
  for (std::size_t index = first; index < std::min(used, first + kFramesInStretch); ++index) {
    Frame& frame = frames[index];
    if (const PageId page = frame.page(); page < kFirstVersionPage && !frame.is_part()) {
      (!has_evicted || frame.usage().is_hot() ? listed.hot : listed.others).push_back(page);
    }
  }
  std::ranges::sort(listed.hot);
  std::ranges::sort(listed.others);
  return listed;
}

std::string HotPages::encode() const {
  std::string bytes;
  ByteWriter out(bytes);
  write_rising(out.varint(stretches), hot);
  write_rising(out, others);
  return bytes;
}

HotPages HotPages::decode(std::string_view bytes) {
  ByteReader in(bytes);
  return {.stretches = in.varint(), .hot = read_rising(in), .others = read_rising(in)};
}

HotPageFiles::HotPageFiles(io::Disk& disk, const std::filesystem::path& data_dir)
    : disk_(disk), dir_(data_dir / "hot_pages") {}

std::optional<HotPages> HotPageFiles::read(std::size_t stretch) const try {
  return HotPages::decode(kHotPagesFormat.read(disk_, dir_ / log::numbered_name(stretch)));
} catch (const SqlError& error) {
  spdlog::debug("no list of hot pages: {}", error.message);
  return std::nullopt;
}

void HotPageFiles::write(std::size_t stretch, const HotPages& pages) try {
  const std::string bytes = pages.encode();
  const std::size_t hash = std::hash<std::string>()(bytes);
  written_.resize(std::max(written_.size(), stretch + 1));
  if (written_[stretch] != hash && disk_.allows(io::DiskUse::kSpares)) {
    io::try_without_waiting([&] {
      disk_.create_folder(dir_);
      kHotPagesFormat.replace(disk_, dir_ / log::numbered_name(stretch), bytes);
      written_[stretch] = hash;
    });
  }
} catch (const SqlError& error) {
  spdlog::warn("the list of hot pages is not saved: {}", error.message);
}

}  // namespace baton::pages
