#include "cluster/peers/share_calls.h"

#include <algorithm>

#include "cluster/json.h"

namespace baton::cluster {
namespace {

constexpr std::size_t kMostReaders = 64;
constexpr Duration kReadersRefreshInterval = std::chrono::seconds(2);
constexpr Duration kReadersAnswerLimit = std::chrono::milliseconds(200);
constexpr Duration kShareSilenceLimit = std::chrono::seconds(2);
constexpr Duration kRestAfterRefusal = std::chrono::seconds(1);

}  // namespace

void ShareCalls::set_roles(const std::string& primary, const Names& voters) {
  const ThreadLock lock(mutex_);
  primary_ = primary;
  voters_ = voters;
}

std::vector<Member> ShareCalls::readers_near(const Member& caller) {
  std::vector<Member> readers;
  std::map<std::string, Member> members = peers_.members();
  const ThreadLock lock(mutex_);
  for (auto& [name, member] : members) {
    if (name != caller.name && name != primary_ && !member.page_server &&
        member.zone == caller.zone) {
      readers.push_back(std::move(member));
    }
  }
  std::ranges::rotate(readers, std::ranges::upper_bound(readers, caller.name, {}, &Member::name));
  readers.resize(std::min(readers.size(), kMostReaders));
  return readers;
}

void ShareCalls::refresh() {
  ThreadLock lock(mutex_);
  if (Clock::now() < next_refresh_ || voters_.empty()) {
    return;
  }
  next_refresh_ = after(kReadersRefreshInterval);
  const Member& self = peers_.self();
  const bool votes = contains(voters_, self.name);
  const std::string voter = voters_[failed_refreshes_ % voters_.size()];
  lock.unlock();
  std::optional<std::vector<Member>> readers;
  try {
    const Member asked = votes ? self : peers_.find(voter);
    readers = votes ? readers_near(self)
                    : ask({asked.host, asked.peer_port}, peers_.secret(),
                          {.purpose = Purpose::kReaders, .to = voter, .from = self},
                          after(kReadersAnswerLimit))
                          .get<std::vector<Member>>();
  } catch (const runtime::NetworkError&) {
    readers.reset();  // The old list will do.
  }
  lock.lock();
  failed_refreshes_ += readers ? 0 : 1;
  readers_ = std::move(readers).value_or(readers_);
}

std::vector<std::string> ShareCalls::list(std::size_t most) {
  refresh();
  const std::string& own = peers_.self().name;
  std::vector<std::string> names{own};
  const ThreadLock lock(mutex_);
  for (const Member& reader : readers_) {
    const auto rest = left_out_until_.find(reader.name);
    if (names.size() <= most && reader.name != primary_ &&
        (rest == left_out_until_.end() || Clock::now() >= rest->second->load())) {
      names.push_back(reader.name);
    }
  }
  std::ranges::sort(names);
  std::ranges::find(names, own)->clear();
  return names;
}

absl::AnyInvocable<std::string(std::string_view)> ShareCalls::call(const std::string& name) {
  ThreadLock lock(mutex_);
  const auto found = std::ranges::find(readers_, name, &Member::name);
  const std::optional<Member> known =
      found != readers_.end() ? std::optional(*found) : std::nullopt;
  const auto rest =
      left_out_until_.try_emplace(name, std::make_shared<std::atomic<Deadline>>()).first->second;
  lock.unlock();
  // The query, and then the node, may end during any wait from here on.
  const replication::Secret secret = peers_.secret();
  replication::Channel channel = Peers::connect(known ? *known : peers_.find(name));
  channel.set_interruptible(runtime::Interruptible::kYes);
  place_call(channel, secret, {.purpose = Purpose::kShares, .to = name}, after(kShareSilenceLimit));
  return [line = std::move(channel), rest](std::string_view request) mutable {
    try {
      line.send(request, after(kShareSilenceLimit));
      std::string_view answer;
      while (answer.empty()) {
        answer = line.receive(after(kShareSilenceLimit));
      }
      return std::string(answer.substr(1));
    } catch (const runtime::NetworkError&) {
      *rest = after(kRestAfterRefusal);
      throw;
    }
  };
}

void ShareCalls::serve(replication::Channel& channel, Door& door) {
  const auto is_wanted = [&] {
    try {
      channel.send({}, after(kShareSilenceLimit));
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  while (const std::optional<std::string> answer =
             door.run_share(std::string(channel.receive(after(kShareSilenceLimit))), is_wanted)) {
    channel.send('=' + *answer, after(kShareSilenceLimit));
  }
}

}  // namespace baton::cluster
