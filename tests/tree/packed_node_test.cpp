#include "tree/packed_node.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/error.h"
#include "log/file_format.h"
#include "pages/changes.h"
#include "support/fuzzing.h"
#include "tree/column_run.h"
#include "tree/excerpt.h"
#include "tree/packed_leaf.h"
#include "tree/page_format.h"
#include "tree/stamp.h"

namespace baton::tree {
namespace {

using Entries = std::vector<std::pair<std::string, std::string>>;

Entries entries_of(const PageBuffer& page) {
  Entries entries;
  const NodeView node(page.bytes);
  for (int slot = 0; slot < node.count(); ++slot) {
    entries.emplace_back(node.key(slot), node.payload(slot));
    EXPECT_EQ(node.lower_bound(node.key(slot)), slot);
  }
  return entries;
}

void expect_same(const PageBuffer& one, const PageBuffer& other) {
  const auto outline = [](const PageBuffer& page) {
    const NodeView node(page.bytes);
    return std::tuple(pages::page_lsn(page.bytes), node.tree(), node.level(), node.free_bytes(),
                      node.fences().lower, node.fences().upper);
  };
  EXPECT_EQ(outline(one), outline(other));
  EXPECT_TRUE(entries_of(one) == entries_of(other));
}

// Empty if the node does not shrink.
std::string pack(const PageBuffer& page) {
  std::string packed(pages::kPageBytes, '\0');
  packed.resize(pack_node(page.bytes, packed));
  packed.shrink_to_fit();
  return packed;
}

TailForm tail_form_of(std::string_view packed) {
  return load<PackedNode::Layout>(&packed[PackedNode::kHeaderBytes]).tail_form;
}

// Two thirds of the seeds give a page that may be packed tightly.
TxnId tight_for(std::uint64_t seed) { return TxnId{seed % 23 < 16 ? 1U : 0U}; }

// Each byte of an entry is constant, rarely different, within a small range or anything. Some
// payloads end in words.
class RandomNode {
 public:
  explicit RandomNode(std::uint64_t seed) : random(seed), seed_(seed) {
    store(page.bytes, seed);
    store(page.bytes + sizeof(Lsn), PageId{99});
    node.reset(TreeId{9 + seed % 3}, 0,
               {"shared", seed % 3 == 0 ? std::nullopt : std::optional("shared\xFF\xFF")});
    node.raise_settled(tight_for(seed));
    for (std::uint64_t tries = seed % 7 == 0 ? seed % 4
                                             : 30000 / (20 + payload_bytes_ + payload_spread_ / 2);
         tries > 0; --tries) {
      const std::string key = any_key();
      const std::string payload = any_payload();
      if (const int slot = node.lower_bound(key); node.holds(slot, key)) {
        node.remove(slot, 1);
      } else if (NodeView::entry_bytes(key.size(), payload.size()) + seed % 2 * 2000 <=
                 node.free_bytes()) {
        node.insert(slot, key, payload);
      }
    }
  }

  std::string any_key() { return "shared" + some_bytes(key_bytes_, key_spread_); }
  std::string any_payload() {
    static constexpr std::array kWords{"lane ", "north ", "@mail.example", "20", "kyc", "; "};
    std::string payload = some_bytes(payload_bytes_, seed_ % 3 == 1 ? 0 : payload_spread_);
    for (std::size_t words = seed_ % 3 == 1 ? random() % 24 : 0; words > 0; --words) {
      payload += kWords.at(random() % kWords.size());
    }
    return payload;
  }

  std::mt19937_64 random;
  PageBuffer page{};
  Node node{page.bytes};

 private:
  std::string some_bytes(std::size_t least, std::size_t spread) {
    std::string bytes(least + random() % (spread + 1), '\0');
    for (std::size_t at = 0; at < bytes.size(); ++at) {
      const std::array<std::uint64_t, 4> choices{at, random() % 20 == 0 ? random() : 7,
                                                 235 + random() % 16, random() % 255};
      bytes[at] = static_cast<char>(choices.at(kinds_ >> 2 * (at % 32) & 3) % 255);
    }
    return bytes;
  }

