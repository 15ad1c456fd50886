#include "pages/folder_copy.h"

#include <lz4.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <vector>

#include "base/error.h"
#include "base/schedule_point.h"
#include "log/file_format.h"
#include "log/frame.h"
#include "pages/changes.h"
#include "pages/neighbour_reads.h"
#include "runtime/thread.h"

namespace baton::pages {
namespace {

// A chunk is the format version, a kind, a body, and a checksum seeded with the chunk's number.
constexpr std::uint8_t kCopyVersion = 3;
enum class Kind : std::uint8_t {
  kState = 1,  // The next part of the checkpoint's state.
  kStart = 2,  // Whether all pages follow, the redo position, where the log starts, and the epochs,
               // losses and checksum before that.
  kPages = 3,  // Page numbers, each with its extent and its page as it is stored.
  kLog = 4,    // A position, and the log from there, compressed.
  kEnd = 5,    // Where the log ends.
  kDamage = 6,  // Why the copy cannot be made. Nothing follows.
};

constexpr std::size_t kBodyBytes = kMaxCopyChunkBytes / 2;

// Each of these chunks has a thread, which waits for one read at a time.
constexpr std::size_t kChunksReadAtOnce = 8;
constexpr std::size_t kChunksWrittenAtOnce = 3;
constexpr Duration kRepairLimit = std::chrono::seconds(10);

[[noreturn]] void throw_bad_chunk() {
  throw SqlError(sqlstate::kDataCorrupted, "a part of the copied folder is damaged or missing");
}

// Returns false if the page is malformed.
bool add_merged(const PageFormat* format, PageId id, const StoredPage& stored, PackedPages& to) {
  std::array<char, kPageBytes> page;
  if (!unpack_page(format, id, stored.extent, stored.bytes, page.data())) {
    return false;
  }
  apply_changes(format, stored.queue, page.data());
  to.add(format, id, page.data());
  return true;
}

std::string compress(std::string_view bytes) {
  std::string packed(LZ4_compressBound(bytes.size()), '\0');
  packed.resize(LZ4_compress_default(bytes.data(), packed.data(), bytes.size(), packed.size()));
  return packed;
}

std::string decompress(std::string_view packed) {
  std::string bytes(kBodyBytes + kPageBytes, '\0');
  const int length = LZ4_decompress_safe(packed.data(), bytes.data(), packed.size(), bytes.size());
  if (length < 0) {
    throw_bad_chunk();
  }
  bytes.resize(length);
  return bytes;
}

}  // namespace

FolderSource::FolderSource(Storage& storage) : storage_(storage) {
  log::Log& log = storage_.log();
  // A newer checkpoint may release the log between these steps.
  while (!hold_) {
    const Lsn oldest = log.oldest();
    if (storage_.last_checkpoint().redo < oldest) {  // The log after it is damaged.
      storage_.checkpoint_now(after(kRepairLimit));
    }
    checkpoint_ = storage_.last_checkpoint();
    if (checkpoint_.redo < oldest) {
      log::throw_damaged_log(oldest);
    }
    // While it replays, a node knows the slots as they were, and they may ask for more than it has.
    const Lsn wanted =
        std::min(checkpoint_.redo, log.kept_for_consumers().value_or(checkpoint_.redo));
    hold_ = log.hold(std::max(wanted, oldest));
    next_position_ =
        hold_ && wanted < oldest ? log.boundary_from(oldest, checkpoint_.redo) : wanted;
  }
}

bool FolderSource::next(std::string& chunk) {
  if (damage_) {
    throw SqlError(*damage_);
  }
  chunk.clear();
  ByteWriter out(chunk);
  out.fixed(kCopyVersion);
  switch (stage_) {
    case Stage::kState:
      write_state(out);
      break;
    case Stage::kStart:
      write_start(out);
      break;
    case Stage::kPages:
      write_pages(out);
      break;
    case Stage::kLog:
      write_log(chunk);
      break;
    case Stage::kDone:
      return false;
  }
  out.fixed(XXH3_64bits_withSeed(chunk.data(), chunk.size(), chunks_++));
  return true;
}

void FolderSource::write_state(ByteWriter& out) {
  out.fixed(Kind::kState).bytes(std::string_view(checkpoint_.state).substr(0, kBodyBytes));
  if (checkpoint_.state.erase(0, kBodyBytes).empty()) {
    stage_ = Stage::kStart;
  }
}

void FolderSource::write_start(ByteWriter& out) {
  const log::History history = storage_.log().history().before(next_position_);
  out.fixed(Kind::kStart)
      .fixed(storage_.store_.keeping() == Keeping::kEverything)
      .varint(checkpoint_.redo)
      .varint(next_position_);
  log::write_epochs(out, history.epochs);
  log::write_epochs(out, history.losses);
  out.fixed(storage_.log().mark_at(next_position_).checksum);
  stage_ = Stage::kPages;
}

// Pages go on changing meanwhile. Each is at least as new as the checkpoint and no newer than the
// log that follows, which is all that recovery asks.
void FolderSource::write_pages(ByteWriter& out) {
  while (reading_.size() < kChunksReadAtOnce && start_reading()) {
  }
  const bool done = reading_.empty();
  try {
    const std::string pages = done ? std::string() : reading_.front().get();
    out.fixed(Kind::kPages).bytes(pages);
  } catch (const SqlError& error) {
    if (!log::is_damage(error)) {
      throw;
    }
    spdlog::error("this node cannot be copied: {}", error.message);
    out.fixed(Kind::kDamage).bytes(error.message);
    damage_ = error;
  }
  if (done) {
    stage_ = Stage::kLog;
    end_ = storage_.log().saved();
  } else {
    reading_.pop_front();
  }
  if (storage_.evictor_.has_spilled()) {
    throw SqlError(sqlstate::kAdminShutdown, "the node that is being copied is shutting down");
  }
}

bool FolderSource::start_reading() {
  std::vector<PageId> pages;
  for (std::optional<PageId> page; pages.size() < kBodyBytes / kPageBytes &&
                                   (page = storage_.store_.first_stored_from(next_page_));) {
    pages.push_back(*page);
    next_page_ = successor(*page);
  }
  if (pages.empty()) {
    return false;
  }
  reading_.push_back(std::async(std::launch::async, [this, pages] {
    runtime::describe_thread("folder copy");
    std::string body;
    body.reserve(kBodyBytes);
    const auto add = [&](PageId page, Extent extent, std::string_view bytes) {
      ByteWriter(body).varint(page).fixed(extent).bytes(bytes);
    };
    const auto stored = read_neighbours(storage_.local_, pages);
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (const std::optional<StoredPage>& page = stored[i]; page && page->queue.empty()) {
        add(pages[i], page->extent, page->bytes);
      } else {
        PackedPages one;
        if (!page || !add_merged(storage_.local_.format(), pages[i], *page, one)) {
          one = read_page(pages[i]);
        }
        add(pages[i], one.extents.front(), one.bytes);
      }
    }
    return body;
  }));
  return true;
}

