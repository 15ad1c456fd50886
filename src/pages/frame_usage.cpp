#include "pages/frame_usage.h"

namespace baton::pages {
namespace {

// All of these are multiplied by the density.
constexpr int kCreditForChange = 8;
constexpr int kMostCreditForChanges = FrameUsage::kMostCredit / kMostFramesInBlock;
constexpr int kCreditForRead = 2;
constexpr int kMostCreditForReads = 8;
// A page that takes this little earns credit even by its first use. A part serves too few keys.
constexpr int kDenseEnoughToTry = 4;

}  // namespace

FrameUsage::Verdict FrameUsage::visit(Holding holding, bool is_inner) {
  // Missing an inner node costs several times as much as a leaf, and the leaf's read waits for it.
  const int weight = is_inner ? kMostFramesInBlock : density();
  const int held = credit_.load(kRelaxed);  // It may have been earned in another form.
  const bool is_new = held == kNewcomer;
  const int credit = is_new ? 0 : std::min(held, kMostCreditForChanges * weight);
  const auto earn = [&](int each, int most) {
    credit_.store(std::max(credit, std::min(credit + each * weight, most * weight)), kRelaxed);
  };
  const bool is_changed = was_changed_.load(kRelaxed);
  const bool is_used = is_changed || was_read_.load(kRelaxed);
  if (holding != Holding::kWholePage) {
    for_other_form_.store(for_other_form_.load(kRelaxed) / 2, kRelaxed);
  } else if (is_used && !is_new) {
    note_worth_packing();
  }
  if (is_new) {
    const int each = is_changed || is_inner ? kCreditForChange : kCreditForRead / 2;
    earn(weight >= kDenseEnoughToTry && holding != Holding::kPart ? each : 0,
         kMostCreditForChanges);
  } else if (is_changed || (is_used && is_inner)) {
    earn(kCreditForChange, kMostCreditForChanges);
  } else if (is_used) {
    earn(kCreditForRead, kMostCreditForReads);
  } else if (credit > 0) {
    credit_.store(credit - 1, kRelaxed);
    return Verdict::kSpentCredit;
  } else {
    return Verdict::kUnwanted;
  }
  was_changed_.store(false, kRelaxed);
  was_read_.store(false, kRelaxed);
  return Verdict::kUsed;
}

bool FrameUsage::is_hot() const {
  const int credit = credit_.load(kRelaxed);
  const int for_first_use = density() >= kDenseEnoughToTry ? kCreditForRead / 2 * density() : 0;
  return credit != kNewcomer && (credit > for_first_use || was_read_.load(kRelaxed));
}

void FrameUsage::grant_second_life() { credit_.store(kCreditForChange * density(), kRelaxed); }

// One that is small or was much used is worth packing again when it cools.
void FrameUsage::note_unpacking() {
  density() >= kDenseEnoughToTry || for_other_form_.load(kRelaxed) >= kUsesToUnpack / 2
      ? note_worth_packing()
      : forget_form();
}

}  // namespace baton::pages
