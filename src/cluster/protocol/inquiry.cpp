#include "cluster/protocol/inquiry.h"

#include <algorithm>
#include <utility>

namespace baton::cluster {

constexpr Duration kInquiryInterval = std::chrono::milliseconds(250);

bool Inquiry::pursue(Duration awake) {
  pursued_ = true;
  began_ = began_.value_or(awake);
  return complete_;
}

bool Inquiry::step(Duration awake) {
  if (!std::exchange(pursued_, false)) {
    began_.reset();
    complete_ = false;
    return false;
  }
  if (asked_ || awake < next_) {
    return false;
  }
  asked_ = awake;
  return true;
}

void Inquiry::on_findings(const Findings& findings, Duration awake) {
  const Duration asked = std::exchange(asked_, std::nullopt).value();
  next_ = awake + kInquiryInterval;
  const bool opening =
      std::ranges::any_of(findings.witnesses, [](const Witness& each) { return !each.saved; });
  const Duration for_absent = findings.all_answered ? Duration::zero() : kWaitForAbsent;
  complete_ = began_ && asked >= *began_ + (opening ? kWaitForOpening : for_absent);
}

}  // namespace baton::cluster
