#include "pages/pieces.h"

#include <algorithm>

#include "base/check.h"

namespace baton::pages {
namespace {

constexpr std::size_t kMostBlocksInRun = 16;
constexpr std::size_t kFirstPieceAt = offsetof(Block, bytes);
constexpr std::size_t kLeastStride = 64;

}  // namespace

// A piece wastes about a tenth, divided by this, and some sixty sizes are in use. A small pool
// soon lends half of its blocks to queues and filters.
std::size_t Pieces::blocks_in_run_for(std::size_t blocks) {
  constexpr std::size_t kBlocksForEachSquare = 128;
  constexpr std::size_t kBlocksOfSmallPool = 4096;
  std::size_t length = blocks < kBlocksOfSmallPool ? 2 : kMostBlocksInRun;
  while (length > 1 && length * length * kBlocksForEachSquare > blocks) {
    length /= 2;
  }
  return length;
}

Pieces::Pieces(char* memory, std::size_t runs, std::size_t blocks_in_run)
    : memory_(memory),
      blocks_in_run_(blocks_in_run),
      runs_(runs),
      classes_(2, {sizeof(Block), static_cast<std::uint32_t>(blocks_in_run)}) {
  const std::size_t usable = blocks_in_run * sizeof(Block) - kFirstPieceAt + sizeof(Label);
  const std::size_t steps_to_double = std::min<std::size_t>(4 * blocks_in_run, 32);
  const std::size_t least_step = kLeastStride / std::min<std::size_t>(blocks_in_run, 2);
  std::size_t labels = 0;
  for (std::size_t wanted = kLeastStride; labels < size_by_labels_.size();) {
    const std::size_t pieces = std::max(usable / wanted, blocks_in_run);
    const std::size_t stride = usable / pieces / sizeof(Label) * sizeof(Label);
    for (; labels < std::min(stride / sizeof(Label), size_by_labels_.size()); ++labels) {
      size_by_labels_[labels] = static_cast<Size>(classes_.size());
    }
    classes_.push_back({static_cast<std::uint32_t>(stride), static_cast<std::uint32_t>(pieces)});
    // The next divides a run into about so many fewer.
    const std::size_t aim = stride + std::max(stride / steps_to_double, least_step);
    wanted = usable / std::clamp<std::size_t>((usable + aim / 2) / aim, 1,
                                              std::max<std::size_t>(pieces - 1, 1));
  }
  CHECK(classes_.size() <= UINT8_MAX, "there are too many sizes of piece");
}

Pieces::Size Pieces::size_for(std::size_t bytes) const {
  CHECK(bytes <= kPageBytes, "a piece of {} bytes is larger than a page", bytes);
  return size_by_labels_[(bytes + sizeof(Label) - 1) / sizeof(Label)];
}

char* Pieces::piece_at(RunIndex index, std::size_t number) const {
  return memory_ + index * blocks_in_run_ * sizeof(Block) + kFirstPieceAt +
         number * classes_[raw(runs_[index].size)].stride;
}

std::size_t Pieces::runs_in_holes_of(Size size) const {
  const SizeClass& its = classes_[raw(size)];
  return size == Size::kLastingBlock || its.holes < its.pieces_in_run
             ? 0
             : its.holes / its.pieces_in_run;
}

void Pieces::add_holes(Size size, std::ptrdiff_t holes) {
  const std::size_t others =
      runs_in_holes_.load(std::memory_order_relaxed) - runs_in_holes_of(size);
  classes_[raw(size)].holes += holes;
  runs_in_holes_.store(others + runs_in_holes_of(size), std::memory_order_relaxed);
}

void Pieces::add_to_count(Size size, int pieces) {
  if (size > Size::kLastingBlock) {
    count_.store(count() + pieces, std::memory_order_relaxed);
  }
}

void Pieces::link(RunIndex index) {
  Run& run = runs_[index];
  SizeClass& its = classes_[raw(run.size)];
  run.earlier = kNoRun;
  run.later = its.first;
  (its.first != kNoRun ? runs_[its.first].earlier : its.last) = index;
  its.first = index;
}

void Pieces::unlink(RunIndex index) {
  const Run& run = runs_[index];
  SizeClass& its = classes_[raw(run.size)];
  (run.earlier != kNoRun ? runs_[run.earlier].later : its.first) = run.later;
  (run.later != kNoRun ? runs_[run.later].earlier : its.last) = run.earlier;
}

void Pieces::offer_holes(RunIndex index) {
  if (const std::ptrdiff_t holes = holes_in(runs_[index]); holes > 0) {
    link(index);
    add_holes(runs_[index].size, holes);
  }
}

void Pieces::withdraw_holes(RunIndex index) {
  if (const std::ptrdiff_t holes = holes_in(runs_[index]); holes > 0) {
    unlink(index);
    add_holes(runs_[index].size, -holes);
  }
}

char* Pieces::take(Size size, Label label) {
  const RunIndex index = classes_[raw(size)].first;
  if (index == kNoRun) {
    return nullptr;
  }
  Run& run = runs_[index];
  const bool is_reused = run.first_hole != kNoHole;
  char* const piece = piece_at(index, is_reused ? run.first_hole : run.labelled++);
  if (is_reused) {
    run.first_hole = load<Label>(piece - sizeof label).bytes;
  }
  store(piece - sizeof label, label);
  ++run.in_use;
  if (holes_in(run) == 0) {
    unlink(index);
  }
  add_holes(size, -1);
  add_to_count(size, 1);
  return piece;
}

void Pieces::cut(RunIndex index, Size size) {
  CHECK(runs_[index].state == Run::State::kFree, "a run is cut while it is in use");
  runs_[index] = {.size = size, .state = Run::State::kOpen};
  offer_holes(index);
}

std::optional<Pieces::RunIndex> Pieces::give_back(char* piece) {
  const RunIndex index = (piece - memory_) / (blocks_in_run_ * sizeof(Block));
  Run& run = runs_[index];
  CHECK(load<Label>(piece - sizeof(Label)).owner != kNoOwner, "a piece is given back twice");
  store(piece - sizeof(Label), Label{kNoOwner, run.first_hole});
  run.first_hole = (piece - piece_at(index, 0)) / classes_[raw(run.size)].stride;
  --run.in_use;
  add_to_count(run.size, -1);
  if (run.state == Run::State::kClosed) {
    return std::nullopt;
  }
  if (holes_in(run) == 1) {
    link(index);
  }
  add_holes(run.size, 1);
  if (run.in_use > 0) {
    return std::nullopt;
  }
  withdraw_holes(index);
  run.state = Run::State::kFree;
  return index;
}

// With a run's worth of holes, those outside any one run can take all its pieces.
Pieces::RunIndex Pieces::choose_to_empty() const {
  Size best{};
  for (std::size_t size = 1; size < classes_.size(); ++size) {
    best = runs_in_holes_of(Size(size)) > runs_in_holes_of(best) ? Size(size) : best;
  }
  return classes_[raw(best)].last;
}

bool Pieces::try_close(RunIndex index) {
  Run& run = runs_[index];
  if (run.state != Run::State::kOpen || run.size == Size::kLastingBlock) {
    return false;
  }
  withdraw_holes(index);
  run.state = Run::State::kClosed;
  return true;
}

char* Pieces::next_in_use(RunIndex index, const char* after) const {
  const Run& run = runs_[index];
  const std::size_t stride = classes_[raw(run.size)].stride;
  for (std::size_t number = after == nullptr ? 0 : (after - piece_at(index, 0)) / stride + 1;
       number < run.labelled; ++number) {
    if (char* piece = piece_at(index, number);
        load<Label>(piece - sizeof(Label)).owner != kNoOwner) {
      return piece;
    }
  }
  return nullptr;
}

bool Pieces::reopen(RunIndex index) {
  Run& run = runs_[index];
  run.state = run.in_use == 0 ? Run::State::kFree : Run::State::kOpen;
  if (run.in_use > 0) {
    offer_holes(index);
  }
  return run.in_use == 0;
}

}  // namespace baton::pages
