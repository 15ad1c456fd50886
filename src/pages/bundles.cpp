#include "pages/bundles.h"

#include <algorithm>

#include "base/check.h"

namespace baton::pages {
namespace {

using PieceHash = std::uint32_t;

PieceHash hash_of_piece(PageId page, std::uint32_t seed, std::string_view rest) {
  return checksum_of(PageId{raw(page) ^ std::uint64_t{seed} << 32}, rest);
}

std::size_t bytes_of_piece(std::size_t list_bytes) {
  return list_bytes == 0 ? 0 : Bundle::kHeadBytes + list_bytes;
}

}  // namespace

std::optional<std::string_view> StoredQueue::list_in(std::string_view read, PageId page,
                                                     std::uint32_t checksum) const {
  if (read.size() != bytes ||
      load<PieceHash>(read.data()) != hash_of_piece(page, seed, read.substr(sizeof(PieceHash)))) {
    return std::nullopt;
  }
  return load<std::uint32_t>(&read[sizeof(PieceHash)]) == checksum ? read.substr(Bundle::kHeadBytes)
                                                                   : std::string_view();
}

Bundle Bundle::pack(PageId first, const ChangeQueues::Lists& lists, const Checksums& checksums,
                    std::string& out) {
  Bundle made;
  const std::size_t start = out.size();
  for (std::size_t place = 0; place < lists.size(); ++place) {
    if (!lists[place].empty()) {
      made.list_bytes[place] = lists[place].size();
      made.live |= 1U << place;
      ByteWriter(out).fixed(PieceHash{}).fixed(checksums[place]).bytes(lists[place]);
    }
  }
  CHECK(out.size() - start <= kMostBytes, "the queues of page {} fit no bundle", raw(first));
  const std::uint32_t sectors = (out.size() - start + kSectorBytes - 1) / kSectorBytes;
  made.extent = {.sectors = sectors,
                 .checksum = checksum_of(first, std::string_view(out).substr(start))};
  for (std::size_t place = 0, at = start; place < lists.size(); ++place) {
    if (const std::size_t bytes = bytes_of_piece(lists[place].size()); bytes > 0) {
      const auto rest = std::string_view(out).substr(at, bytes).substr(sizeof(PieceHash));
      store(&out[at], hash_of_piece(PageId{raw(first) + place}, made.extent.checksum, rest));
      at += bytes;
    }
  }
  out.resize(start + made.extent.bytes());
  return made;
}

void Bundle::write(ByteWriter& to) const {
  to.fixed(live);
  if (live != 0) {
    to.fixed(extent);
    std::ranges::for_each(list_bytes, [&](std::size_t bytes) { to.varint(bytes); });
  }
}

Bundle Bundle::read(ByteReader& from) {
  Bundle bundle{.live = from.fixed<std::uint8_t>()};
  if (bundle.live != 0) {
    bundle.extent = from.fixed<Extent>();
    std::ranges::generate(bundle.list_bytes, [&] { return from.varint(); });
  }
  return bundle;
}

StoredQueue Bundle::piece_of(std::size_t place) const {
  StoredQueue piece{extent.offset(), static_cast<std::uint32_t>(bytes_of_piece(list_bytes[place])),
                    extent.checksum};
  for (std::size_t earlier = 0; earlier < place; ++earlier) {
    piece.offset += bytes_of_piece(list_bytes[earlier]);
  }
  return piece;
}

// These look at the totals first, since every miss asks, and the table is not in the CPU's cache.
StoredQueue Bundles::on_disk(std::size_t page) const {
  return bytes_on_disk(page) > 0 ? of(page).piece_of(page % kPlaces) : StoredQueue{};
}

std::size_t Bundles::bytes_on_disk(std::size_t page) const {
  return total_on_disk() > 0 && !of(page).is_in_memory ? of(page).bytes_of(page % kPlaces) : 0;
}

std::size_t Bundles::bytes_copied(std::size_t page) const {
  return total_copied() > 0 && of(page).is_in_memory ? of(page).bytes_of(page % kPlaces) : 0;
}

void Bundles::load(std::size_t first, const Bundle& bundle) {
  bundles_.grow_to(first / kPlaces + 1);
  news_.resize(bundles_.size());
  const Bundle old = std::exchange(bundles_[first / kPlaces], bundle.live != 0 ? bundle : Bundle{});
  for (std::size_t place = 0; place < kPlaces; ++place) {
    totals_[old.is_in_memory ? 1 : 0] -= old.bytes_of(place);
    totals_[bundle.is_in_memory ? 1 : 0] += bundle.bytes_of(place);
  }
  count_ += (bundle.live != 0 ? 1 : 0) - (old.live != 0 ? 1 : 0);
}

void Bundles::change(std::size_t first, const Bundle& bundle, News news) {
  const Extent old = of(first).extent;
  load(first, bundle);
  if (old.sectors > 0 && old != of(first).extent) {
    retired_.push_back(old);
  }
  News& noted = news_[first / kPlaces];
  news_count_ += noted == News::kNone ? 1 : 0;
  noted = std::max(noted, news);
}

void Bundles::replace(std::size_t first, const Bundle& bundle) {
  change(first, bundle, News::kReplaced);
}

bool Bundles::drop(std::size_t page) {
  Bundle bundle = of(page);
  if (bundle.bytes_of(page % kPlaces) == 0) {
    return false;
  }
  bundle.live &= ~(1U << page % kPlaces);
  change(page - page % kPlaces, bundle, News::kLostPiece);
  return true;
}

Bundles::News Bundles::take_news(std::size_t first) {
  const News news = first < end() ? std::exchange(news_[first / kPlaces], {}) : News::kNone;
  news_count_ -= news == News::kNone ? 0 : 1;
  return news;
}

}  // namespace baton::pages
