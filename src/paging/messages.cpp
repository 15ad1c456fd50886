#include "paging/messages.h"

#include <algorithm>

namespace baton::paging {
namespace {

constexpr std::uint64_t kOriginOfWithdrawal = 127;

void write_point(ByteWriter& out, pages::LogPoint point) {
  out.varint(point.epoch).varint(point.position).fixed(point.nonce);
}

pages::LogPoint read_point(ByteReader& in) {
  return {in.varint<Epoch>(), in.varint<Lsn>(), in.fixed<log::Nonce>()};
}

}  // namespace

void Question::write(ByteWriter& out, unsigned protocol) const {
  write_point(out.varint(ticket).varint(page), needed);
  const std::uint64_t origin =
      (protocol >= kProtocolWithAskers ? 2 * raw(asker) : 0) + (is_from_primary ? 1 : 0);
  out.varint(is_withdrawal ? kOriginOfWithdrawal : origin);
  out.varint(saved).sized(wish).fixed<std::uint8_t>(more_pages.size());
  for (const PageId other : more_pages) {
    out.varint(raw(other) ^ raw(page));
  }
}

Question Question::read(ByteReader& in) {
  Question question{in.varint(), in.varint<PageId>(), read_point(in)};
  const std::uint64_t origin = in.varint();
  question.is_withdrawal = origin == kOriginOfWithdrawal;
  question.is_from_primary = origin % 2 == 1;
  question.saved = in.varint<Lsn>();
  question.wish = in.sized();
  question.more_pages.resize(in.fixed<std::uint8_t>());
  question.asker = static_cast<io::Asker>(
      std::clamp<std::uint64_t>(origin / 2, question.more_pages.empty() ? 0 : 1, io::kAskers - 1));
  for (PageId& other : question.more_pages) {
    other = PageId{in.varint() ^ raw(question.page)};
  }
  return question;
}

void Report::write(ByteWriter& out) const {
  out.fixed(held).varint((strains_commits ? 2 : 0) + (caught_up ? 1 : 0));
  out.varint(replayed).varint(durable).varint(obeyed);
  out.varint(room.capacity).varint(room.available).varint(room.full).varint(room.log_limit);
  out.varint(with_holes);
  for (const auto [capacity, available] : {room.data_device, room.log_device}) {
    out.varint(capacity).varint(available);
  }
}

Report Report::read(ByteReader& in) {
  const auto held = in.fixed<pages::ShardSet>();
  const std::uint64_t flags = in.varint();
  Report report{held,
                (flags & 1) != 0,
                in.varint<Lsn>(),
                in.varint<Lsn>(),
                in.varint(),
                {in.varint(), in.varint(), in.varint<bool>(), in.varint<Lsn>()},
                in.varint<pages::ShardSet>(),
                (flags & 2) != 0};
  report.room.data_device = {in.varint(), in.varint()};
  report.room.log_device = {in.varint(), in.varint()};
  return report;
}

void Answer::write(ByteWriter& out) const {
  write_point(out.varint(ticket).fixed(kind), reflects);
  proof.write(out.sized(packed));
}

Answer Answer::read(ByteReader& in) {
  return {in.varint(), in.fixed<Kind>(), read_point(in), in.sized(), log::Mark::read(in)};
}

}  // namespace baton::paging
