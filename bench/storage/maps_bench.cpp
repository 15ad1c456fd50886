// What the page maps of a large folder cost: to commit a few scattered changes, and to start.
//
// The maps are filled with blank pages, whose entries are as random as real ones but take no room
// in the files. So a start here does not mark their blocks as taken.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <random>

#include "pages/storage.h"

namespace baton::pages {
namespace {

constexpr std::uint64_t kSlicePages = pages_in_slice(PageId{});

struct OpenStore {
  explicit OpenStore(const std::filesystem::path& dir)
      : folder({.dir = dir}, Folder::Purpose::kOpen), store(folder, chunks, tally) {
    store.prepare();
  }
  void commit() {
    store.commit({}, [] { return true; });
  }

  Folder folder;
  ChunkPool chunks{nullptr};
  Tally tally;
  LocalStore store;
};

double megabytes_written() {
  std::ifstream counts("/proc/self/io");
  std::string name;
  double bytes = 0;
  while (counts >> name >> bytes && name != "write_bytes:") {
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

void run(const std::filesystem::path& dir, std::uint64_t slices, std::uint64_t pages, int commits) {
  std::mt19937_64 random(1);
  std::optional<OpenStore> open(dir);
  const log::Log log(open->folder.log_options(), log::kLogStart);  // A start wants to find one.
  pad(open->store, slices, random);
  open->commit();
  double total = 0;
  double most = 0;
  double longest = 0;
  for (int commit = 0; commit < commits; ++commit) {
    scatter(open->store, slices, pages, random);
    const double before = megabytes_written();
    const Deadline start = Clock::now();
    open->commit();
    longest = std::max(longest, seconds_since(start));
    const double written = megabytes_written() - before;
    total += written;
    most = std::max(most, written);
  }
  fmt::print(
      "{:.0f} MB of pages before each of {} commits, which wrote {:.1f} MB on average and "
      "{:.1f} at most, and took at most {:.2f} s\n",
      static_cast<double>(pages) * 1024 / 1e6, commits, total / commits, most, longest);
  open.reset();
  const Deadline start = Clock::now();
  open.emplace(dir);
  fmt::print("a start with {} slices took {:.2f} s\n", slices, seconds_since(start));
}

}  // namespace
}  // namespace baton::pages

int main(int argc, char** argv) try {
  CLI::App app("Times a commit and a start with the page maps of a large folder.");
  std::filesystem::path dir;
  std::uint64_t slices = 1024;
  std::uint64_t pages = 34'000;
  int commits = 3;
  app.add_option("dir", dir, "A new folder, which is removed")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--slices", slices, "Each stands for 0.72 GB, and takes over 1 MB of disk");
  app.add_option("--pages", pages, "Written before each commit");
  app.add_option("--commits", commits);
  CLI11_PARSE(app, argc, argv);
  baton::pages::run(dir, slices, pages, commits);
  std::filesystem::remove_all(dir);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
