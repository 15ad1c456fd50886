// A server with no database, which shows what the machines alone allow the night's writers. It
// exchanges their messages over TLS, and syncs as many bytes on itself and on its voters as Baton
// would. Start the voters, then the primary, and then bench/run_probe.py:
//
//   build/commit_probe --certificate C --key K --folder DIR
//   build/commit_probe --certificate C --key K --folder DIR --voter db1:5600 --voter db2:5600
//
// For a cluster with page servers, start one with --lends for each, and name it by --lender.
#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>
#include <vector>

#include "blank_loans.h"
#include "blank_log.h"
#include "link.h"
#include "responder.h"

int main(int argc, char** argv) {
  using namespace baton::probe;

  std::string certificate;
  std::string key;
  std::string folder;
  std::vector<std::string> addresses;
  std::vector<std::string> lender_addresses;
  bool lends = false;
  unsigned pause = 1000;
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
  app.add_option("--lender", lender_addresses, "HOST:PORT. Each transaction borrows from one");
  app.add_flag("--lends", lends, "This is a lender, and not a voter");
  app.add_option("--pause", pause, "The least microseconds between two messages to a lender");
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
      lends ? lend(primary) : vote(primary, file);
    });
  }

  const auto connect_all = [&](const std::vector<std::string>& all) {
    std::list<Link> links;
    for (const std::string& address : all) {
      links.emplace_back(connect_to(address), tls, Link::Side::kClient);
    }
    return links;
  };
  std::list<Link> voters = connect_all(addresses);
  std::list<Link> lenders = connect_all(lender_addresses);
  BlankLoans loans(lenders, std::chrono::microseconds(pause));
  std::vector<Responder> responders(workers);
  BlankLog log(file, voters, std::chrono::microseconds(spacing),
               [&] { std::ranges::for_each(responders, &Responder::wake); });
  for (Responder& responder : responders) {
    std::thread([&] { responder.run(loans, log, logged_bytes); }).detach();
  }
  std::atomic<unsigned> sessions = 0;
  accept_all(port, [&](int fd) { responders[sessions++ % workers].log_in(fd, tls); });
}
