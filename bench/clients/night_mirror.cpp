// Makes a slot, and rebuilds every table from it (mirror.h).
//
// Steps: copy the slot's snapshot and answer; then answer each of these lines.
//
//   {"consume": NODE}   For a moment, on the same connection as last time if that was to NODE.
//   {"compare": NODE}   Lists how that node's tables differ.

#include <ctime>
#include <optional>

#include "control.h"
#include "mirror.h"

namespace baton::bench {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr auto kMoment = 50ms;

Mirror copy_tables(const json& settings) {
  ChangeStream stream(settings.at("slot_node").get<std::string>());
  const ChangeStream::Slot slot = stream.create_slot(settings.at("slot"));
  cli::Connection session(settings.at("node").get<std::string>());
  session.begin_in_snapshot(slot.snapshot);
  return {session, slot.position};
}

class Consumer {
 public:
  explicit Consumer(json settings)
      : settings_(std::move(settings)), mirror_(copy_tables(settings_)) {}

  // `left` is why the connection ended, if the node went away or the slot is still in use.
  json consume(const std::string& node) {
    json left;
    try {
      consume_for_a_moment(node);
    } catch (const cli::ClientError& error) {
      constexpr std::string_view kObjectInUse = "55006";
      if (!error.sqlstate.starts_with("08") && !error.sqlstate.starts_with("57") &&
          error.sqlstate != kObjectInUse) {
        throw;
      }
      node_.clear();
      stream_.reset();
      left = error.what();
    }
    return {{"left", left},
            {"position", mirror_.position()},
            {"commits", mirror_.commits()},
            {"repeats", mirror_.repeats()},
            {"connections", connections_},
            {"cpu_seconds", static_cast<double>(std::clock() - began_) / CLOCKS_PER_SEC}};
  }

  json compare(const std::string& node) const {
    cli::Connection session(node);
    return {{"differences", mirror_.differences(session)}};
  }

 private:
  void consume_for_a_moment(const std::string& node) {
    if (std::exchange(node_, node) != node) {
      stream_.emplace(node).start(settings_.at("slot"), settings_.at("publication"));
      mirror_.begin_connection();
      ++connections_;
    }
    for (const auto end = std::chrono::steady_clock::now() + kMoment;
         std::chrono::steady_clock::now() < end;) {
      if (std::optional<Message> message = stream_->next(kMoment)) {
        mirror_.take(*message);
      }
    }
    stream_->confirm(mirror_.received());
  }

  json settings_;
  Mirror mirror_;
  std::string node_;
  std::optional<ChangeStream> stream_;
  std::uint64_t connections_ = 0;
  std::clock_t began_ = std::clock();
};

void obey(const json& settings) {
  Consumer consumer(settings);
  tell_driver({{"connected", true}});
  for (std::string line; !(line = wait_for_driver()).empty();) {
    const json order = json::parse(line);
    tell_driver(order.contains("consume") ? consumer.consume(order["consume"])
                                          : consumer.compare(order.at("compare")));
  }
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::obey); }