  const std::uint64_t seed_;
  const std::uint64_t kinds_ = random() & (seed_ % 4 == 0 ? random() : ~std::uint64_t{0});
  const std::size_t key_bytes_ = random() % 12;
  const std::size_t payload_bytes_ = random() % (seed_ % 5 == 0 ? 4000 : 90);
  const std::size_t key_spread_ = random() % 2 * 9;
  const std::size_t payload_spread_ = random() % 2 * 300;
};

TEST(PackedNode, EveryShapeOfEntryComesBackWholeAndByItself) {
  std::set<TailForm> forms;
  for (std::uint64_t seed = 0; seed < 420 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomNode made(seed);
    const std::string packed = pack(made.page);
    if (packed.empty()) {
      EXPECT_LT(made.node.free_bytes(), 1000U);
      continue;
    }
    forms.insert(tail_form_of(packed));
    PageBuffer copy;
    std::ranges::fill(copy.bytes, 'x');
    const std::string shifted = "x" + packed;  // As in a log record.
    ASSERT_TRUE(unpack_node(std::string_view(shifted).substr(1), copy.bytes));
    expect_same(made.page, copy);

    const PackedNode node(packed.data());
    const std::size_t offset = made.random() % 40;
    std::vector<std::uint64_t> column(node.count());
    const std::size_t column_bytes = node.read_column(offset, 0, column) - offset;
    for (int slot = 0; const auto& [key, payload] : entries_of(made.page)) {
      std::string entry(node.key_bytes(slot) + node.payload_bytes(slot), 'x');
      node.read(slot, node.key_bytes(slot), entry);
      ASSERT_EQ(entry, key + payload);
      ASSERT_TRUE(column_bytes == 0 ||
                  std::memcmp(&column[slot], &payload[offset], column_bytes) == 0);
      for (const std::string& sought : {key, made.any_key()}) {
        const auto [found, exists] = node.find(sought);
        ASSERT_EQ(found, made.node.lower_bound(sought));
        ASSERT_EQ(exists, made.node.holds(found, sought));
      }
      ++slot;
    }
  }
  EXPECT_EQ(forms.size(), 3U);
}

TEST(PackedNode, WhatEntriesShareTakesNoRoom) {
  PageBuffer page{};
  Node node(page.bytes);
  node.reset(TreeId{9}, 0, {});
  std::mt19937 random(1);
  while (node.free_bytes() > 100) {
    std::string payload(40, 's');
    store(&payload[30], static_cast<std::uint16_t>(random()));
    node.insert(node.count(), fmt::format("account {:08}", node.count()), payload);
  }
  EXPECT_LT(pack(page).size(), 5U * node.count());
}

TEST(PackedNode, NumbersOfBothSignsTakeFewBits) {
  PageBuffer page{};
  Node node(page.bytes);
  node.reset(TreeId{9}, 0, {});
  for (std::int64_t row = 0; node.free_bytes() > 100; ++row) {
    std::string payload(48, '\0');
    store(&payload[28], row * 37 % 200 - 100);
    std::string key(8, '\0');
    store(key.data(), __builtin_bswap64(row));
    node.insert(node.count(), key, payload);
  }
  EXPECT_LT(pack(page).size(), 3U * node.count());
}

// Rows as a table has them: consecutive keys, a time in whole seconds, an amount that is seldom
// large, a code, a name, and where those two end.
class Accounts {
 public:
  static constexpr std::size_t kTimeAt = 2;
  static constexpr std::size_t kAmountAt = 10;
  static constexpr std::size_t kCodeAt = 22;

  Accounts(std::uint64_t seed, TxnId settled_below) : random(seed) {
    store(page.bytes + sizeof(Lsn), PageId{99});
    node.reset(TreeId{33}, 0, {});
    node.raise_settled(settled_below);
    static constexpr std::array kCodes{"USD", "EUR", "GBP", "JPY"};
    static constexpr std::array kNames{"Ann ", "Bogdan ", "Carla ", "Dmitri ", "Eve ", "Farouk "};
    for (std::string payload, key(8, '\0'); node.free_bytes() > 600;) {
      std::string value(kCodeAt, '\0');
      store(&value[kTimeAt], (800'000'000 + random() % (1 << 24)) * 1'000'000);
      store(&value[kAmountAt], random() % (random() % 20 == 0 ? 1ULL << 40 : 1 << 16));
      store<std::uint16_t>(&value[18], value.append(kCodes.at(random() % 4)).size());
      for (int names = 0; names < 3; ++names) {
        value += kNames.at(random() % kNames.size());
      }
      store<std::uint16_t>(&value[20], value.size());
      make_payload({TxnId{5}}, value, payload);
      store(key.data(), __builtin_bswap64(1000 + node.count()));
      node.insert(node.count(), key, payload);
    }
  }

