// What the page maps of a large folder cost: to commit a few scattered changes, and to start.
//
// The maps are filled with blank pages, whose entries are as random as real ones but take no room
// in the files. So a start here does not mark their blocks as taken. With --queued, each page takes
// one sector instead, and has changes queued as on a node that has been busy for long.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "base/parallel.h"
#include "pages/changes.h"
#include "pages/storage.h"

namespace baton::pages {
namespace {

constexpr std::uint64_t kSlicePages = pages_in_slice(PageId{});

struct OpenStore {
  OpenStore(const std::filesystem::path& dir, std::size_t queued_bytes)
      : folder({.dir = dir}, Folder::Purpose::kOpen),
        frames(3 * queued_bytes / kPageBytes + 64),
        store(folder, chunks, tally) {
    store.prepare();
  }
  void commit() {
    store.commit({}, [] { return true; });
  }

  Folder folder;
  Frames frames;
  ChunkPool chunks{&frames};
  Tally tally;
  LocalStore store;
};

double megabytes(std::string_view count) {
  std::ifstream counts("/proc/self/io");
  std::string name;
  double bytes = 0;
  while (counts >> name >> bytes && name != count) {
  }
  return bytes / 1e6;
}

double seconds_since(Deadline start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

void pad(LocalStore& store, std::uint64_t slices, std::mt19937_64& random) {
  for (std::uint64_t slice = 0; slice < slices; ++slice) {
    PackedPages pages;
    for (std::uint64_t page = 0; page < kSlicePages; ++page) {
      const std::uint64_t bits = random();
      pages.add(PageId{slice * kSlicePages + page},
                {.first_sector = static_cast<std::uint32_t>(bits >> 44) | 1,
                 .checksum = static_cast<std::uint32_t>(bits)},
                {});
    }
    store.write(pages);
  }
}

void scatter(LocalStore& store, std::uint64_t slices, std::uint64_t count,
             std::mt19937_64& random) {
  std::string page(kPageBytes, '\0');
  std::generate_n(page.begin(), 900, [&] { return static_cast<char>(random()); });
  for (std::uint64_t slice = 0; slice < slices; ++slice) {
    PackedPages pages;
    for (std::uint64_t each = 0; each < count / slices; ++each) {
      pages.add(nullptr, PageId{slice * kSlicePages + random() % kSlicePages}, page.data());
    }
    store.write(pages);
  }
}

// Each round gives a page one change, as long as a payment's, with an even chance. It is written
// once it has twice its share. The first round writes them all, and gives each any number.
void queue_changes(LocalStore& store, std::uint64_t slice, std::size_t share, int round) {
  constexpr std::size_t kChangeBytes = 30;
  std::mt19937_64 random(slice << 8 | round);
  PackedPages written;
  const PageId first{slice * kSlicePages};
  Slice& queues = *store.locate(first).slice;
  for (std::uint64_t index = 0; index < kSlicePages; ++index) {
    if (round == 0 || queues.queued_run(index).bytes[index % kPagesInRun] >= 2 * share) {
      written.add(PageId{raw(first) + index},
                  {.sectors = 1, .checksum = static_cast<std::uint32_t>(random())},
                  std::string(kSectorBytes, 'p'));
    }
    if (index % 256 == 255) {
      store.write(written);
      written.clear();
    }
  }
  for (PageId page = first; page < slice_end(first); page = successor(page)) {
    std::string list;
    for (auto left = random() % (round == 0 ? 2 * share / kChangeBytes + 1 : 2); left > 0; --left) {
      const std::array change{random(), random(), random()};
      add_change(Lsn{(1ULL << 32) + (round << 16) - left},
                 {reinterpret_cast<const char*>(change.data()), sizeof change}, list);
    }
    if (!list.empty()) {
      queues.queue(page, list, ChunkPool::Force::kYes);
    }
  }
}

// As the bundler does in a folder that is large enough for its slices to set the bound.
void shorten_journals(LocalStore& store) {
  using enum Slice::Bundling;
  while (Slice* slice = choose_journal_to_shorten(store.tree_slices(), 0, 0)) {
    for (std::size_t next = 0; next < kSlicePages;) {
      slice->bundle(slice->list_groups(next, Slice::kGroupsAtOnce, kStore), kStore);
    }
    slice->renew_journal();
  }
}

void run(const std::filesystem::path& dir, std::uint64_t slices, std::uint64_t pages, int commits,
         std::size_t queued, bool bundles) {
  constexpr int kRoundsOfChanges = 10;
  std::mt19937_64 random(1);
  std::optional<OpenStore> open(std::in_place, dir, slices * kSlicePages * queued);
  const log::Log log(open->folder.log_options(), log::kLogStart);  // A start wants to find one.
  pad(open->store, slices, random);
  open->commit();
  double total = 0;
  double most = 0;
  double longest = 0;
  for (int commit = 0; commit < commits; ++commit) {
    scatter(open->store, slices, pages, random);
    const double before = megabytes("write_bytes:");
    const Deadline start = Clock::now();
    open->commit();
    longest = std::max(longest, seconds_since(start));
    const double written = megabytes("write_bytes:") - before;
    total += written;
    most = std::max(most, written);
  }
  fmt::print(
      "{:.0f} MB of pages before each of {} commits, which wrote {:.1f} MB on average and "
      "{:.1f} at most, and took at most {:.2f} s\n",
      static_cast<double>(pages) * 1024 / 1e6, commits, total / commits, most, longest);
  for (int round = 0; queued > 0 && round <= kRoundsOfChanges; ++round) {
    run_tasks(16, slices, [&](std::size_t, std::size_t slice) {
      queue_changes(open->store, slice, queued, round);
    });
    open->commit();
    if (bundles) {
      shorten_journals(open->store);
      open->commit();
    }
  }
  open.reset();
  const double read = megabytes("read_bytes:");
  const std::clock_t cpu = std::clock();
  const Deadline start = Clock::now();
  open.emplace(dir, slices * kSlicePages * queued);
  fmt::print(
      "a start with {} slices and {} MB of queues read {:.0f} MB, in {:.2f} s and {:.2f} of CPU\n",
      slices, open->chunks.used_bytes() / 1'000'000, megabytes("read_bytes:") - read,
      seconds_since(start), static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace baton::pages

int main(int argc, char** argv) try {
  CLI::App app("Times a commit and a start with the page maps of a large folder.");
  std::filesystem::path dir;
  std::uint64_t slices = 1024;
  std::uint64_t pages = 34'000;
  int commits = 3;
  std::size_t queued = 0;
  app.add_option("dir", dir, "A new folder, which is removed")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--slices", slices, "Each stands for 0.72 GB, and takes over 1 MB of disk");
  app.add_option("--pages", pages, "Written before each commit");
  app.add_option("--commits", commits);
  app.add_option("--queued", queued, "Bytes for each page. With 256, a slice takes 110 MB of disk");
  bool bundles = true;
  app.add_flag("!--no-bundles", bundles, "Keep all queues in the journals, as before version 6");
  CLI11_PARSE(app, argc, argv);
  baton::pages::run(dir, slices, pages, commits, queued, bundles);
  std::filesystem::remove_all(dir);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
