// Consumes a slot as fast as it can, and confirms what it has had. A commit's lag runs from the
// time that the server gave it to the arrival of its last message, so both must share one clock.
//
// Steps: connect and answer; wait; consume until the commit of a row in night_probe; answer.

#include <endian.h>
#include <fmt/core.h>
#include <libpq-fe.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <stdexcept>
#include <vector>

#include "base/bytes.h"
#include "control.h"

namespace baton::bench {
namespace {

constexpr std::int64_t kMicrosecondsFrom1970To2000 = 946'684'800'000'000;
constexpr std::size_t kHeaderBytes = 25;  // Before each of pgoutput's messages.
constexpr std::size_t kCommitsPerConfirmation = 10'000;

std::uint64_t number_at(std::string_view message, std::size_t offset) {
  return be64toh(load<std::uint64_t>(&message.at(offset)));
}

std::int64_t microseconds_since_1970() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

class Stream {
 public:
  explicit Stream(const std::string& conninfo)
      : connection_(PQconnectdb((conninfo + " replication=database").c_str()), PQfinish) {
    require(PQstatus(connection_.get()) == CONNECTION_OK);
  }

  void start(const std::string& slot, const std::string& publication) {
    const std::string command = fmt::format(
        "START_REPLICATION SLOT {} LOGICAL 0/0 (proto_version '1', publication_names '{}')", slot,
        publication);
    const std::unique_ptr<PGresult, void (*)(PGresult*)> result(
        PQexec(connection_.get(), command.c_str()), PQclear);
    require(PQresultStatus(result.get()) == PGRES_COPY_BOTH);
  }

  // Valid until the next call.
  std::string_view next() {
    char* bytes = nullptr;
    const int length = PQgetCopyData(connection_.get(), &bytes, 0);
    message_.reset(bytes);
    require(length > 0);
    return {bytes, static_cast<std::size_t>(length)};
  }

  void confirm(std::uint64_t position) {
    std::string status = "r";
    const std::uint64_t swapped = htobe64(position);
    ByteWriter(status).fixed(swapped).fixed(swapped).fixed(swapped).fixed(0LL).fixed(false);
    require(PQputCopyData(connection_.get(), status.data(), static_cast<int>(status.size())) == 1 &&
            PQflush(connection_.get()) == 0);
  }

 private:
  void require(bool worked) const {
    if (!worked) {
      throw std::runtime_error(PQerrorMessage(connection_.get()));
    }
  }

  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> message_{nullptr, PQfreemem};
};

void consume(const nlohmann::json& settings) {
  Stream stream(settings.at("node").get<std::string>());
  tell_driver({{"connected", true}});
  wait_for_driver();
  stream.start(settings.at("slot"), settings.at("publication"));

  std::vector<std::int64_t> lags_us;
  std::uint64_t bytes = 0;
  std::uint64_t position = 0;
  for (bool is_last = false, done = false; !done;) {
    const std::string_view message = stream.next();
    bytes += message.size();
    const char kind = message.front() == 'w' ? message.at(kHeaderBytes) : 'k';
    is_last = is_last || (kind == 'R' && message.find("night_probe") != std::string_view::npos);
    if (kind == 'C') {
      position = number_at(message, kHeaderBytes + 10);
      lags_us.push_back(microseconds_since_1970() - kMicrosecondsFrom1970To2000 -
                        number_at(message, kHeaderBytes + 18));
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
