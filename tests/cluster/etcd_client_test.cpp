#include "cluster/etcd/etcd_client.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

namespace baton::cluster {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr const char* kSuccess = "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\n7";

// Gives each caller the next answer. Once they are used up, callers get nothing.
class Gateway {
 public:
  explicit Gateway(std::vector<std::string> answers)
      : thread_([this, answers = std::move(answers)] {
          std::vector<runtime::Socket> callers;
          while (auto caller = listener_.accept(kNever)) {
            std::array<char, 1024> request{};
            if (caller->read_some(request, kNever) > 0 && callers.size() < answers.size()) {
              caller->write_all(answers[callers.size()], kNever);
            }
            callers.push_back(std::move(*caller));
          }
        }) {}
  ~Gateway() { listener_.shutdown(); }

  std::string url() const { return fmt::format("http://127.0.0.1:{}", listener_.port()); }

 private:
  runtime::Listener listener_{runtime::Address{}};
  std::jthread thread_;
};

TEST(EtcdClient, ReadsAnErrorThatComesWithATrailer) {
  const Gateway full(
      {"HTTP/1.1 429 Too Many Requests\r\nTrailer: Grpc-Trailer-Content-Type\r\n"
       "Transfer-Encoding: chunked\r\n\r\n16\r\n{\"message\":\"no space\"}\r\n0\r\n"
       "Grpc-Trailer-Content-Type: application/grpc\r\n\r\n"});
  const Gateway nonsense({"SSH-2.0\r\n\r\n"});
  EtcdClient client({full.url(), nonsense.url()}, {});
  EXPECT_THAT([&] { client.transact({}); }, ThrowsMessage<RegistryError>(HasSubstr("no space")));
}

TEST(EtcdClient, InAHurryAsksAgainWhenARequestIsDropped) {
  const Gateway electing({"", kSuccess, kSuccess, kSuccess, kSuccess});
  EtcdClient client({electing.url()}, {});
  client.set_hurry(true);
  EXPECT_EQ(client.transact({}), 7);
}

}  // namespace
}  // namespace baton::cluster
