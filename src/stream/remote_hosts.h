// Chooses among the hosts that a subscription's connection string lists, for its commands.
#pragma once

#include "stream/remote_slot.h"

namespace baton::stream {

// One for each host, which tries that host first and then the others.
std::vector<Publisher::Route> routes_to_each_host(const catalog::Subscription& subscription);

// To the first host that has all that the subscription has seen. Throws 57P03 if none has.
void connect_to_current(const catalog::Subscription& subscription, const Progress& progress,
                        std::optional<Publisher>& publisher);

// The same, but to the primary if it answers.
void connect_to_newest(const catalog::Subscription& subscription, const Progress& progress,
                       std::optional<Publisher>& publisher);

// Asks `first`, and then the others, since a PostgreSQL standby has slots of its own. Returns false
// if the primary has no such slot, and no standby that answers. Throws if that is not known.
bool drop_slot_on_any_host(Publisher& first, const catalog::Subscription& subscription);

}  // namespace baton::stream
