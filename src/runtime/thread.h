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

// The name has at most 15 characters. A thread that a pinned one started is set free.
void describe_thread(const char* name, Priority priority = Priority::kOrdinary);

// How many cores the process may run on, even if the calling thread is pinned to one.
unsigned count_cores_of_process();

// Keeps the calling thread on the process's core of that number, counting round from its lowest.
void pin_thread(unsigned number);

}  // namespace baton::runtime
