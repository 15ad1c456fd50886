#include "responder.h"

#include <arpa/inet.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <span>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"

namespace baton::probe {
namespace {

using namespace std::string_view_literals;

constexpr std::size_t kHeaderBytes = 5;

void add_message(std::string& out, char type, std::string_view body = {}) {
  std::array<char, kHeaderBytes> header{type};
  store(&header[1], htonl(body.size() + 4));
  out.append(header.data(), header.size()).append(body);
}

}  // namespace

Responder::Responder() : epoll_(epoll_create1(0)), doorbell_(eventfd(0, EFD_NONBLOCK)) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  epoll_ctl(epoll_, EPOLL_CTL_ADD, doorbell_, &event);
}

void Responder::log_in(int fd, SSL_CTX& tls) const {
  std::array<char, 8> request;
  recv(fd, request.data(), request.size(), MSG_WAITALL);
  CHECK(ntohl(load<std::uint32_t>(request.data())) == request.size(), "clients must ask for TLS");
  send(fd, "S", 1, 0);
  auto* session = new Session{Link(fd, tls, Link::Side::kServer)};  // Its epoll entry owns it.
  std::string start_up;
  session->link.await_and_receive(start_up);
  std::string welcome;
  add_message(welcome, 'R', "\0\0\0\0"sv);
  add_message(welcome, 'S', "server_version\00018.0\0"sv);
  add_message(welcome, 'Z', "I");
  session->link.send(welcome);
  epoll_event event{.events = EPOLLIN, .data = {.ptr = session}};
  epoll_ctl(epoll_, EPOLL_CTL_ADD, fd, &event);
}

void Responder::wake() const { eventfd_write(doorbell_, 1); }

void Responder::run(BlankLoans& loans, BlankLog& log, std::uint64_t logged_bytes) {
  for (std::array<epoll_event, 256> events;;) {
    const int count = epoll_wait(epoll_, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto* session = static_cast<Session*>(event.data.ptr);
      if (session != nullptr && session->link.receive(session->requests)) {
        answer(*session, loans, log, logged_bytes);
      } else if (session != nullptr) {
        if (session->replies.empty()) {
          delete session;
        } else {  // A loan or the log still names it.
          epoll_ctl(epoll_, EPOLL_CTL_DEL, session->link.fd(), nullptr);
        }
      }
    }
    while (Session* saved = take_saved(log)) {
      saved->link.send(saved->replies);
      saved->replies.clear();
    }
  }
}

Responder::Session* Responder::take_saved(const BlankLog& log) {
  const std::scoped_lock lock(mutex_);
  if (waiting_.empty() || waiting_.front()->awaited > log.saved()) {
    return nullptr;
  }
  Session* const saved = waiting_.front();
  waiting_.pop_front();
  return saved;
}

void Responder::answer(Session& session, BlankLoans& loans, BlankLog& log,
                       std::uint64_t logged_bytes) {
  std::string_view rest = session.requests;
  while (rest.size() >= kHeaderBytes) {
    const std::size_t length = 1 + ntohl(load<std::uint32_t>(&rest[1]));
    if (length > rest.size()) {
      break;
    }
    const char type = rest.front();
    rest.remove_prefix(length);
    if (type == 'P') {
      add_message(session.replies, '1');
    } else if (type == 'B') {
      add_message(session.replies, '2');
    } else if (type == 'D') {
      add_message(session.replies, 'n');
    } else if (type == 'E') {
      add_message(session.replies, 'C', "UPDATE 1\0"sv);
      session.has_executed = true;
    } else if (type == 'S') {
      add_message(session.replies, 'Z', "I");
      if (std::exchange(session.has_executed, false)) {
        loans.borrow([this, &session, &log, logged_bytes] {
          const std::scoped_lock lock(mutex_);
          session.awaited = log.append(logged_bytes);
          waiting_.push_back(&session);
        });
      } else {
        session.link.send(std::exchange(session.replies, {}));
      }
    }
  }
  session.requests.erase(0, session.requests.size() - rest.size());
}

}  // namespace baton::probe
