#include "server/http.h"

#include <spdlog/spdlog.h>

#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <optional>
#include <sstream>

#include "runtime/descriptor_budget.h"

namespace baton::server {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::empty_body>;

constexpr Duration kCallLimit = std::chrono::seconds(3);
constexpr std::size_t kMaxCallers = 1000;
constexpr std::size_t kMaxRequestBytes = 8 << 10;

// Returns nothing if it is malformed or too long.
std::optional<Request> read_request(runtime::Socket& socket, Deadline deadline) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestBytes);
  std::array<char, kMaxRequestBytes> buffer{};
  for (std::size_t size = 0; size < buffer.size();) {
    const auto count = socket.read_some(std::span(buffer).subspan(size), deadline);
    if (count.value_or(0) == 0) {
      throw runtime::NetworkError("the caller sent no whole request");
    }
    size += *count;
    if (std::string_view(buffer.data(), size).find("\r\n\r\n") != std::string_view::npos) {
      boost::beast::error_code error;
      parser.put(boost::asio::buffer(buffer.data(), size), error);
      return error ? std::nullopt : std::optional(parser.release());
    }
  }
  return std::nullopt;
}

HttpResponse answer(const std::optional<Request>& request, const HttpServer::Handler& handler) {
  if (!request) {
    return {400, fmt::format("expected an HTTP request of at most {} bytes\n", kMaxRequestBytes)};
  }
  if (request->method() != http::verb::get && request->method() != http::verb::head) {
    return {405, "use GET or HEAD\n"};
  }
  return handler(
      {request->target().to_string(), (*request)[http::field::authorization].to_string()});
}

std::string serialize(const HttpResponse& answer, bool head_only) {
  http::response<http::string_body> response;
  response.result(answer.status);
  response.keep_alive(false);
  response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
  response.content_length(answer.text.size());
  std::ostringstream text;
  text << response.base() << (head_only ? "" : answer.text);
  return std::move(text).str();
}

}  // namespace

HttpServer::HttpServer(const runtime::Address& address, const runtime::TlsIdentity* tls,
                       Handler handler)
    : tls_(tls), handler_(std::move(handler)), listener_(address) {
  scheduler_.spawn([this] { accept_callers(); });
}

HttpServer::~HttpServer() { listener_.shutdown(); }

// A health check asks at once, so callers who say nothing cannot keep it out.
void HttpServer::make_room() {
  const std::size_t most = std::min(kMaxCallers, runtime::most_unknown_callers());
  while (!callers_.empty() && callers_.size() >= most) {
    callers_.front().shutdown();
    runtime::sleep_for(std::chrono::microseconds(100));
  }
}

void HttpServer::accept_callers() {
  while (std::optional<runtime::Socket> socket = listener_.accept(kNever)) {
    runtime::yield_if_due();
    make_room();
    const auto caller = callers_.insert(callers_.end(), std::move(*socket));
    try {
      scheduler_.spawn([this, caller] {
        serve(*caller);
        callers_.erase(caller);
      });
    } catch (const std::system_error& error) {
      callers_.erase(caller);
      spdlog::warn("dropped an HTTP connection: {}", error.what());
    }
  }
}

void HttpServer::serve(runtime::Socket& socket) const {
  const Deadline deadline = after(kCallLimit);
  try {
    if (tls_ != nullptr) {
      socket.start_tls(tls_->new_session(), deadline);
    }
    const std::optional<Request> request = read_request(socket, deadline);
    const bool head_only = request && request->method() == http::verb::head;
    socket.write_all(serialize(answer(request, handler_), head_only), after(kCallLimit));
  } catch (const std::exception& error) {
    spdlog::debug("an HTTP connection ended: {}", error.what());
  }
}

}  // namespace baton::server
