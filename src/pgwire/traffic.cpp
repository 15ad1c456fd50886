#include "pgwire/traffic.h"

#include <algorithm>

namespace baton::pgwire {

Traffic::Totals Traffic::totals() const {
  Totals totals;
  requests_.add_to(totals.requests);
  std::ranges::copy(events_, totals.events.begin());
  return totals;
}

}  // namespace baton::pgwire
