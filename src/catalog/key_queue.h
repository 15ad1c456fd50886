// Keys that wait for a check or an action, in order and in any number. All but the newest megabyte
// lie in a temporary file. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace baton::catalog {

// A share of the node's query memory and temporary files. The executor implements it.
class Overflow {
 public:
  virtual ~Overflow() = default;
  // Whether its owner may hold this much memory in all.
  virtual bool allows(std::size_t bytes) = 0;
  // Gives the number by which the block is read back, always whole.
  virtual std::size_t append(std::string_view block) = 0;
  virtual void read(std::size_t number, std::string& block) = 0;
};
using MakeOverflow = std::function<std::unique_ptr<Overflow>()>;

class KeyQueue {
 public:
  static constexpr std::size_t kBlockBytes = 1 << 20;
  static constexpr std::uint64_t kNever = UINT64_MAX;  // Later than any turn.

  // The bytes of all its keys, and of those that have been taken.
  struct Place {
    std::uint64_t taken = 0;
    std::uint64_t end = 0;
  };

  Place place() const { return {taken_, tail_start_ + tail_.size()}; }
  bool empty() const { return taken_ == place().end; }

  // `turn` is that of the changed row that it came from (deferred_checks.h).
  void add(std::uint64_t turn, std::string_view key, const MakeOverflow& make_overflow);
  // Of the first key that is left, or kNever.
  std::uint64_t next_turn() { return empty() ? kNever : first_turn(); }
  bool has_due(std::uint64_t last_turn = kNever) { return !empty() && first_turn() <= last_turn; }
  // Call only if one is due. It is valid until the next call of any member.
  std::string_view take();

  // Returns to an earlier place. Taken keys are kept until this forgets them. Does not throw.
  void go_back(Place place);
  void clear_if_empty() {
    if (taken_ != 0 && empty()) {
      go_back({});
    }
  }

 private:
  struct Block {
    std::uint64_t start;  // It ends where the next block, or the tail, starts.
    std::size_t number;
  };

  std::string_view rest_of_block();
  std::uint64_t first_turn();

  std::unique_ptr<Overflow> overflow_;
  std::vector<Block> blocks_;
  std::string loaded_;
  std::uint64_t loaded_start_ = 0;
  std::string tail_;
  std::uint64_t tail_start_ = 0;
  std::uint64_t taken_ = 0;
};

}  // namespace baton::catalog
