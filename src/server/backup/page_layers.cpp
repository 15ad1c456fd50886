#include "server/backup/page_layers.h"

#include "base/parallel.h"
#include "pages/changes.h"
#include "pages/copy_chunks.h"
#include "server/backup/backup_parts.h"

namespace baton::server {
namespace {

using pages::ShardSet;
using pages::StoredPage;

struct PartContents {
  std::vector<StoredPage> pages;
  std::vector<StoredPage> changes;
  std::vector<ByteReader> listings;
};

PartContents decode_part(std::string_view part, ShardSet shards) {
  PartContents contents;
  for (ByteReader items(part); !items.done();) {
    ByteReader batch(items.sized());
    if (batch.fixed<pages::PageBatch::Kind>() == pages::PageBatch::Kind::kSlice) {
      contents.listings.push_back(batch);
      continue;
    }
    while (!batch.done()) {
      if (const StoredPage page = pages::read_stored_page(batch); covers(shards, page.id)) {
        if (page.id >= pages::kFirstScratchPage || page.bytes.size() > pages::kPageBytes ||
            !pages::is_intact(page.id, page.extent, page.bytes)) {
          pages::throw_bad_chunk();
        }
        const bool has_only_changes =
            page.extent.is_absent() && pages::last_position(page.queue) != Lsn{};
        (has_only_changes ? contents.changes : contents.pages).push_back(page);
      }
    }
  }
  return contents;
}

void for_each_part(const Vault& vault, const PageLayer& layer, ShardSet shards, std::size_t jobs,
                   absl::FunctionRef<void(std::uint64_t number, PartContents)> visit) {
  std::vector<std::string> buffers(jobs);  // Fresh memory costs more than decompressing into it.
  for (const PartRun& run : layer.runs) {
    run_tasks(jobs, (run.shards & shards) == ShardSet::kNone ? 0 : run.count,
              [&](std::size_t worker, std::size_t number) {
                std::string& part = buffers[worker];
                part = vault.read_part(layer.copy, run.first + number, std::move(part));
                visit(run.first + number, decode_part(part, shards));
              });
  }
}

// They are read again when their turn comes, since all layers' might not fit in memory.
struct LayerChanges {
  std::string copy;
  std::vector<std::uint64_t> parts;
  PageSet wanted;  // The pages that come from older layers.
};

void read_changes(const Vault& vault, LayerChanges& layer, ShardSet shards, std::size_t jobs,
                  TakePages take) {
  std::mutex mutex;
  run_tasks(jobs, layer.parts.size(), [&](std::size_t /*worker*/, std::size_t index) {
    const std::string part = vault.read_part(layer.copy, layer.parts[index], {});
    std::vector<StoredPage> changes = decode_part(part, shards).changes;
    std::unique_lock lock(mutex);
    std::erase_if(changes, [&](const StoredPage& page) { return !layer.wanted.remove(page.id); });
    lock.unlock();
    take(changes);
  });
}

void require_none_missing(const Vault& vault, const PageSet& missing, ShardSet shards) {
  if (const std::optional<PageId> page = missing.first_in(shards)) {
    throw missing_page(vault, *page);
  }
}

}  // namespace

SqlError missing_page(const Vault& vault, PageId page) {
  return {sqlstate::kDataCorrupted, "a backup in {} lacks page {}", vault.name(), raw(page)};
}

bool PageSet::add(PageId page) {
  std::string& bits = slices_[pages::slice_start(page)];
  bits.resize(pages::pages_in_slice(page) / 8);
  char& byte = bits[raw(page) % pages::pages_in_slice(page) / 8];
  const char before = byte;
  byte = static_cast<char>(byte | 1 << raw(page) % 8);
  return byte != before;
}

bool PageSet::remove(PageId page) {
  const auto slice = slices_.find(pages::slice_start(page));
  if (slice == slices_.end()) {
    return false;
  }
  char& byte = slice->second[raw(page) % pages::pages_in_slice(page) / 8];
  const char before = byte;
  byte = static_cast<char>(byte & ~(1 << raw(page) % 8));
  return byte != before;
}

void PageSet::add_slice(ByteReader listing) {
  const PageId first = pages::slice_start(listing.varint<PageId>());
  const std::string_view added = listing.bytes(pages::pages_in_slice(first) / 8);
  std::string& bits = slices_[first];
  bits.resize(added.size());
  std::ranges::transform(bits, added, bits.begin(), std::bit_or<>());
}

void PageSet::remove_all(const PageSet& other) {
  for (auto& [first, bits] : slices_) {
    if (const auto theirs = other.slices_.find(first); theirs != other.slices_.end()) {
      std::ranges::transform(bits, theirs->second, bits.begin(),
                             [](char own, char taken) { return static_cast<char>(own & ~taken); });
    }
  }
}

void PageSet::keep_only(const PageSet& other) {
  PageSet others_lack = *this;
  others_lack.remove_all(other);
  remove_all(others_lack);
}

// The pages of one byte are of one shard.
std::optional<PageId> PageSet::first_in(ShardSet shards) const {
  static_assert(pages::kPagesInRun % 8 == 0);
  for (const auto& [first, bits] : slices_) {
    for (std::size_t i = 0; i < bits.size(); ++i) {
      if (bits[i] != 0 && covers(shards, PageId{raw(first) + 8 * i})) {
        return PageId{raw(first) + 8 * i + std::countr_zero(static_cast<std::uint8_t>(bits[i]))};
      }
    }
  }
  return std::nullopt;
}

void read_page_layers(const Vault& vault, const BackupManifest& manifest, ShardSet shards,
                      std::size_t jobs, TakePages take, TakePages take_changes) {
  std::deque<LayerChanges> oldest_first;
  std::mutex mutex;  // Guards the sets.
  PageSet taken;
  PageSet missing;
  for (const PageLayer& layer : manifest.layers) {
    const bool is_own = &layer == &manifest.layers.front();
    PageSet listed;
    std::vector<std::uint64_t> with_changes;
    for_each_part(vault, layer, shards, jobs, [&](std::uint64_t number, PartContents part) {
      std::unique_lock lock(mutex);
      if (!part.changes.empty()) {
        with_changes.push_back(number);
      }
      for (const ByteReader listing : part.listings) {
        listed.add_slice(listing);
      }
      std::erase_if(part.pages, [&](const StoredPage& page) {
        return !(is_own ? taken.add(page.id) : missing.remove(page.id));
      });
      lock.unlock();
      take(part.pages);
    });
    if (is_own) {
      missing = std::move(listed);
      missing.remove_all(std::exchange(taken, {}));
    } else {
      missing.keep_only(listed);
    }
    if (!missing.first_in(shards)) {
      break;
    }
    if (!with_changes.empty()) {
      oldest_first.push_front({layer.copy, std::move(with_changes), missing});
    }
  }
  require_none_missing(vault, missing, shards);
  for (LayerChanges& layer : oldest_first) {
    read_changes(vault, layer, shards, jobs, take_changes);
  }
}

const BackupChecker::Contents& BackupChecker::contents_of(const PageLayer& layer) {
  if (!layers_.contains(layer.copy)) {
    std::mutex mutex;
    Contents contents;
    for_each_part(vault_, layer, ShardSet::kAll, jobs_,
                  [&](std::uint64_t /*number*/, const PartContents& part) {
                    if (stop_.stop_requested()) {
                      throw SqlError(sqlstate::kAdminShutdown, "the node is stopping");
                    }
                    const std::scoped_lock lock(mutex);
                    for (const ByteReader listing : part.listings) {
                      contents.listed.add_slice(listing);
                    }
                    for (const StoredPage& page : part.pages) {
                      contents.stored.add(page.id);
                    }
                  });
    layers_.emplace(layer.copy, std::move(contents));
  }
  return layers_.at(layer.copy);
}

void BackupChecker::check(const BackupManifest& manifest, SeeChunk see_chunk) {
  std::erase_if(layers_, [&](const auto& known) {
    return std::ranges::count(manifest.layers, known.first, &PageLayer::copy) == 0;
  });
  read_backup_chunks(vault_, manifest, jobs_, see_chunk);
  PageSet missing = contents_of(manifest.layers.front()).listed;
  for (const PageLayer& layer : manifest.layers) {
    missing.remove_all(contents_of(layer).stored);
    missing.keep_only(contents_of(layer).listed);
  }
  require_none_missing(vault_, missing, ShardSet::kAll);
}

}  // namespace baton::server
