// A process that `baton up` started.
//
// Invariant: no child outlives `baton up`. The destructor ends it, and if we are killed first, the
// kernel does.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace baton::cli {

class Child {
 public:
  // Call on the main thread, while there is no other. Output is appended to `log`.
  Child(std::string name, const std::vector<std::string>& command, std::filesystem::path log,
        const cpu_set_t& cores);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  // Asks it to stop, and kills it if it has not within 40 s.
  ~Child();

  // Lets many children stop side by side, before their destructors wait for them.
  void ask_to_stop() const;

  // Says how it ended, the first time that it is found to have.
  std::optional<std::string> reap();

  // The last few lines that it wrote.
  std::string log_tail() const;

 private:
  std::string name_;
  std::filesystem::path log_;
  pid_t pid_ = 0;  // Zero once reaped.
};

}  // namespace baton::cli
