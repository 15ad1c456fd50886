// Shares numbered pieces of work between the calling task and fibers on idle workers.
//
// The caller takes pieces like any helper, so the work gets done even if no worker is ever idle.
// A helper leaves once its worker has other things to do, and another joins when one falls idle.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <memory>

namespace baton::sql::exec {

class Crew {
 public:
  // Does one piece. Returns false to have no further piece started.
  using Work = absl::FunctionRef<bool(std::size_t piece)>;

  explicit Crew(unsigned most_helpers);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  // Starts pieces in order, at most one at a time on each worker, and returns the first that it did
  // not start. The caller takes the first. It rethrows the first error, or an interrupt, and after
  // that is of no more use. However it ends, no piece is still running.
  std::size_t run(std::size_t first, std::size_t end, Work work);

 private:
  class Board;
  std::shared_ptr<Board> board_;  // A helper may outlive the crew by a moment.
};

}  // namespace baton::sql::exec