  // Gives a row the time now and another amount, and appends that to a queue.
  void pay(std::string& list, std::uint8_t flags = Stamp::kOnSavedRow) {
    const Lsn position = pages::page_lsn(page.bytes) + 1;
    const int slot = random() % node.count();
    std::string value(value_of(node.payload(slot)));
    store(&value[kTimeAt], 900'000'000'000'000 + random() % (1 << 30));
    store(&value[kAmountAt], random() % (1 << 16));
    std::string delta;
    append_delta(value_of(node.payload(slot)), value, delta);
    const Stamp stamp{writer_at(position), 2, flags, 1, VersionAddress{random() % (1ULL << 36)}};
    const LeafChange change{ChangeKind::kUpdateMakingBase, slot, stamp, {}, delta};
    std::string encoded;
    change.encode(encoded);
    pages::add_change(position, encoded, list);
    LeafChange::decode(encoded).apply(page.bytes);
    store(page.bytes, position);
  }
  static TxnId writer_at(Lsn position) { return TxnId{raw(position) * 100'003}; }

  std::mt19937_64 random;
  PageBuffer page{};
  Node node{page.bytes};
};

// Its tree has symbols by then.
std::string pack_after_others(const Accounts& made) {
  for (std::uint64_t seed = 100; seed < 110; ++seed) {
    pack(Accounts(seed, TxnId{1}).page);
  }
  return pack(made.page);
}

std::string spelt_out(const char* page) {
  std::string plain(pages::kPageBytes, '\0');
  plain.resize(page_format().spell_out(page, plain.data()));
  return plain;
}

TEST(TightNode, TakesLittleMoreThanItsRowsSay) {
  Accounts made(1, TxnId{1});
  const std::string packed = pack_after_others(made);
  const PackedNode::Layout layout = PackedNode(packed.data()).layout();
  // The time, the amount with its outliers, the code, one length and the tail's end.
  constexpr int kBits = 24 + 19 + 2 + 4 + 4;
  EXPECT_LT(layout.symbols_at, 350 + made.node.count() * kBits / 8);
  EXPECT_EQ(layout.payload_head, Stamp::kLongBytes + Accounts::kCodeAt + 3);
  PageBuffer copy;
  ASSERT_TRUE(unpack_node(packed, copy.bytes));
  expect_same(made.page, copy);
}

// That is all that release 0.5.0 can read, and its merges count on the order.
TEST(TightNode, NoOtherHasItsForms) {
  Accounts made(1, TxnId{});
  std::string list;
  std::string merged(pages::kPageBytes, '\0');
  std::string overlay(pages::kMostOverlayBytes, '\0');
  const std::string packed = pack_after_others(made);
  made.pay(list);
  ASSERT_GT(page_format().make_overlay(packed, list, overlay.data()), 0U);
  ASSERT_TRUE(page_format().repack(packed, overlay.data(), merged.data()));
  for (const std::string& each : {packed, merged}) {
    constexpr std::size_t kPackingAt = 41;
    EXPECT_EQ(each[kPackingAt], PackedNode::kPacking);
    const PackedNode node(each.data());
    std::vector<BitColumn> columns{node.layout().keys.above};
    for (int index = 0; index < node.layout().fields; ++index) {
      if (node.field(index).in_key == 0 && node.field(index - 1).in_key != 0) {
        columns.push_back(node.layout().payloads.above);
      }
      columns.push_back(node.field(index).column);
    }
    columns.push_back(node.layout().tail_ends);
    for (std::size_t next = columns[0].offset; const BitColumn& column : columns) {
      EXPECT_LE(column.form, BitColumn::Form::kSparse);
      EXPECT_EQ(column.offset, next);
      next += column.bytes(each.data(), node.count());
    }
  }
}

TEST(TightNode, SharesItsSymbolsInThePoolAndHasItsOwnOutside) {
  Accounts made(2, TxnId{1});
  const std::string packed = pack_after_others(made);
  ASSERT_EQ(tail_form_of(packed), TailForm::kSymbols);
  PageBuffer room;
  std::string_view held;
  for (int meetings = 0; meetings < 10; ++meetings) {
    held = page_format().share(packed, room.bytes);
  }
  ASSERT_EQ(tail_form_of(held), TailForm::kSharedSymbols);
  EXPECT_LT(held.size(), packed.size());
  std::string lent;
  page_format().append_standalone(held, lent);
  EXPECT_TRUE(lent == packed);

  std::string list;
  made.pay(list);
  std::string overlay(pages::kMostOverlayBytes, '\0');
  ASSERT_GT(page_format().make_overlay(held, list, overlay.data()), 0U);
  PageBuffer copy;
  page_format().expand(held, overlay.data(), copy.bytes);
  expect_same(made.page, copy);
  ASSERT_TRUE(page_format().repack(held, overlay.data(), copy.bytes));
  std::string stored(pages::kPageBytes, '\0');
  stored.resize(page_format().pack(copy.bytes, stored));
  EXPECT_EQ(tail_form_of(stored), TailForm::kSymbols);
  ASSERT_TRUE(unpack_node(stored, copy.bytes));
  expect_same(made.page, copy);

  std::string foreign(held);
  foreign[PackedNode::kHeaderBytes + sizeof(PackedNode::Layout) - 1] ^= 1;
  EXPECT_FALSE(PackedNode::is_sound(foreign));
}

TEST(TightNode, GivesShortCodesFromItsColumnsAsTheOverlayHasThem) {
  Wanted wanted{.lead = std::string(1, '\0')};
  wanted.add_up_to(18, Accounts::kCodeAt);
  wanted.start_at = 0;
  const auto code_in = [](const char* value) {
    return std::string(value + Accounts::kCodeAt, value + load<std::uint16_t>(value + 18));
  };
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    Accounts made(seed, TxnId{1});
    const std::string packed = pack_after_others(made);
    std::string overlay(pages::kMostOverlayBytes, '\0');
    ASSERT_GT(page_format().make_overlay(packed, {}, overlay.data()), 0U);
    PackedLeaf leaf(packed.data(), overlay.data());
    // One row gets another code, and one may get a longer one. Each is pending for half of the
    // seeds.
    for (const int slot : {7, 30}) {
      std::string value(value_of(made.node.payload(slot)));
      slot == 7 ? void(value.replace(Accounts::kCodeAt, 3, "CHF"))
                : store<std::uint16_t>(&value[18], Accounts::kCodeAt + 3 + seed / 2 % 2);
      std::string delta;
      append_delta(value_of(made.node.payload(slot)), value, delta);
      const LeafChange change{ChangeKind::kUpdate, slot, {TxnId{6}}, {}, delta};
      std::string encoded;
      change.encode(encoded);
      if (seed % 2 != 0 || !leaf.add_pending(change, encoded)) {
        change.apply(leaf);
      }
      change.apply(made.page.bytes);
    }
    std::string lent;
    ASSERT_TRUE(PackedNode(packed.data()).append_without_tails(wanted, lent));
    ASSERT_TRUE(PackedNode::is_sound(lent));
    EXPECT_LT(lent.size(), packed.size() / 4);
    const bool may_trim =
        PackedLeafView(packed.data(), overlay.data()).can_be_narrowed(wanted, TxnId{9});
    EXPECT_EQ(may_trim, seed % 4 != 2);
    for (const std::string& node : {packed, may_trim ? lent : packed}) {
      ColumnRun run;
      ASSERT_TRUE(run.try_take(node.data(), ColumnRun::Lasting::kYes, overlay.data(), 3,
                               made.node.count(), wanted, TxnId{9}));
      std::vector<std::uint64_t> ends(run.size());
      run.read_values(18, 2, ends);
      const char* const* values = run.read_variable(run.size(), {});
      for (std::size_t row = 0; row < run.size(); ++row) {
        ASSERT_EQ(std::string(values[row] + Accounts::kCodeAt, values[row] + (ends[row] & 0xFFFF)),
                  code_in(value_of(made.node.payload(3 + row)).data()));
      }
    }
  }
}

TEST(TightNode, SettlesOnlyLiveStampsBelowItsMarkAndKeepsTheirWriters) {
  Accounts made(3, TxnId{1});
  std::string packed = pack_after_others(made);
  std::string overlay(pages::kMostOverlayBytes, '\0');
  for (int merges = 0; merges < 80; ++merges) {
    SCOPED_TRACE(merges);
    std::string list;
    for (int left = 8; left > 0; --left) {
      made.pay(list, made.random() % 40 == 0 ? Stamp::kDeleted : Stamp::kOnSavedRow);
    }
    ASSERT_GT(page_format().make_overlay(packed, list, overlay.data()), 0U);
    const TxnId below = Accounts::writer_at(Lsn{raw(pages::page_lsn(made.page.bytes)) - 5});
    made.node.raise_settled(below);
    Node(overlay.data()).raise_settled(below);
    PageBuffer merged;
    ASSERT_TRUE(page_format().repack(packed, overlay.data(), merged.bytes));
    packed.assign(merged.bytes, PackedNode::length_if_packed(merged.bytes));
    for (const std::string& each : {packed, pack(made.page)}) {
      PageBuffer copy;
      ASSERT_TRUE(unpack_node(each, copy.bytes));
      ASSERT_TRUE(spelt_out(copy.bytes) == spelt_out(made.page.bytes));
      for (int slot = 0; auto [key, payload] : entries_of(made.page)) {
        if (const Stamp stamp = Stamp::of(payload); stamp.writer < below && !stamp.deleted()) {
          make_payload({stamp.writer}, std::string(value_of(payload)), payload);
        }
        ASSERT_EQ(NodeView(copy.bytes).payload(slot++), payload);
      }
    }
  }
  EXPECT_LE(packed.size(), pack(made.page).size() * 21 / 20);
}

// A row here is a lead, two numbers, two ends and two texts.
constexpr std::size_t kTextAt = 21;
void fill_with_rows(Node& node, std::uint64_t seed, std::mt19937_64& random) {
  node.reset(TreeId{20}, 0, {});
  node.raise_settled(tight_for(seed));
  for (std::string payload; node.free_bytes() > 600;) {
    std::string value(kTextAt, seed % 9 == 0 && random() % 30 == 0 ? '\2' : '\1');
    store(&value[1], random() >> seed % 64);
    store(&value[9], random() >> seed / 3 % 64);
    for (const std::size_t end_at : {17, 19}) {
      value += fmt::format("{:{}}", random() % 1000, 1 + random() % (seed % 5 == 0 ? 250 : 30));
      store<std::uint16_t>(&value[end_at], value.size());
    }
    make_payload({.writer = TxnId{5 + random() % 900}, .flags = random() % 9 == 0}, value, payload);
    const std::string tail(seed % 7 == 0 ? node.count() % 5 : 0, 'k');
    node.insert(node.count(), fmt::format("{:08}{}", node.count(), tail), payload);
  }
}

TEST(PackedNode, ATrimmedOneHasWhatIsWanted) {
  std::size_t bytes_before = 0;
  std::size_t bytes_after = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PageBuffer page{};
    Node node(page.bytes);
    fill_with_rows(node, seed, random);
    Wanted wanted{.lead = "\1"};
    wanted.add(9, 8);
    const std::size_t text = seed % 4 % 3;  // None, the first or the second.
    if (text != 0) {
      wanted.add(17, 2);
      wanted.add_up_to(15 + 2 * text, kTextAt);
      wanted.start_at = text == 1 ? 0 : 17;
    }
    const auto wanted_parts = [&](const PageBuffer& from) {
      Entries parts = entries_of(from);
      for (auto& [key, payload] : parts) {
        const std::string_view value = value_of(payload);
        const std::size_t start = text == 2 ? load<std::uint16_t>(&value[17]) : kTextAt;
        const std::size_t end = text != 0 ? load<std::uint16_t>(&value[wanted.end_at]) : 0;
        payload = fmt::format("{} {} {}", Stamp::of(payload).flags, value.substr(9, 8),
                              text != 0 ? value.substr(start, end - start) : "");
      }
      return parts;
    };
    const std::string packed = pack(page);
    std::string lent = "x";
    if (PackedNode(packed.data()).append_trimmed(wanted, lent)) {
      ASSERT_TRUE(PackedNode::is_sound(std::string_view(lent).substr(1)));
      PageBuffer copy;
      ASSERT_TRUE(PackedNode(&lent[1]).unpack(copy.bytes, 0, node.count(), &wanted));
      EXPECT_TRUE(wanted_parts(copy) == wanted_parts(page));
    }
    bytes_before += packed.size();
    bytes_after += lent == "x" ? packed.size() : lent.size();
  }
  EXPECT_LT(bytes_after, bytes_before * 0.85);
}

TEST(PackedNode, ANarrowCopyHasWhatIsWanted) {
  std::size_t cut_short = 0;
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    PageBuffer page{};
    Node node(page.bytes);
    fill_with_rows(node, seed, random);
    Wanted wanted{.lead = "\1"};
    const std::size_t number_at = 1 + seed % 2 * 8;
    wanted.add(number_at, 8);
    if (seed % 4 >= 2) {
      wanted.add_up_to(17, kTextAt);
    }
    const std::string packed = pack(page);
    const int first = random() % node.count();
    PageBuffer copy;
    ASSERT_TRUE(PackedNode(packed.data()).unpack(copy.bytes, first, node.count(), &wanted));
    for (int slot = first; const auto& [key, payload] : entries_of(copy)) {
      ASSERT_EQ(key, node.key(slot));
      const Stamp stamp = Stamp::of(node.payload(slot));
      EXPECT_EQ(Stamp::of(payload).flags, stamp.flags);
      EXPECT_LE(Stamp::of(payload).writer, stamp.writer);
      EXPECT_LE(stamp.writer, PackedNode(packed.data()).newest_writer());
      const std::string_view narrow = value_of(payload);
      const std::string_view whole = value_of(node.payload(slot++));
      EXPECT_EQ(narrow.substr(number_at, 8), whole.substr(number_at, 8));
      if (const std::size_t text = load<std::uint16_t>(&whole[17]) - kTextAt; wanted.end_at != 0) {
        EXPECT_EQ(narrow.substr(17, 2), whole.substr(17, 2));
        EXPECT_EQ(narrow.substr(kTextAt, text), whole.substr(kTextAt, text));
      }
      EXPECT_TRUE(whole[0] == '\1' || narrow == whole);
      cut_short += narrow.size() < whole.size() ? 1 : 0;
    }
  }
  EXPECT_GT(cut_short, 1000U);
}

TEST(PackedLeaf, TakesChangesAsANodeDoes) {
  for (std::uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomNode made(seed);
    const std::string packed = pack(made.page);
    if (packed.empty()) {
      continue;
    }
    std::string overlay(3 * pages::kPageBytes, 'x');
    ASSERT_GT(page_format().make_overlay(packed, {}, overlay.data()), 0U);
    PackedLeaf leaf(packed.data(), overlay.data());
    Node& node = made.node;
    while (made.random() % 100 != 0) {
      const std::string key(node.count() > 0 && made.random() % 2 == 0
                                ? node.key(made.random() % node.count())
                                : made.any_key());
      const auto [slot, exists] = leaf.find(key);
      ASSERT_EQ(slot, node.lower_bound(key));
      ASSERT_EQ(exists, node.holds(slot, key));
      std::string entry;
      std::size_t pending_bytes = 0;
      ASSERT_EQ(leaf.read(key, entry, pending_bytes), exists);
      ASSERT_TRUE(!exists || entry == key + std::string(node.payload(slot)));
      const std::string payload = made.any_payload();
      if (PackedLeaf::overlay_bytes(overlay.data()) + (exists ? leaf.bytes_to_reach(slot) : 0) +
              PackedLeaf::row_bytes(key.size(), payload.size()) >
          pages::kMostOverlayBytes) {
        break;
      }
      if (exists && payload.size() <= node.payload(slot).size() + node.free_bytes()) {
        ASSERT_EQ(leaf.payload(slot), node.payload(slot));
        leaf.replace(slot, payload);
        node.replace(slot, payload);
      } else if (!exists &&
                 NodeView::entry_bytes(key.size(), payload.size()) <= node.free_bytes()) {
        leaf.insert(slot, key, payload);
        node.insert(slot, key, payload);
      }
      ASSERT_EQ(NodeView(overlay.data()).free_bytes(), node.free_bytes());
    }
    PageBuffer copy;
    page_format().expand(packed, overlay.data(), copy.bytes);
    expect_same(made.page, copy);
  }
}

// Most changes flip a byte near the value's start, as an update of a number does. A delete
// keeps the value.
std::string make_queued_changes(RandomNode& made, bool keeps_tails, bool keeps_values) {
  std::string list;
  for (std::uint64_t step = 1; step <= 12; ++step) {
    const int slot = made.random() % made.node.count();
    const std::string_view old = value_of(made.node.payload(slot));
    std::string value(old);
    value[made.random() % (keeps_tails ? 4 : value.size())] ^= 1 << made.random() % 3;
    value.resize(!keeps_tails && made.random() % 8 == 0 ? value.size() - 1 : value.size());
    std::string delta;
    append_delta(old, keeps_values ? old : value, delta);
    const LeafChange change{
        made.random() % 2 == 0 ? ChangeKind::kUpdate : ChangeKind::kUpdateKeepingBase,
        slot,
        {TxnId{step}, 0, 0, 0, VersionAddress{step}},
        {},
        delta};
    std::string encoded;
    change.encode(encoded);
    const Lsn position = pages::page_lsn(made.page.bytes) + 1;
    pages::add_change(position, encoded, list);
    change.apply(made.page.bytes);
    store(made.page.bytes, position);
  }
  return list;
}

TEST(PackedLeaf, QueuedChangesShowInEveryWayOfReadingIt) {
  std::size_t repacked = 0;
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomNode made(seed);
    const std::string packed = pack(made.page);
    const Entries before = entries_of(made.page);
    if (packed.empty() || before.empty() ||
        std::ranges::any_of(before, [](const auto& entry) { return entry.second.size() < 48; })) {
      continue;
    }
    const std::string list = make_queued_changes(made, seed % 4 != 3, seed % 3 == 0);
    std::string overlay(3 * pages::kPageBytes, 'x');
    if (page_format().make_overlay(packed, list, overlay.data()) == 0) {
      continue;
    }
    PageBuffer copy;
    page_format().expand(packed, overlay.data(), copy.bytes);
    expect_same(made.page, copy);
    if (page_format().repack(packed, overlay.data(), copy.bytes)) {
      std::string stored(pages::kPageBytes, '\0');
      stored.resize(page_format().pack(copy.bytes, stored));
      ASSERT_TRUE(unpack_node(stored, copy.bytes));
      expect_same(made.page, copy);
      ++repacked;
    }
    PackedLeaf leaf(packed.data(), overlay.data());
    for (int slot = 0; const auto& [key, payload] : entries_of(made.page)) {
      std::string entry;
      std::size_t pending_bytes = 0;
      ASSERT_TRUE(leaf.read(key, entry, pending_bytes));
      PackedLeaf::finish_reading(key.size(), pending_bytes, entry);
      ASSERT_EQ(entry, key + payload);
      if (pending_bytes > 0 &&
          PackedLeaf::overlay_bytes(overlay.data()) + leaf.bytes_to_reach(slot) <=
              pages::kMostOverlayBytes) {
        ASSERT_EQ(leaf.payload(slot), payload);
      }
      ++slot;
    }
  }
  EXPECT_GT(repacked, 10U);
}