// The pool repairs a damaged page, and a checkpoint then stores it.
PackedPages FolderSource::read_page(PageId page) {
  PackedPages one;
  try {
    storage_.local_.read(page, one);
  } catch (const SqlError&) {
    schedule_point("copy.repairing");
    {
      WriteGuard good = storage_.pool().write(page);
      good.mark_for_writing();
    }
    storage_.checkpoint_now(after(kRepairLimit));
    storage_.local_.read(page, one);
  }
  return one;
}

void FolderSource::write_log(std::string& chunk) {
  ByteWriter(chunk).fixed(next_position_ == end_ ? Kind::kEnd : Kind::kLog).varint(next_position_);
  if (next_position_ == end_) {
    stage_ = Stage::kDone;
    return;
  }
  std::string bytes;
  next_position_ =
      next_position_ + storage_.log().read_bytes(next_position_, end_, kBodyBytes, bytes);
  chunk += compress(bytes);
  hold_->advance(next_position_);
}

FolderSink::FolderSink(const StorageOptions& options)
    : folder_(options, Folder::Purpose::kReplace), store_(folder_, no_chunks_, tally_) {
  write_shard_list(folder_, ShardSet::kNone);
  store_.prepare();
}

bool FolderSink::accept(std::string_view chunk) {
  const std::string_view checked = chunk.substr(0, chunk.size() - sizeof(XXH64_hash_t));
  if (chunk.size() <= sizeof(XXH64_hash_t) ||
      load<XXH64_hash_t>(chunk.data() + checked.size()) !=
          XXH3_64bits_withSeed(checked.data(), checked.size(), chunks_)) {
    throw_bad_chunk();
  }
  ++chunks_;
  ByteReader in(checked);
  if (const auto version = in.fixed<std::uint8_t>(); version != kCopyVersion) {
    throw unsupported(fmt::format("version {} of the folder copy format", version));
  }
  switch (in.fixed<Kind>()) {
    case Kind::kState:
      checkpoint_.state += in.rest();
      return false;
    case Kind::kStart:
      start(in);
      return false;
    case Kind::kPages:
      add_pages(in);
      return false;
    case Kind::kLog: {
      const auto from = in.varint<Lsn>();
      log().append_bytes(from, decompress(in.rest()));
      return false;
    }
    case Kind::kEnd:
      finish(in.varint<Lsn>());
      return true;
    case Kind::kDamage:
      throw SqlError(sqlstate::kDataCorrupted, "the node cannot be copied: {}", in.rest())
          .with_hint("baton check names the table. Dump what can be read, and drop it.");
  }
  throw_bad_chunk();
}

log::Log& FolderSink::log() {
  if (!log_) {
    throw_bad_chunk();
  }
  return *log_;
}

void FolderSink::start(ByteReader& in) {
  if (log_) {
    throw_bad_chunk();
  }
  if (in.fixed<bool>() != (folder_.keeping() == Keeping::kEverything)) {
    throw SqlError(sqlstate::kConfigFileError,
                   "setting \"cluster.page_copies\" must be the same on every node");
  }
  checkpoint_.redo = in.varint<Lsn>();
  const auto first = in.varint<Lsn>();
  const log::History history{log::read_epochs(in), first, log::read_epochs(in)};
  log::Log::create_after(folder_.log_options(), history, in.fixed<log::Checksum>());
  log_.emplace(folder_.log_options(), first);
}

void FolderSink::add_pages(ByteReader& in) {
  await_writes(kChunksWrittenAtOnce - 1);
  writing_.push_back(std::async(std::launch::async, [this, body = std::string(in.rest())] {
    PackedPages pages;
    pages.bytes.reserve(body.size());
    for (ByteReader from(body); !from.done();) {
      const auto page = from.varint<PageId>();
      const auto extent = from.fixed<Extent>();
      pages.add(page, extent, from.bytes(extent.bytes()));
    }
    store_.write(pages);
  }));
}

void FolderSink::await_writes(std::size_t most_left) {
  for (; writing_.size() > most_left; writing_.pop_front()) {
    writing_.front().get();
  }
}

void FolderSink::finish(Lsn end) {
  if (log().appended() != end) {
    throw_bad_chunk();
  }
  await_writes(0);
  log().follow_saved(end);
  log().remember_saved();
  store_.commit(checkpoint_, [] { return true; });
  folder_.mark_whole();
}

}  // namespace baton::pages
