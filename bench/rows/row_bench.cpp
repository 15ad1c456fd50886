// Times the row format and sequences alone, on rows shaped like the night's accounts.
//
//   row_bench DIR
#include <fmt/core.h>

#include <array>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "catalog/row_encoder.h"
#include "catalog/row_reader.h"
#include "txn/store.h"

namespace baton::catalog {
namespace {

using types::TypeId;
using types::Value;

constexpr std::size_t kRows = 100;  // About one leaf.
constexpr std::size_t kRounds = 100'000;
constexpr ColumnPosition kBalance = 5;
constexpr ColumnPosition kUpdatedAt = 6;
constexpr ColumnPosition kProfile = 7;

template <typename Action>
void report(std::string_view what, std::size_t operations, Action action) {
  const Deadline start = Clock::now();
  action();
  const std::chrono::duration<double, std::nano> spent = Clock::now() - start;
  fmt::print("{:44} {:7.2f} ns\n", what, spent.count() / operations);
}

Table accounts() {
  const types::Type money = types::with_modifiers(TypeId::kNumeric, std::array{18, 2});
  return {.columns = {{"id", TypeId::kInt8},
                      {"owner", TypeId::kText},
                      {"region", TypeId::kInt4},
                      {"currency", TypeId::kBpchar},
                      {"opening_balance", money},
                      {"balance", money},
                      {"updated_at", TypeId::kTimestampTz},
                      {"profile", TypeId::kText}},
          .indexes = {{.parts = {{.column = 0, .type = TypeId::kInt8, .nullable = false}},
                       .constraint = IndexConstraint::kPrimaryKey}}};
}

void time_decoding(const Table& table, std::span<const txn::Entry> entries,
                   const WriteContext& context, const std::vector<ColumnPosition>& columns) {
  RowReader reader(table, columns);
  std::vector<Value> values(kRows * columns.size());
  std::vector<Value*> out;
  out.reserve(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    out.push_back(&values[i * kRows]);
  }
  const std::size_t cells = kRounds * values.size();
  report(fmt::format("decode {} of 8 columns, by batch, a column", columns.size()), cells, [&] {
    for (std::size_t round = 0; round < kRounds; ++round) {
      reader.read_batch(entries, context.view, context.arena, out);
    }
  });
  CHECK(values.back().as_bytes().size() == 160 || values.back().as_int() == 99, "wrong value");
  report(fmt::format("decode {} of 8 columns, by row, a column", columns.size()), cells, [&] {
    for (std::size_t i = 0; i < kRounds * kRows; ++i) {
      reader.read(entries[i % kRows], context.view, context.arena, values.data());
    }
  });
}

void time_rows(const WriteContext& context) {
  const Table table = accounts();
  const std::string profile(160, 'p');
  std::array row{Value::of_int(0),       Value::of_bytes("Ada Lovelace"), Value::of_int(7),
                 Value::of_bytes("EUR"), Value::of_decimal(0, 2),         Value::of_decimal(0, 2),
                 Value::of_int(0),       Value::of_bytes(profile)};
  RowEncoder encoder(table);
  std::vector<txn::Entry> entries;
  for (std::size_t id = 0; id < kRows; ++id) {
    row[0] = Value::of_int(id);
    row[kBalance] = Value::of_decimal(id, 2);
    const txn::Entry entry = encoder.encode(context, row);
    entries.push_back({context.arena.copy(entry.key), context.arena.copy(entry.value)});
  }
  time_decoding(table, entries, context, {kBalance});
  time_decoding(table, entries, context, table.live_columns());

  const auto time_each = [&](std::string_view what, auto action) {
    report(what, kRounds * kRows, [&] {
      for (std::size_t i = 0; i < kRounds * kRows; ++i) {
        action(entries[i % kRows]);
      }
    });
  };
  time_each("encode a row", [&](const txn::Entry& /*old*/) { encoder.encode(context, row); });
  time_each("update two fixed columns", [&](const txn::Entry& old) {
    encoder.encode_changed(context, old, context.view, old.key, std::array{kBalance, kUpdatedAt},
                           std::span(row).subspan(kBalance, 2));
  });
  time_each("update a text column", [&](const txn::Entry& old) {
    encoder.encode_changed(context, old, context.view, old.key, std::array{kProfile},
                           std::span(row).subspan(kProfile));
  });
}

void time_counter(txn::Store& store, unsigned threads) {
  constexpr std::size_t kValues = 8'000'000;
  Counter counter{CounterId{threads}};
  report(fmt::format("take a value, {} threads on one counter", threads), kValues, [&] {
    std::vector<std::jthread> takers(threads);
    for (std::jthread& taker : takers) {
      taker = std::jthread([&] {
        txn::Transaction transaction(store);
        for (std::size_t i = 0; i < kValues / threads; ++i) {
          next_row_number(transaction, counter);
        }
      });
    }
  });
  txn::Transaction transaction(store);
  CHECK(next_row_number(transaction, counter) == kValues + 1, "a value was repeated or skipped");
}

void run(const std::filesystem::path& dir) {
  const auto store = txn::Store::open_standalone({.storage = {.dir = dir}});
  Manager manager({});
  txn::Transaction transaction(*store);
  Session session(manager, transaction);
  Arena arena;
  time_rows({session, transaction.newest_view(), arena, types::Context()});
  time_counter(*store, 1);
  time_counter(*store, 8);
}

}  // namespace
}  // namespace baton::catalog

int main(int argc, char** argv) {
  if (argc != 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: row_bench DIR, which must not exist yet\n");
    return 2;
  }
  baton::catalog::run(argv[1]);
  std::filesystem::remove_all(argv[1]);
}
