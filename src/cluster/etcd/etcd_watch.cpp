#include "cluster/etcd/etcd_watch.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/etcd/etcd_client.h"
#include "cluster/etcd/registry.h"
#include "runtime/thread.h"

namespace baton::cluster {
namespace {

using nlohmann::json;

constexpr Duration kInterval = std::chrono::seconds(2);

// Only a member that is part of a quorum answers a read.
bool works(Settings settings, Names urls) {
  settings.etcd = std::move(urls);
  std::erase_if(settings.etcd, [](const std::string& url) { return !Endpoint::parse(url); });
  try {
    EtcdRegistry(settings).probe();
    return true;
  } catch (const RegistryError&) {
    return false;
  }
}

}  // namespace

EtcdWatch::EtcdWatch(Settings settings)
    : settings_(std::move(settings)), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void EtcdWatch::set_active(bool active) {
  const ThreadLock lock(mutex_);
  if (std::exchange(active_, active) != active) {
    problem_.clear();
    changed_.notify_all();
  }
}

std::string EtcdWatch::problem() {
  const ThreadLock lock(mutex_);
  return active_ ? problem_ : "";
}

void EtcdWatch::run(const std::stop_token& stop) {
  runtime::describe_thread("etcd watch");
  ThreadLock lock(mutex_);
  while (changed_.wait(lock, stop, [this]() REQUIRES_LOCK(mutex_) { return active_; }) &&
         !stop.stop_requested()) {
    lock.unlock();
    std::string problem = look();
    lock.lock();
    problem_ = std::move(problem);
    changed_.wait_for(lock, stop, kInterval, [] { return false; });
  }
}

// If no member answers at its own address, they can be reached only through the endpoints.
std::string EtcdWatch::look() const {
  try {
    json::array_t members =
        EtcdClient(settings_.etcd, settings_.etcd_tls).list_members().at("members");
    // A learner has no vote, and refuses reads.
    std::erase_if(members, [](const json& member) { return member.value("isLearner", false); });
    Names lost;
    for (const json& member : members.size() > 1 ? members : json::array_t()) {
      if (!works(settings_, member.value("clientURLs", Names{}))) {
        lost.push_back(member.value("name", "one that has not started"));
      }
    }
    const std::size_t left = members.size() - lost.size();
    // One member is a choice, as under `baton up`. So is one endpoint, which may be a balancer.
    if (members.size() < 2 || left == 0) {
      return "";
    }
    if (left - 1 <= members.size() / 2) {
      return "etcd cannot spare another member, since it " +
             (lost.empty() ? "has only two" : fmt::format("lacks {}", fmt::join(lost, " and ")));
    }
    const auto answers = [this](const std::string& url) { return works(settings_, {url}); };
    return settings_.etcd.size() > 1 && std::ranges::count_if(settings_.etcd, answers) == 1
               ? "only one of the endpoints in cluster.etcd answers"
               : "";
  } catch (const RegistryError& error) {
    return error.what();
  } catch (const json::exception& error) {
    return fmt::format("etcd's list of members makes no sense: {}", error.what());
  }
}

}  // namespace baton::cluster
