// A toy engine over Storage. Each record adds one to the counters of two pages and rewrites their
// other bytes, so a page shows whether it is whole and whether it missed or repeated a record.
#pragma once

#include <map>
#include <random>
#include <string>

#include "base/bytes.h"
#include "base/schedule_point.h"
#include "log/log_helpers.h"
#include "pages/storage.h"

namespace baton::test {

// A page store with no pool.
struct StoreParts {
  pages::Frames frames{1024};
  pages::ChunkPool chunks{&frames};
  pages::Tally tally;
};
struct BareStore : StoreParts, pages::LocalStore {
  explicit BareStore(const pages::Folder& folder) : LocalStore(folder, chunks, tally) {}
};

inline PageId version_page(std::uint64_t number) {
  return PageId{raw(pages::kFirstVersionPage) + number};
}

// What follows the header. How well it compresses changes with the count.
inline std::string page_body(PageId page, std::uint64_t count) {
  std::string body(pages::kPageBytes - pages::kPageHeaderBytes, '\0');
  std::uint64_t noise = raw(page) * 1'000'003 + count;
  const std::size_t noisy_bytes = count == 0 ? 0 : body.size() * (1 + noise % 4) / 4;
  for (std::size_t offset = 0; offset + sizeof noise <= noisy_bytes; offset += sizeof noise) {
    noise = noise * 6364136223846793005 + 1442695040888963407;
    store(&body[offset], noise);
  }
  store(body.data(), count);
  return body;
}

// A change that waits beside a page is the page's number and, unless replay queued it, its count
// before. So one that comes twice or after a gap stops the test.
inline void add_one(std::string_view change, char* page) {
  ByteReader in(change);
  const auto id = in.fixed<PageId>();
  char* body = page + pages::kPageHeaderBytes;
  const auto count = load<std::uint64_t>(body);
  CHECK(in.done() || in.varint() == count, "page {} misses or repeats a change", raw(id));
  page_body(id, count + 1).copy(body, pages::kPageBytes);
}

inline constexpr pages::PageFormat kCounterFormat{
    .pack = [](const char*, std::span<char>) { return std::size_t{0}; }, .apply = add_one};

inline pages::StorageOptions tiny_storage(SimDisk& disk) {
  return {.dir = "/node",
          .memory_bytes = 0,
          .log_segment_bytes = 64 << 10,
          .disk = &disk,
          .format = &kCounterFormat};
}

class Counters {
 public:
  // Replays the saved log. lead() replays the rest.
  explicit Counters(const pages::StorageOptions& options)
      : storage(options), replayed_(storage.last_checkpoint().redo) {
    replay();
  }

  void lead(log::Log::Replicas replicas = log::Log::Replicas::kNone) {
    log::Log& log = storage.log();
    const Lsn position = log.lead(successor(log.last_epoch()), replicas);
    log.acknowledge(position);
    EXPECT_TRUE(log.wait_saved(position, kNever, kUninterrupted));
    replay();
    storage.start_checkpoints([&log] {
      const Lsn redo = log.appended();
      return pages::Checkpoint{redo, std::to_string(raw(redo))};
    });
  }

  // The pages must differ.
  Lsn add(PageId one, PageId other) {
    pages::WriteGuard low = storage.pool().write(std::min(one, other));
    pages::WriteGuard high = storage.pool().write(std::max(one, other));
    std::string payload;
    ByteWriter(payload).fixed(one).fixed(other).bytes(std::string(200, 'p'));
    const Lsn position = storage.log().append(log::RecordType::kPages, payload);
    schedule_point("counters.logged");
    apply(low, position);
    apply(high, position);
    return position;
  }

  // Fails the test if the page is not whole.
  std::uint64_t count(PageId page) {
    std::string body;
    for (bool valid = false; !valid;) {
      const pages::ReadGuard guard = storage.pool().read(page);
      const pages::RacyReads racy;
      body.assign(guard.data() + pages::kPageHeaderBytes, guard.data() + pages::kPageBytes);
      valid = guard.valid();
    }
    const auto count = load<std::uint64_t>(body.data());
    EXPECT_TRUE(body == page_body(page, count)) << "page " << raw(page);
    return count;
  }

  pages::Storage storage;

 private:
  static void apply(pages::WriteGuard& page, Lsn position) {
    if (page.lsn() < position) {
      std::string change;
      ByteWriter(change).fixed(page.id()).varint(
          load<std::uint64_t>(page.data() + pages::kPageHeaderBytes));
      add_one(change, page.data());
      page.mark_changed(position, [&](std::string& out) { out = change; });
    }
  }

  void replay() {
    log::Log& log = storage.log();
    log::Reader reader(log, replayed_);
    for (std::span<const log::Record> records; !(records = reader.next(log.saved())).empty();) {
      for (const log::Record& record : records) {
        ByteReader in(record.payload);
        for (int each = 0; each < 2 && record.type == log::RecordType::kPages; ++each) {
          const std::string_view id = in.bytes(sizeof(PageId));
          if (!storage.pool().defer(load<PageId>(id.data()), record.end, id)) {
            pages::WriteGuard page = storage.pool().write(load<PageId>(id.data()));
            apply(page, record.end);
          }
        }
        replayed_ = record.end;
      }
    }
  }

  Lsn replayed_;
};

// Random records over more pages than a tiny pool holds, in both spaces, and a model of them.
class Workload {
 public:
  static constexpr std::uint64_t kPagesInEachSpace = 60;

  explicit Workload(std::uint64_t seed) : random_(seed) {}

  Lsn add(Counters& counters) {
    const std::pair pages{PageId{random_() % kPagesInEachSpace * 1500},
                          version_page(random_() % kPagesInEachSpace * 100)};
    const Lsn position = counters.add(pages.first, pages.second);
    records_[position] = pages;
    return position;
  }

  void forget_after(Lsn end) { records_.erase(records_.upper_bound(end), records_.end()); }

  // Adds the counts that the records up to `end` give.
  void tally(Lsn end, std::map<PageId, std::uint64_t>& counts) const {
    for (const auto& [position, pages] : records_) {
      counts[pages.first] += position <= end ? 1 : 0;
      counts[pages.second] += position <= end ? 1 : 0;
    }
  }

 private:
  std::mt19937_64 random_;
  std::map<Lsn, std::pair<PageId, PageId>> records_;
};

inline void expect_counts(Counters& counters, std::span<const Workload> workloads, Lsn end) {
  std::map<PageId, std::uint64_t> counts;
  for (const Workload& workload : workloads) {
    workload.tally(end, counts);
  }
  for (const auto& [page, count] : counts) {
    EXPECT_EQ(counters.count(page), count) << "page " << raw(page);
  }
}

}  // namespace baton::test
