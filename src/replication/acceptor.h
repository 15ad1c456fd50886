#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <string>
#include <thread>

#include "replication/channel.h"
#include "runtime/socket.h"

namespace baton::replication {

// Listens for peers, and gives each one that knows the secret a thread.
class Acceptor {
 public:
  // Whatever `serve` throws ends that connection only.
  Acceptor(runtime::Listener listener, Secret secret, std::function<void(Channel&)> serve);
  // Shuts every channel down and waits for `serve` to return.
  ~Acceptor();

 private:
  struct Connection {
    explicit Connection(runtime::Socket socket) : channel(std::move(socket)) {}

    Channel channel;
    std::atomic<bool> proved = false;
    std::atomic<bool> done = false;
    std::jthread thread;
  };

  void accept_until(const std::stop_token& stop);
  void run(Connection& connection);

  runtime::Listener listener_;
  Secret secret_;
  std::function<void(Channel&)> serve_;
  std::list<Connection> connections_;  // Used by thread_ alone.
  std::jthread thread_;
};

}  // namespace baton::replication
