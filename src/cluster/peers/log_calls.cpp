#include "cluster/peers/log_calls.h"

#include <spdlog/spdlog.h>

namespace baton::cluster {

std::string borrow_log(Peers& peers, const Names& lenders, Lsn from, const log::History& history) {
  std::string request;
  ByteWriter out(request);
  log::write_epochs(out.varint(from).varint(history.end), history.epochs);
  for (const Member& lender : peers.find_others(lenders)) {
    try {
      replication::Channel channel = Peers::connect(lender);
      peers.introduce(channel, Purpose::kLog, lender.name);
      channel.send(request, after(kSilenceLimit));
      if (std::string records(channel.receive(after(kSilenceLimit))); !records.empty()) {
        return records;
      }
    } catch (const runtime::NetworkError& error) {
      spdlog::debug("cannot ask {} for log: {}", lender.name, error.what());
    }
  }
  return {};
}

std::string lend_log(log::Log& log, std::string_view request) {
  ByteReader in(request);
  const auto from = in.varint<Lsn>();
  const auto end = in.varint<Lsn>();
  return log.numbering().is_stranded() ? "" : log.lend(from, {log::read_epochs(in), end});
}

}  // namespace baton::cluster
