// Tells the system what the calling thread is for. Threads that it starts inherit all of this.
#pragma once

namespace baton::runtime {

// In rising order, also among the nodes on one machine.
enum class Priority {
  kQueries,
  kOrdinary,
  kReplay,   // Brings saved log to a replica's readers.
  kCommits,  // Runs for moments while commits wait, so it takes a busy core as soon as it wakes.
};

// Raises the process, where that is allowed, so that its queries are level with other programs.
// Call it on the main thread before starting others.
void make_room_for_priorities();

// Leaves so many of the process's lowest cores to pinned threads, which cannot move away from
// whatever else lands there. It does nothing unless two others remain, and a quarter of all. Call
// it before starting threads.
void reserve_cores_for_pinned(unsigned count);

// The name has at most 15 characters. The thread may then run on any core that is not reserved,
// also if a pinned one started it.
void describe_thread(const char* name, Priority priority = Priority::kOrdinary);

// How many cores the process may run on, even if the calling thread is pinned to one.
unsigned count_cores_of_process();

// Keeps the calling thread on the process's core of that number, counting round from its lowest.
void pin_thread(unsigned number);
// Lets the calling thread run on all of the process's cores, the reserved ones too.
void unpin_thread();

// For a background thread that computes for milliseconds at a time, to call between short steps and
// with no latch. If it may share a core with a pinned thread, it sleeps after each moment of work.
// A pinned worker cannot move, so it would wait for the whole burst, and all its sessions with it
// (journal/the-tail-of-the-night-on-disk.md).
void leave_core_to_pinned();

}  // namespace baton::runtime
