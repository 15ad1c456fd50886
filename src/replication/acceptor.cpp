#include "replication/acceptor.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/descriptor_budget.h"

namespace baton::replication {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxConnections = 2048;
constexpr Duration kAuthenticationLimit = 5s;

}  // namespace

Acceptor::Acceptor(runtime::Listener listener, Secret secret, std::function<void(Channel&)> serve)
    : listener_(std::move(listener)),
      secret_(std::move(secret)),
      serve_(std::move(serve)),
      thread_([this](const std::stop_token& stop) { accept_until(stop); }) {}

Acceptor::~Acceptor() {
  thread_.request_stop();
  listener_.shutdown();
}

void Acceptor::accept_until(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "peer");  // The threads that it starts inherit the name.
  while (!stop.stop_requested()) {
    try {
      auto socket = listener_.accept(after(10s));
      connections_.remove_if([](const Connection& connection) { return connection.done.load(); });
      const std::size_t unknown =
          std::ranges::count_if(connections_, [](const Connection& each) { return !each.proved; });
      if (socket && connections_.size() < kMaxConnections &&
          unknown < runtime::most_unknown_callers()) {
        Connection& connection = connections_.emplace_back(std::move(*socket));
        connection.thread = std::jthread([this, &connection] { run(connection); });
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot accept a peer: {}", error.what());
      std::this_thread::sleep_for(100ms);
    }
  }
  for (Connection& connection : connections_) {
    connection.channel.shutdown();
  }
  connections_.clear();
}

void Acceptor::run(Connection& connection) {
  try {
    connection.channel.authenticate(Channel::Side::kAcceptor, secret_, after(kAuthenticationLimit));
    connection.proved = true;
    serve_(connection.channel);
  } catch (const std::exception& error) {
    spdlog::debug("a peer's connection ended: {}", error.what());
  }
  connection.channel.shutdown();
  connection.done = true;
}

}  // namespace baton::replication
