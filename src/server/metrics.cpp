#include "server/metrics.h"

#include <prometheus/text_serializer.h>
#include <sys/resource.h>

#include <limits>
#include <vector>
#include "io/devices.h"
#include "runtime/heap.h"
#include "runtime/residence.h"
#include "runtime/wait_times.h"

namespace baton::server {
namespace {

using pgwire::Traffic;
using prometheus::ClientMetric;
using prometheus::MetricType;
using runtime::TimeHistogram;

class Families {
 public:
  ClientMetric& gauge(const std::string& name, std::string help, double value) {
    ClientMetric& metric = add(name, std::move(help), MetricType::Gauge);
    metric.gauge.value = value;
    return metric;
  }
  ClientMetric& counter(const std::string& name, std::string help, double value) {
    ClientMetric& metric = add(name + "_total", std::move(help), MetricType::Counter);
    metric.counter.value = value;
    return metric;
  }
  ClientMetric& histogram(const std::string& name, std::string help,
                          const TimeHistogram::Totals& times) {
    ClientMetric& metric = add(name, std::move(help), MetricType::Histogram);
    metric.histogram.sample_sum = static_cast<double>(times.nanoseconds) / 1e9;
    for (std::size_t i = 0; i < times.by_bound.size(); ++i) {
      metric.histogram.sample_count += times.by_bound[i];
      metric.histogram.bucket.push_back(
          {metric.histogram.sample_count,
           i < TimeHistogram::kBoundsMicroseconds.size()
               ? static_cast<double>(TimeHistogram::kBoundsMicroseconds[i]) / 1e6
               : std::numeric_limits<double>::infinity()});
    }
    return metric;
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  ClientMetric& add(const std::string& name, std::string help, MetricType type) {
    if (families_.empty() || families_.back().name != "baton_" + name) {
      families_.push_back({"baton_" + name, std::move(help), type});
    }
    return families_.back().metric.emplace_back();
  }

  std::vector<prometheus::MetricFamily> families_;
};

void add_role(Families& to, const cluster::NodeStatus& node) {
  to.gauge("node_info", "The node's name and role.", 1).label = {{"name", node.name},
                                                                 {"role", node.role}};
  to.gauge("serving", "1 if it answers SQL, and as a primary takes writes.", node.serving);
  to.gauge("trusted", "1 if it has caught up since it started.", node.trusted);
  to.gauge("unprotected", "1 if it knows that a failover would not work.",
           !node.unprotected.empty());
  if (!node.partner.empty()) {
    to.gauge("standby", "1 if its cluster is the standby of another.", node.is_standby);
    to.gauge("partner_heard", "1 if the other region's etcd answers it.", node.hears_partner);
    to.gauge("standby_lag_bytes", "On a primary, saved log that no node of its standby has.",
             node.standby_lag_bytes);
  }
  to.gauge("epoch", "Rises with every start of a primary.", raw(node.epoch));
}

void add_store(Families& to, const cluster::NodeStatus& node) {
  to.gauge("log_appended_bytes", "The end of the log in memory.", raw(node.appended));
  to.gauge("log_durable_bytes", "The end of the log on this disk.", raw(node.durable));
  to.gauge("log_saved_bytes", "The end of the saved log, as far as it knows.", raw(node.saved));
  to.gauge("log_published_bytes", "Where a new snapshot reads.", raw(node.published));
  to.counter("write_transactions", "The cluster's, as far as a new snapshot here sees.",
             node.transactions);
  to.gauge("retained_bytes", "Old versions that are kept for snapshots.", node.retained_bytes);
  to.gauge("cleanup_bytes", "Old versions that only wait for cleanup.", node.cleanup_bytes);
  to.gauge("horizon_holders", "Snapshots and leases that hold cleanup back.", node.holders.size());
  to.gauge("horizon_age_seconds", "The age of the oldest of them.",
           node.holders.empty() ? 0 : static_cast<double>(node.holders.front().age_ms) / 1e3);
  to.gauge("archive_backlog_bytes", "Saved log that is yet to be archived.",
           node.archive_backlog_bytes);
  to.gauge("archive_broken", "1 if this node cannot archive, or from a gap until the next backup.",
           node.archive_broken);
  to.gauge("damaged_pages", "Pages that are yet to be repaired.", node.damaged_pages);
  for (const auto& [name, count] : node.counters) {
    to.counter(name, "As in the baton_counters view.", count);
  }
}

void add_slots(Families& to, const Readings& readings) {
  const auto add = [&](const std::string& name, const std::string& help, const auto& value_of) {
    for (const txn::Slot& slot : readings.slots) {
      to.gauge(name, help, value_of(slot)).label = {{"slot", slot.name}};
    }
  };
  const auto bytes_after = [&](Lsn position) {
    return raw(std::max(readings.status.saved, position)) - raw(position);
  };
  add("slot_lag_bytes", "Saved log past what the slot's consumer has confirmed.",
      [&](const txn::Slot& slot) { return bytes_after(std::max(slot.confirmed, slot.restart)); });
  add("slot_retained_bytes", "Log that the slot keeps.",
      [&](const txn::Slot& slot) { return slot.lost ? 0 : bytes_after(slot.restart); });
  add("slot_lost", "1 if the slot has passed its limit.",
      [](const txn::Slot& slot) { return slot.lost; });
}

void add_kept_snapshots(Families& to, const std::vector<txn::KeptStatus>& snapshots) {
  using Status = txn::KeptStatus;
  const auto add = [&](const std::string& name, const std::string& help, const auto& value_of) {
    for (const Status& each : snapshots) {
      to.gauge(name, help, value_of(each)).label = {{"snapshot", each.kept.name}};
    }
  };
  const auto seconds = [](std::int64_t micros) { return static_cast<double>(micros) / 1e6; };
  add("snapshot_position_bytes", "Where in the log a kept snapshot reads.",
      [](const Status& each) { return raw(each.kept.snapshot.position); });
  add("snapshot_kept_timestamp_seconds", "When it was kept.",
      [&](const Status& each) { return seconds(each.kept.kept_at); });
  add("snapshot_expiry_timestamp_seconds", "When it ends.",
      [&](const Status& each) { return seconds(each.kept.expires_at); });
  add("snapshot_retained_bytes", "Old versions that it keeps.",
      [](const Status& each) { return each.retained_bytes; });
  add("snapshot_lost", "1 if the retention limit has ended it.",
      [](const Status& each) { return each.state == txn::KeptSnapshots::State::kLost; });
}

void add_clients(Families& to, const cluster::NodeStatus& node, const Traffic::Totals& traffic) {
  to.gauge("connections", "Sessions that are open.", node.connections);
  to.counter("errors", "Errors sent to sessions.", traffic.events[Traffic::kError]);
  to.counter("conflicts", "Those with SQLSTATE 40001 or 40P01.",
             traffic.events[Traffic::kConflict]);
  to.counter("failed_logins", "Wrong users or passwords.", traffic.events[Traffic::kFailedLogin]);
  to.counter("turned_away", "Clients refused for lack of room.",
             traffic.events[Traffic::kTurnedAway]);
  to.histogram("request_duration_seconds", "From a request's first byte to its last reply.",
               traffic.requests);
}

void add_waits(Families& to) {
  for (const auto& [event, times] : runtime::wait_times()) {
    to.histogram("wait_seconds", "How long each kind of wait has taken.", times).label = {
        {"type", std::string(event.first)}, {"event", std::string(event.second)}};
  }
  for (const auto& [thread, seconds] : runtime::seconds_without_core()) {
    to.counter("core_wait_seconds", "Time that threads were ready, but had no core.", seconds)
        .label = {{"thread", thread}};
  }
}

void add_machine(Families& to, const Readings& readings) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const auto seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  to.counter("cpu_seconds", "User and system time.",
             seconds(usage.ru_utime) + seconds(usage.ru_stime));
  to.gauge("resident_memory_bytes", "The process's memory.", runtime::residence::bytes());
  const runtime::heap::Usage heap = runtime::heap::usage();
  to.gauge("heap_bytes", "Memory in use besides the cache: sessions, queries, locks.", heap.used);
  to.gauge("heap_limit_bytes", "What large statements may raise that to.", heap.limit);
  to.gauge("memory_waiters", "Statements that are waiting for memory.", heap.waiting);
  to.counter("memory_refusals", "Statements that failed for lack of it.", heap.refusals);
  to.gauge("disk_free_bytes", "Room on the data's file system, or on the log's if that has less.",
           io::free_bytes_on_fuller_device(readings.data_dir));
  if (readings.certificate_expiry) {
    to.gauge("certificate_expiry_timestamp_seconds", "When the certificate in use ends.",
             *readings.certificate_expiry);
  }
}

}  // namespace

std::string format_metrics(const Readings& readings) {
  Families families;
  add_role(families, readings.status);
  add_store(families, readings.status);
  add_slots(families, readings);
  add_kept_snapshots(families, readings.kept_snapshots);
  families.gauge("subscriptions_stopped", "Those that an error has stopped.",
                 readings.stopped_subscriptions);
  add_clients(families, readings.status, readings.traffic);
  add_waits(families);
  add_machine(families, readings);
  return families.text();
}

}  // namespace baton::server