// Every other seed has no values, as an index has none.
TEST(PackedLeaf, MergingItAgainAndAgainKeepsItRightAndSmall) {
  for (std::uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto value_with = [&](std::int64_t balance) {
      std::string value;
      ByteWriter(value).fixed(std::uint32_t{7}).fixed(balance).bytes("a name and an address");
      return seed % 2 == 0 ? value : "";
    };
    PageBuffer page{};
    store(page.bytes + sizeof(Lsn), PageId{99});
    Node node(page.bytes);
    node.reset(TreeId{9}, 0, {});
    node.raise_settled(TxnId{seed / 2 % 2});
    std::string payload;
    for (int slot = 0; slot < 70; ++slot) {
      make_payload({TxnId{5}}, value_with(slot), payload);
      node.insert(slot, "account " + std::to_string(100 + slot), payload);
    }
    std::string packed = pack(page);
    std::string overlay(pages::kMostOverlayBytes, 'x');
    for (std::uint64_t position = 1; position < 600;) {
      std::string list;
      for (int left = 1 + random() % 8; left > 0; --left) {
        const int slot = random() % node.count();
        std::string delta;
        append_delta(value_of(node.payload(slot)), value_with(random() % 90'000 - 200 * seed),
                     delta);
        const Stamp stamp{TxnId{++position * 300}, 1, 0, 0, VersionAddress{position * 4096}};
        const LeafChange change{ChangeKind::kUpdate, slot, stamp, node.key(slot), delta};
        std::string encoded;
        change.encode(encoded);
        pages::add_change(Lsn{position}, encoded, list);
        change.apply(page.bytes);
        store(page.bytes, position);
      }
      PageBuffer copy;
      ASSERT_GT(page_format().make_overlay(packed, list, overlay.data()), 0U);
      ASSERT_TRUE(page_format().repack(packed, overlay.data(), copy.bytes));
      packed.assign(copy.bytes, PackedNode::length_if_packed(copy.bytes));
      ASSERT_TRUE(unpack_node(packed, copy.bytes));
      expect_same(page, copy);
      ASSERT_EQ(PackedNode(packed.data()).newest_writer(), TxnId{position * 300});
    }
    EXPECT_LE(packed.size(), pack(page).size() * 11 / 10);
  }
}

// AddressSanitizer sees any read or write past these buffers. A reader of torn bytes has the pool's
// slack behind them, and checks nothing first.
TEST(PackedNode, DamagedBytesStayWithinBounds) {
  std::size_t refused = 0;
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    RandomNode made(test::fuzz_seed(seed));
    const std::string intact = pack(made.page);
    const auto copy = std::make_unique<PageBuffer>();
    for (int round = 0; round < 60 && !intact.empty(); ++round) {
      std::vector<char> damaged(intact.begin(), intact.end());
      for (std::size_t flips = 1 + made.random() % 6; flips > 0; --flips) {
        const std::size_t reach = std::min<std::size_t>(damaged.size(), 64 << made.random() % 8);
        damaged[made.random() % reach] = static_cast<char>(made.random());
      }
      damaged.resize(round % 8 == 0 ? made.random() % damaged.size() : damaged.size());
      damaged.shrink_to_fit();
      if (const std::string_view bytes(damaged.data(), damaged.size());
          !PackedNode::is_of_format_3(bytes)) {
        refused += unpack_node(bytes, copy->bytes) ? 0 : 1;
      }

      damaged.resize(128 << 10, static_cast<char>(made.random()));
      const PackedLeafView leaf(damaged.data(), &damaged[made.random() % 2 * 40]);
      std::string entry;
      std::size_t pending_bytes = 0;
      leaf.read(made.node.count() > 0 ? made.node.key(0) : "", entry, pending_bytes);
      Wanted wanted;
      std::string columns;
      leaf.node().append_without_tails(wanted, columns);
      wanted.add_up_to(1 + made.random() % 20, 22);
      leaf.node().unpack(copy->bytes, leaf.node().find(made.any_key()).slot, leaf.node().count(),
                         round % 2 == 0 ? &wanted : nullptr);
    }
  }
  EXPECT_GT(refused, 1000U);
}

// A wish has no checksum, and its offsets say what the lender reads.
TEST(PackedNode, AFuzzedWishIsRefusedOrGetsASoundNode) {
  std::size_t trimmed = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(test::fuzz_seed(seed));
    PageBuffer page{};
    Node node(page.bytes);
    fill_with_rows(node, seed, random);
    const std::string packed = pack(page);
    Wanted wanted{.lead = "\1"};
    wanted.add_up_to(17 + seed % 2 * 2, kTextAt);
    wanted.start_at = seed % 2 * 17;
    const std::string intact = Wish{.tree = TreeId{20}, .wanted = wanted}.encode();
    for (int round = 0; round < 100; ++round) {
      log::is_undamaged([&] {
        const std::string damaged = test::mutated(intact, random);
        const Wish wish = Wish::decode(damaged);
        if (std::string lent;
            wish.wanted && PackedNode(packed.data()).append_trimmed(*wish.wanted, lent)) {
          EXPECT_TRUE(PackedNode::is_sound(lent));
          ++trimmed;
        }
      });
    }
  }
  EXPECT_GT(trimmed, 100U);
}

}  // namespace
}  // namespace baton::tree
