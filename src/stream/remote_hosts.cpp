#include "stream/remote_hosts.h"

namespace baton::stream {
namespace {

Publisher::Route wanting(Publisher::Route route, const char* kind_of_server) {
  route.emplace_back("target_session_attrs", kind_of_server);
  return route;
}

}  // namespace

std::vector<Publisher::Route> routes_to_each_host(const catalog::Subscription& subscription) {
  std::vector<Publisher::Route> routes;
  for (;;) {
    auto route = Publisher::route_to(subscription.connection, subscription.name, routes.size());
    if (!routes.empty() && route == routes.front()) {
      return routes;
    }
    routes.push_back(std::move(route));
  }
}

void connect_to_current(const catalog::Subscription& subscription, const Progress& progress,
                        std::optional<Publisher>& publisher) {
  for (const Publisher::Route& route : routes_to_each_host(subscription)) {
    if (!is_lagging_replica(publisher.emplace(route), progress, progress.listed)) {
      return;
    }
  }
  throw replica_is_behind();
}

void connect_to_newest(const catalog::Subscription& subscription, const Progress& progress,
                       std::optional<Publisher>& publisher) try {
  publisher.emplace(wanting(routes_to_each_host(subscription).front(), "primary"));
} catch (const SqlError& error) {
  if (error.state != sqlstate::kConnectionFailure) {
    throw;
  }
  connect_to_current(subscription, progress, publisher);
}

bool drop_slot_on_any_host(Publisher& first, const catalog::Subscription& subscription) {
  const std::vector<Publisher::Route> routes = routes_to_each_host(subscription);
  bool is_dropped = false;
  bool has_asked_primary = false;
  std::optional<SqlError> failure;
  for (std::size_t asked = 0; asked <= routes.size(); ++asked) {
    try {
      std::optional<Publisher> other;
      Publisher& host = asked == 0 ? first : other.emplace(wanting(routes[asked - 1], "any"));
      if (host.is_baton()) {  // Its replicas ask their primary.
        return drop_remote_slot(host, subscription.slot);
      }
      const bool is_primary = !is_in_recovery(host);
      is_dropped |= drop_remote_slot(host, subscription.slot);
      has_asked_primary |= is_primary;
    } catch (const SqlError& error) {
      if (error.ends_session || error.is_cancel() || error.state == sqlstate::kObjectInUse) {
        throw;
      }
      failure = failure.value_or(error);
    }
    if (is_dropped && has_asked_primary) {
      break;
    }
  }
  if (!is_dropped && !has_asked_primary) {
    throw failure.value_or(
        SqlError(sqlstate::kCannotConnectNow,
                 "replication slot \"{}\" may be on the publisher's primary, which was not reached",
                 subscription.slot));
  }
  return is_dropped;
}

}  // namespace baton::stream
