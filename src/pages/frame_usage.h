// How much a frame's page has been used, by which the clock (evictor.h) judges it. Thread-safe.
//
// No lock guards any of it. A race may lose a count, which costs at most a miss.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>

namespace baton::pages {

inline constexpr std::size_t kMostFramesInBlock = 8;

class FrameUsage {
 public:
  // For a page that has just entered the pool. The use that brought it in earns nothing.
  void welcome() { credit_.store(kNewcomer, kRelaxed); }
  // Writes nothing if the page has been used since the clock last passed.
  void note_read() {
    if (!was_read_.load(kRelaxed)) {
      was_read_.store(true, kRelaxed);
    }
  }
  void note_change() { was_changed_.store(true, kRelaxed); }
  // Setting these back makes the uses in between count for nothing.
  struct Uses {
    bool was_read;
    bool was_changed;
  };
  Uses uses() const { return {was_read_.load(kRelaxed), was_changed_.load(kRelaxed)}; }
  void set_uses(Uses uses) {
    was_read_.store(uses.was_read, kRelaxed);
    was_changed_.store(uses.was_changed, kRelaxed);
  }

  // About how many frames like this a block would hold. The denser, the more a use earns.
  int density() const { return density_.load(kRelaxed); }
  void set_density(std::size_t frames) {
    density_.store(std::clamp<std::size_t>(frames, 1, kMostFramesInBlock), kRelaxed);
  }

  enum class Holding { kWholePage, kPackedPage, kPart };
  enum class Verdict { kUsed, kSpentCredit, kUnwanted };
  // The clock passes: turns the uses since it last did into credit, or spends one turn's worth.
  Verdict visit(Holding holding, bool is_inner);
  // Whether it could go unused for a turn of the clock and stay.
  bool has_credit() const { return credit_.load(kRelaxed) > 0; }
  // The same, and it is no newcomer.
  bool is_proven() const { return has_credit() && credit_.load(kRelaxed) != kNewcomer; }
  // Whether it has lately had more than the one use that brought it in.
  bool is_hot() const;
  // Lets it stay for two more turns, however it is used.
  void reprieve() { credit_.store(1, kRelaxed); }
  // For a whole page that has spent its credit, and has been packed in place of being evicted.
  void grant_second_life();
  // No page goes unused for more turns than this before it is unwanted.
  static constexpr int kMostCredit = 16 * kMostFramesInBlock;

  // ---- Whether the page would be better in its other form. Each form keeps its own count ----

  // Call when the form has changed, or the change was tried and failed.
  void forget_form() { for_other_form_.store(0, kRelaxed); }
  // Of a packed page. The count is halved at each turn.
  void note_decoding(int uses) {
    for_other_form_.store(std::min(for_other_form_.load(kRelaxed) + uses, kUsesToUnpack), kRelaxed);
  }
  // Of a packed page: whether its decoding would pay for unpacking it and packing it again.
  bool is_worth_unpacking() const { return for_other_form_.load(kRelaxed) >= kUsesToUnpack; }
  // Call just before a packed page becomes whole.
  void note_unpacking();
  // Of a whole page: has it packed, and not evicted, when it cools.
  void note_worth_packing() { for_other_form_.store(1, kRelaxed); }
  // Of a whole page.
  bool is_worth_packing() const { return for_other_form_.load(kRelaxed) > 0; }

 private:
  static constexpr auto kRelaxed = std::memory_order_relaxed;
  static constexpr int kNewcomer = 255;  // As credit: the clock has not passed it yet.
  static_assert(kMostCredit < kNewcomer);
  static constexpr int kUsesToUnpack = 64;  // In about two turns.

  std::atomic<std::uint8_t> density_ = 1;
  std::atomic<std::uint8_t> credit_ = 0;  // Turns of the clock that it may yet go unused.
  std::atomic<std::uint8_t> for_other_form_ = 0;
  std::atomic<bool> was_read_ = false;  // Since the clock last passed.
  std::atomic<bool> was_changed_ = false;
};

}  // namespace baton::pages
