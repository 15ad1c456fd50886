// Consumes a slot as fast as it can, and confirms what it has had. A commit's lag runs from the
// time that the server gave it to the arrival of its last message, so both must share one clock.
//
// Steps: connect and answer; wait; consume until the commit of a row in night_probe; answer.

#include <algorithm>
#include <chrono>
#include <vector>

#include "change_stream.h"
#include "control.h"

namespace baton::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kCommitsPerConfirmation = 10'000;

void consume(const nlohmann::json& settings) {
  ChangeStream stream(settings.at("node").get<std::string>());
  tell_driver({{"connected", true}});
  wait_for_driver();
  stream.start(settings.at("slot"), settings.at("publication"));

  std::vector<std::int64_t> lags_us;
  std::uint64_t bytes = 0;
  std::uint64_t position = 0;
  for (bool is_last = false, done = false; !done;) {
    std::optional<Message> message = stream.next(1s);
    const char kind = message ? message->kind : 'k';
    bytes += message ? message->size : 0;
    is_last = is_last || (kind == 'R' && message->relation().name == "night_probe");
    if (kind == 'C') {
      const Message::Commit commit = message->commit();
      position = commit.end;
      lags_us.push_back((std::chrono::system_clock::now() - commit.time) / 1us);
      done = is_last;
    }
    if (done || kind == 'k' || (kind == 'C' && lags_us.size() % kCommitsPerConfirmation == 0)) {
      stream.confirm(position);
    }
  }
  const auto lag_ms = [&](double fraction) {
    const auto nth = lags_us.begin() + static_cast<int>(fraction * (lags_us.size() - 1));
    std::ranges::nth_element(lags_us, nth);
    return *nth / 1000.0;
  };
  tell_driver({{"commits", lags_us.size()},
               {"bytes", bytes},
               {"lag_ms", {{"p50", lag_ms(0.5)}, {"p99", lag_ms(0.99)}, {"max", lag_ms(1)}}}});
}

}  // namespace
}  // namespace baton::bench

int main() { return baton::bench::run_client(baton::bench::consume); }
