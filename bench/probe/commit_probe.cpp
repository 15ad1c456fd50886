// A server with no database, which shows what the machines alone allow the night's writers. It
// exchanges their messages over TLS, and syncs as many bytes on itself and on its voters as Baton
// would. Start the voters, then the primary, and then bench/run_probe.py:
//
//   build/commit_probe --certificate C --key K --folder DIR
//   build/commit_probe --certificate C --key K --folder DIR --voter db1:5600 --voter db2:5600
#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>
#include <vector>

#include "blank_log.h"
#include "link.h"
#include "responder.h"

int main(int argc, char** argv) {
  using namespace baton::probe;

  std::string certificate;
  std::string key;
  std::string folder;
  std::vector<std::string> addresses;
  std::uint16_t port = 5600;
  unsigned workers = 2;
  std::uint64_t logged_bytes = 215;
  unsigned spacing = 500;
  CLI::App app("Answers the night's writers without running their statements.");
  app.option_defaults()->always_capture_default();
  app.add_option("--certificate", certificate)->required()->check(CLI::ExistingFile);
  app.add_option("--key", key)->required()->check(CLI::ExistingFile);
  app.add_option("--folder", folder, "Where the log is synced")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--voter", addresses, "HOST:PORT. With none, this is a voter");
  app.add_option("--port", port);
  app.add_option("--workers", workers)->check(CLI::PositiveNumber);
  app.add_option("--logged-bytes", logged_bytes, "For each transaction")
      ->check(CLI::PositiveNumber);
  app.add_option("--spacing", spacing, "The least microseconds from one batch to the next");
  CLI11_PARSE(app, argc, argv);

  std::signal(SIGPIPE, SIG_IGN);
  SSL_CTX& tls = load_tls(certificate, key);
  LogFile file(folder);
  if (addresses.empty()) {
    accept_all(port, [&](int fd) {
      Link primary(fd, tls, Link::Side::kServer);
      vote(primary, file);
    });
  }

  std::list<Link> voters;
  for (const std::string& address : addresses) {
    voters.emplace_back(connect_to(address), tls, Link::Side::kClient);
  }
  std::vector<Responder> responders(workers);
  BlankLog log(file, voters, std::chrono::microseconds(spacing),
               [&] { std::ranges::for_each(responders, &Responder::wake); });
  for (Responder& responder : responders) {
    std::thread([&] { responder.run(log, logged_bytes); }).detach();
  }
  std::atomic<unsigned> sessions = 0;
  accept_all(port, [&](int fd) { responders[sessions++ % workers].log_in(fd, tls); });
}
