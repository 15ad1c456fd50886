// What the commands that concern two regions share.
#pragma once

#include <optional>
#include <vector>

#include "server/admin_calls.h"

namespace baton::server {

inline constexpr Duration kBetweenLooks = std::chrono::milliseconds(20);

// Throws SqlError if there is none.
const cluster::Partner& partner_in(const Config& config, const cluster::Record& record);

// The partner's etcd and nodes.
class Abroad {
 public:
  Abroad(const Config& home, const cluster::Record& own);

  const Config& config() const { return config_; }
  const std::string& name() const { return config_.cluster->name; }
  // From now on a read outlasts a stall, as those of registry_of() do.
  void persist() { registry_.set_persistence(kPersistence); }
  // Throws cluster::RegistryError unless that etcd has a working record of this very partner.
  cluster::RegistryContents read();
  std::optional<cluster::RegistryContents> try_read();

 private:
  const cluster::Region own_;
  const Config config_;
  cluster::EtcdRegistry registry_;
};

// It does nothing if another change came first. Throws SqlError if no swap can work there.
void swap_record(const Config& config, const cluster::Record& last, const cluster::Record& next,
                 std::optional<cluster::Tip> note = std::nullopt);
// Throws SqlError if the cluster's etcd is known to have gone back.
void require_current_record(const Config& config, const cluster::RegistryContents& contents,
                            const std::vector<cluster::NodeStatus>& nodes = {});
std::vector<cluster::NodeStatus> ask_all(const Config& config,
                                         const cluster::RegistryContents& contents);

// The two halves of promote().
std::string switch_regions(const Config& config, Duration longest_warming);
std::string force_promotion(const Config& config);

}  // namespace baton::server
