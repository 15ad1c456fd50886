// What a node's pages have cost since it started, for operators. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace baton::pages {

struct Tally {
  using Count = std::atomic<std::uint64_t>;

  // Each thread adds its hits in lumps, so that a hit writes nothing shared.
  void note_hit() {
    constexpr std::uint32_t kLump = 1024;
    thread_local constinit std::uint32_t unreported = 0;
    if (++unreported == kLump) [[unlikely]] {
      unreported = 0;
      hits += kLump;
    }
  }

  std::map<std::string_view, std::uint64_t> by_name() const {
    return {{"page_hits", hits},
            {"page_misses", misses},
            {"pages_read_twice", read_twice},
            {"page_bytes_read", bytes_read},
            {"page_wait_microseconds", wait_microseconds},
            {"page_evictions", evictions},
            {"pages_written", pages_written},
            {"page_bytes_written", bytes_written},
            {"foreground_pages_written", foreground_pages},
            {"checkpoints_requested", checkpoints_requested},
            {"checkpoint_pages_written", checkpoint_pages},
            {"checkpoint_write_microseconds", checkpoint_write_microseconds},
            {"checkpoint_sync_microseconds", checkpoint_sync_microseconds},
            {"write_delay_disk_microseconds", disk_delay_microseconds},
            {"write_delay_peers_microseconds", peer_delay_microseconds},
            {"pages_warmed", pages_warmed},
            {"excerpts_borrowed", excerpts},
            {"leaf_parts_borrowed", parts},
            {"leaf_parts_completed", parts_completed},
            {"page_bytes_borrowed", bytes_borrowed},
            {"pages_merged", merges},
            {"pages_passed", pages_passed},
            {"stored_queues_read", queues_read},
            {"stored_queue_bytes_written", bundle_bytes_written},
            {"unread_inserts", unread_changes},
            {"page_reads_spared", spared_reads},
            {"pages_packed", pages_packed},
            {"pages_unpacked", pages_unpacked},
            {"change_bytes_queued", bytes_queued}};
  }

  Count hits = 0;
  Count misses = 0;
  Count unread_changes = 0;
  Count spared_reads = 0;  // By filters.
  Count pages_passed = 0;  // Among misses: read for a scan, and not cached.
  Count read_twice = 0;    // Another task had brought them in by the end of their read.
  Count bytes_read = 0;
  Count wait_microseconds = 0;  // Of tasks that waited for reads.
  Count evictions = 0;
  Count pages_written = 0;
  Count bytes_written = 0;
  Count foreground_pages = 0;       // Among pages_written: by tasks that found no free frame.
  Count checkpoints_requested = 0;  // Whole ones, outside the pace.
  Count checkpoint_pages = 0;       // Among pages_written.
  Count checkpoint_write_microseconds = 0;
  Count checkpoint_sync_microseconds = 0;
  Count disk_delay_microseconds = 0;  // Of tasks that Room held back, on this node's account.
  Count peer_delay_microseconds = 0;
  Count pages_warmed = 0;
  Count excerpts = 0;
  Count parts = 0;
  Count parts_completed = 0;
  Count bytes_borrowed = 0;  // Of pages and excerpts that a reader came for.
  Count merges = 0;
  Count queues_read = 0;  // Misses that had to read a piece of a bundle too.
  Count bundle_bytes_written = 0;
  Count pages_packed = 0;  // These two are changes of form within the pool.
  Count pages_unpacked = 0;
  Count bytes_queued = 0;
};

}  // namespace baton::pages
