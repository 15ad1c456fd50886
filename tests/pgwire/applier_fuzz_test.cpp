// Damaged pgoutput may stop a subscription, but never the node, and never inside a transaction.
#include <gtest/gtest.h>

#include <random>

#include "sql/session/session.h"
#include "sql/session/subscriptions/applier.h"
#include "stream/pgoutput.h"
#include "support/fuzzing.h"
#include "support/temp_dir.h"

namespace baton::sql::subscriptions {
namespace {

using stream::put_integer;
using Texts = std::vector<std::string>;

std::string relation_message(Oid oid, const std::string& name, const Texts& columns,
                             std::size_t keys) {
  std::string out = "R";
  put_integer(oid, out);
  out += std::string("public") + '\0' + name + '\0' + (keys == columns.size() ? 'f' : 'd');
  put_integer<std::uint16_t>(columns.size(), out);
  for (std::size_t i = 0; i < columns.size(); ++i) {
    out += static_cast<char>(i < keys) + columns[i] + '\0';
    put_integer<std::uint32_t>(raw(types::TypeId::kInt4), out);
    put_integer<std::int32_t>(-1, out);
  }
  return out;
}

std::string row_part(char kind, const Texts& values) {
  std::string out(1, kind);
  put_integer<std::uint16_t>(values.size(), out);
  for (const std::string& value : values) {
    out += value == "null" ? 'n' : value == "unchanged" ? 'u' : 't';
    if (out.back() == 't') {
      put_integer<std::uint32_t>(value.size(), out);
      out += value;
    }
  }
  return out;
}

std::string change_message(char kind, Oid oid, const std::string& rows) {
  std::string out(1, kind);
  put_integer(oid, out);
  return out + rows;
}

// Its first and last changes each add a row to `marks`.
Texts transaction_at(std::uint64_t commit) {
  std::string begin = "B";
  put_integer(commit, begin);
  begin.append(12, '\0');
  std::string end("C\0", 2);
  for (const std::uint64_t field : {commit, commit + 1, commit}) {
    put_integer(field, end);
  }
  const std::string id = std::to_string(commit);
  const Texts row = {id, "1.50", "2027-01-01 12:00:00+00", "{a,NULL}", R"({"n": [1]})", id};
  const Texts key = {id, "null", "null", "null", "null", "null"};
  const Texts moved = {"-" + id, "2", "infinity", "{}", "unchanged", "null"};
  const std::string mark = change_message('I', 1, row_part('N', {id}));
  return {begin,
          relation_message(1, "marks", {"n"}, 0),
          mark,
          relation_message(2000, "keyed", {"id", "amount", "at", "tags", "doc", "name"}, 1),
          relation_message(3000, "keyless", {"n", "note"}, 2),
          change_message('I', 2000, row_part('N', row)),
          change_message('U', 2000, row_part('N', row)),
          change_message('U', 2000, row_part('K', key) + row_part('N', moved)),
          change_message('D', 2000, row_part('K', moved)),
          change_message('I', 3000, row_part('N', {"1", id})),
          change_message('U', 3000, row_part('O', {"1", id}) + row_part('N', {"2", "null"})),
          commit % 64 == 0 ? change_message('T', 1, change_message(2, 3000, ""))
                           : change_message('D', 3000, row_part('O', {"2", "null"})),
          relation_message(1, "marks", {"n"}, 0),
          mark,
          end};
}

void damage(Texts& messages, std::mt19937& random) {
  const auto inner = [&] { return 3 + random() % (messages.size() - 6); };
  std::string& target = random() % 10 == 0 ? messages.back() : messages[inner()];
  const std::size_t at = random() % (target.size() + 1);
  const std::string_view likely("nutbKONIUD\0\1\2\xff", 14);
  switch (random() % 5) {
    case 0:
      target.resize(at);
      break;
    case 1:
      target.replace(at, 1, 1, static_cast<char>(random()));
      break;
    case 2:
      target.replace(at, 1, 1, likely[random() % likely.size()]);
      break;
    case 3:
      target.insert(at, messages[inner()].substr(0, random() % 9));
      break;
    default:
      target = messages[inner()];
  }
}

class ApplierFuzz : public testing::TestWithParam<int> {};

TEST_P(ApplierFuzz, EachTransactionIsAppliedWholeOrRefused) {
  const test::TempDir dir;
  const auto store =
      txn::Store::open_standalone({.storage = {.dir = dir.path(), .memory_bytes = 64 << 20}});
  Engine engine(*store, {});
  NoClient client;
  Session(engine, client, {}).run(R"(
      CREATE TABLE marks (n bigint);
      CREATE TABLE keyed (id int PRIMARY KEY, amount numeric(9,2), at timestamptz, tags text[],
                          doc jsonb, name text UNIQUE, own serial);
      CREATE TABLE keyless (n int, note text) PARTITION BY LIST (n);
      CREATE TABLE one PARTITION OF keyless FOR VALUES IN (1);
      CREATE TABLE others PARTITION OF keyless DEFAULT;
      CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false))");
  const catalog::CatalogPtr catalog =
      engine.catalogs.committed(txn::Transaction(*store).newest_view());
  stream::TableStarts starts;
  for (const catalog::TablePtr& table : catalog->tables()) {
    starts[table->oid] = stream::kWithoutCopy;
  }

  std::mt19937 random(test::fuzz_seed(GetParam()));
  std::size_t applied = 0;
  constexpr std::uint64_t kRounds = 300;
  for (std::uint64_t round = 1; round <= kRounds; ++round) {
    SubscriberSession session(engine, *catalog->subscriptions().begin());
    SourceWatch sources(session);
    Applier applier(session, {}, starts, sources);
    for (const std::string& message : transaction_at(round * 8 - 4)) {
      applier.take(message);
    }
    ++applied;
    Texts damaged = transaction_at(round * 8);
    damage(damaged, random);
    try {
      for (const std::string& message : damaged) {
        applier.foresee(message);
        applier.take(stream::input::decode_frame(std::string(25, 'w') + message).message);
      }
      applied += applier.is_in_transaction() ? 0 : 1;
    } catch (const SqlError& error) {
      ASSERT_FALSE(error.ends_session || error.state.code.starts_with("XX")) << error.message;
    }
    applier.give_up();
    Session(engine, client, {}).run("DELETE FROM keyed");
  }
  EXPECT_GT(applied, kRounds);
  EXPECT_LT(applied, 2 * kRounds);
  Session(engine, client, {})
      .run(fmt::format(R"(DO $$ BEGIN
      ASSERT (SELECT count(DISTINCT n) = {0} AND count(*) = 2 * {0} FROM marks);
      ASSERT (SELECT baton_check('keyed') = '{{}}'); END $$)",
                       applied));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ApplierFuzz, testing::Range(1, 5));

}  // namespace
}  // namespace baton::sql::subscriptions
