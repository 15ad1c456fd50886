#include "cluster/etcd/etcd_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/error.h"
#include "runtime/resolver.h"

namespace baton::cluster {
namespace {

namespace http = boost::beast::http;
using nlohmann::json;
using runtime::NetworkError;
using namespace std::chrono_literals;

constexpr Duration kLeastConnectLimit = 300ms;
constexpr Duration kMostConnectLimit = 1s;
constexpr Duration kLeastPatience = 100ms;
constexpr Duration kAnswerLimit = 2s;
constexpr std::uint64_t kLongestAnswerBytes = 64 << 20;

// It has no Accept header, with which etcd would log a warning about each request.
std::string request_for(const runtime::Address& address, const char* path,
                        const std::string& body) {
  constexpr unsigned kHttp11 = 11;
  http::request<http::string_body> request(http::verb::post, path, kHttp11, body);
  request.set(http::field::host, address.to_string());
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();
  std::ostringstream text;
  text << request;
  return std::move(text).str();
}

http::response<http::string_body> read_response(runtime::Socket& socket, Deadline deadline) {
  http::response_parser<http::string_body> parser;
  parser.eager(true);
  parser.body_limit(kLongestAnswerBytes);
  std::array<char, 16 << 10> buffer{};
  for (std::string unparsed; !parser.is_done();) {
    const auto count = socket.read_some(buffer, deadline);
    if (!count) {
      throw NetworkError("it is silent", ETIMEDOUT);
    }
    boost::beast::error_code error;
    if (*count == 0 && !parser.got_some()) {
      throw NetworkError("it closed the connection");
    }
    if (*count == 0) {
      parser.put_eof(error);
    } else {
      unparsed.append(buffer.data(), *count);
      unparsed.erase(0, parser.put(boost::asio::buffer(unparsed), error));
    }
    if (error && error != http::error::need_more) {
      throw NetworkError("it does not speak HTTP: " + error.message());
    }
  }
  return parser.release();
}

std::string complaint_in(const std::string& body) {
  constexpr std::size_t kLongestComplaint = 200;
  const json parsed = json::parse(body, nullptr, false);
  const bool explained = parsed.contains("message") && parsed["message"].is_string();
  const std::string text = explained ? parsed["message"].get<std::string>() : body;
  return text.substr(0, std::min(text.find('\n'), kLongestComplaint));
}

std::string describe(const NetworkError& error) {
  return error.error_number == EPROTO
             ? fmt::format(
                   "does not keep up TLS, as when its certificate or ours has expired, is for "
                   "another host, or is not by tls.authority ({})",
                   error.what())
             : fmt::format("does not answer ({})", error.what());
}

}  // namespace

std::optional<Endpoint> Endpoint::parse(std::string_view url) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (url.starts_with(scheme)) {
      if (const auto address = runtime::Address::parse(url.substr(scheme.size()))) {
        return Endpoint{scheme == "https://", *address};
      }
    }
  }
  return std::nullopt;
}

EtcdClient::EtcdClient(std::vector<std::string> urls, runtime::TlsFiles tls)
    : urls_(std::move(urls)),
      tls_(std::move(tls)),
      connect_limit_(kLeastConnectLimit),
      patience_(kLeastPatience) {
  for (const std::string& url : urls_) {
    runtime::resolve_ahead(Endpoint::parse(url).value().address.host);
  }
  runtime::await_first_look_ups();
}

json EtcdClient::transact(const json& transaction) {
  return call("/v3/kv/txn", transaction.dump());
}

json EtcdClient::list_members() { return call("/v3/cluster/member/list", "{}"); }

// Stays with an endpoint for as long as it answers. Patience grows with each attempt that runs out,
// so an etcd that is merely slow is heard in the end.
json EtcdClient::call(const char* path, const std::string& body) {
  const Deadline insists_until = after(hurry_ ? kAnswerLimit : persistence_);
  std::string refusal;
  std::string silence;
  // A connection that was kept may have been closed meanwhile, which says nothing about etcd.
  for (std::size_t left = urls_.size() + (socket_ ? 1 : 0); left > 0; --left) {
    const Deadline began = Clock::now();
    const std::string& url = urls_[current_];
    try {
      const Answer answer = post(path, body, began + (hurry_ ? patience_ : kAnswerLimit));
      if (answer.status == static_cast<unsigned>(http::status::ok)) {
        patience_ = std::clamp(3 * (Clock::now() - began), kLeastPatience, kAnswerLimit);
        return json::parse(answer.body);
      }
      refusal = fmt::format("etcd at {} answers \"{}\"", url, complaint_in(answer.body));
    } catch (const NetworkError& error) {
      silence = fmt::format("etcd at {} {}", url, describe(error));
      if (error.error_number == ETIMEDOUT) {
        connect_limit_ =
            socket_ ? connect_limit_ : std::min(connect_limit_ * 5 / 4, kMostConnectLimit);
        patience_ = hurry_ ? std::min(patience_ * 5 / 4, kAnswerLimit) : patience_;
        left = Clock::now() < insists_until ? urls_.size() + 1 : left;
      }
    } catch (const SqlError& error) {
      throw RegistryError(fmt::format("etcd cannot be called: {}", error.message));
    }
    socket_.reset();
    current_ = (current_ + 1) % urls_.size();
  }
  throw RegistryError(refusal.empty() ? silence : refusal);
}

EtcdClient::Answer EtcdClient::post(const char* path, const std::string& body, Deadline deadline) {
  const Endpoint endpoint = Endpoint::parse(urls_[current_]).value();
  if (!socket_) {
    const Deadline began = Clock::now();
    socket_ =
        runtime::Socket::connect(endpoint.address, std::min(deadline, began + connect_limit_));
    const Duration round_trip = Clock::now() - began;
    connect_limit_ = std::clamp(2 * round_trip, kLeastConnectLimit, kMostConnectLimit);
    deadline += 3 * round_trip;  // The handshakes are no part of etcd's answer.
    if (endpoint.encrypted) {
      socket_->start_tls(runtime::TlsSession::with_server(endpoint.address.host, tls_), deadline);
    }
  }
  socket_->write_all(request_for(endpoint.address, path, body), deadline);
  auto response = read_response(*socket_, deadline);
  if (!response.keep_alive()) {
    socket_.reset();
  }
  return {response.result_int(), std::move(response.body())};
}

}  // namespace baton::cluster
