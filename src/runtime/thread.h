// Tells the system what the calling thread is for. Threads that it starts inherit all of this.
#pragma once

namespace baton::runtime {

enum class Priority {
  kOrdinary,
  // Runs for moments while commits wait for it, so it takes a busy core as soon as it wakes.
  kCommits,
  // Goes after the other two, those of other nodes on the machine included.
  kQueries,
};

// The name has at most 15 characters.
void describe_thread(const char* name, Priority priority = Priority::kOrdinary);

}  // namespace baton::runtime
