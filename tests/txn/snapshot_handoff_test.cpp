// Exporter to importer, and the primary's cleanup to a replica's readers.
#include <gmock/gmock.h>

#include "txn/harness.h"

namespace baton::txn {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Isolation kRepeatable = Isolation::kRepeatableRead;

std::string detail_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const SqlError& error) {
    return fmt::format("{} {}", error.state.code, error.detail);
  }
  return "none";
}

class HandoffTest : public StoreTest {
 protected:
  void SetUp() override {
    start();
    fill(0, kRows);
    before_ = Client(primary(), tree_).rows();
  }

  // Deletes half of the rows and changes the rest.
  void churn() {
    remove_range(0, kRows / 2);
    Client client(primary(), tree_);
    for (std::uint64_t number = kRows / 2; number < kRows; ++number) {
      client.set(key_of(number), "changed");
    }
    client.commit();
  }

  static constexpr std::uint64_t kRows = 2000;
  Rows before_;
};

TEST_F(HandoffTest, AnImporterOutlivesTheExporterOnAnyNode) {
  catch_up();
  for (Store* from : {&primary(), &replica()}) {
    for (Store* to : {&primary(), &replica()}) {
      Client exporter(*from, tree_, kRepeatable);
      const std::string token = exporter.export_token();
      const Rows exported = exporter.rows();
      Client writer(primary(), tree_);
      writer.set(key_of(1), token);
      writer.commit();
      catch_up();
      Client importer(*to, tree_, kRepeatable);
      importer.import_snapshot(token);
      exporter.commit();
      primary().hold_floor("replica", replica().oldest_xmin());
      primary().clean_up();
      catch_up();
      EXPECT_EQ(importer.rows(), exported);
    }
  }
}

TEST_F(HandoffTest, AnImporterDoesNotSeeAWriterThatWasOpenAtTheExport) {
  Client open(primary(), tree_);
  open.set(key_of(1), "open");
  fill(kRows, kRows + 1);
  Client exporter(primary(), tree_, kRepeatable);
  const std::string token = exporter.export_token();
  open.commit();
  Client importer(primary(), tree_, kRepeatable);
  importer.import_snapshot(token);
  EXPECT_EQ(importer.get(key_of(1)), "1");
  EXPECT_TRUE(importer.get(key_of(kRows)));
}

TEST_F(HandoffTest, BadTokensAreRefusedWithTheCause) {
  Client exporter(primary(), tree_, kRepeatable);
  const std::string token = exporter.export_token();
  const auto refusal = [&](Store& store, const std::string& text) {
    return detail_of([&] { Client(store, tree_, kRepeatable).import_snapshot(text); });
  };
  EXPECT_THAT(refusal(primary(), "00000003-0000001B-1"), HasSubstr("22023 It is not a whole"));
  std::string altered = token;
  altered[17] = altered[17] == 'A' ? 'B' : 'A';
  EXPECT_THAT(refusal(primary(), altered), HasSubstr("22023 It was altered"));

  const test::TempDir elsewhere;
  const auto foreign = Store::open_standalone({.storage = {.dir = elsewhere.path()}});
  EXPECT_THAT(refusal(*foreign, token), HasSubstr("22023 It was exported by another cluster"));

  exporter.commit();
  churn();
  primary().clean_up();
  EXPECT_THAT(refusal(primary(), token), HasSubstr("42704"));

  exporter.begin(kRepeatable);
  exporter.put_new("written", "");
  EXPECT_EQ(state_of([&] { exporter.export_token(); }), "25001");
}

// The horizon scan is parked after each of its steps in turn, while an import runs and the
// exporter, which has no ID, ends.
TEST_F(HandoffTest, AnImportRacingTheExportersEndAndTheHorizonIsExactOrRefused) {
  for (int steps = 0; steps < 32; ++steps) {
    auto exporter = std::make_unique<Client>(primary(), tree_, kRepeatable);
    const std::string token = in_background([&] { return exporter->export_token(); }).get();
    const std::optional<std::string> exported = exporter->get(key_of(1));
    Client writer(primary(), tree_);
    writer.set(key_of(1), token);
    writer.commit();

    Client importer(primary(), tree_, kRepeatable);
    Gate scan("pins.horizon_passed_shard", steps);
    auto cleanup = in_background([&] { primary().clean_up(); });
    scan.wait_until_reached();
    auto handoff = in_background([&] {
      std::string state = state_of([&] { importer.import_snapshot(token); });
      exporter.reset();
      return state;
    });
    handoff.wait_for(20ms);  // Lets it finish, if the scan does not exclude it.
    scan.resume();
    cleanup.get();
    const std::string state = handoff.get();
    primary().clean_up();
    if (state == "none") {
      ASSERT_EQ(importer.get(key_of(1)), exported);
    } else {
      ASSERT_EQ(state, "42704");
    }
  }
}

TEST_F(HandoffTest, AnImportThatCleanupOvertakesIsRefused) {
  Client exporter(primary(), tree_, kRepeatable);
  const std::string token = exporter.export_token();
  Gate importing("pins.before_import");
  auto importer = in_background([&] {
    return state_of([&] { Client(primary(), tree_, kRepeatable).import_snapshot(token); });
  });
  importing.wait_until_reached();
  exporter.commit();
  churn();
  primary().clean_up();
  importing.resume();
  EXPECT_EQ(importer.get(), "42704");
}

TEST_F(HandoffTest, AReplicaRefusesAnImportThatThePrimaryCannotConfirm) {
  replica().set_pin_confirmer([&](TxnId xmin) { return primary().hold_floor("replica", xmin); });
  const std::string token = Client(primary(), tree_, kRepeatable).export_token();
  catch_up();
  churn();
  primary().clean_up();  // The replica has not heard of this floor.
  EXPECT_EQ(state_of([&] { Client(replica(), tree_, kRepeatable).import_snapshot(token); }),
            "42704");
}

TEST_F(HandoffTest, FeedbackKeepsAReplicasSnapshotAndNamesItsHolder) {
  catch_up();
  Client reader(replica(), tree_, kRepeatable);
  reader.get(key_of(0));
  primary().hold_floor("r1", replica().oldest_xmin());
  churn();
  primary().clean_up();
  catch_up();
  EXPECT_EQ(reader.rows(), before_);
  const HorizonHolder holder = primary().horizon_holders().at(0);
  EXPECT_EQ(holder.owner, "replica r1");
  EXPECT_GT(holder.retained_bytes, 0U);

  primary().release_floor("r1");
  primary().clean_up();
  EXPECT_EQ(primary().retained_bytes(), 0U);
}

TEST_F(HandoffTest, WithoutFeedbackAReaderIsRevokedWhereverItIsParked) {
  for (const char* point : {"scan.before_leaf", "descent.before_child", "descent.before_leaf_copy",
                            "view.before_version"}) {
    SCOPED_TRACE(point);
    catch_up();
    Client reader(replica(), tree_, kRepeatable);
    reader.get(key_of(0));
    remove_range(0, kRows);
    catch_up();
    Gate parked(point);
    auto result = in_background([&] { return detail_of([&] { reader.rows(); }); });
    parked.wait_until_reached();
    primary().clean_up();
    catch_up();
    parked.resume();
    EXPECT_THAT(result.get(), HasSubstr("40001 This replica's lease lapsed"));
    EXPECT_EQ(state_of([&] { reader.get(key_of(0)); }), "40001");
    fill(0, kRows);
  }
}

TEST_F(HandoffTest, TheRetentionLimitEndsOnlyTheOldestSnapshotsOnEveryNode) {
  options_.retention_bytes = 2 * pages::kPageBytes;
  restart_primary();
  primary().clean_up();
  catch_up();
  Client forgotten(primary(), tree_, kRepeatable);
  Client forgotten_on_replica(replica(), tree_, kRepeatable);
  forgotten.get(key_of(0));
  forgotten_on_replica.get(key_of(0));
  primary().hold_floor("r1", replica().oldest_xmin());
  churn();
  Client recent(primary(), tree_, kRepeatable);
  const Rows rows = recent.rows();
  fill(0, 10);
  primary().clean_up();
  catch_up();

  EXPECT_LE(primary().retained_bytes(), options_.retention_bytes);
  EXPECT_EQ(recent.rows(), rows);
  for (Client* client : {&forgotten, &forgotten_on_replica}) {
    EXPECT_THAT(detail_of([&] { client->rows(); }),
                testing::ContainsRegex("40001 .* retention limit"));
  }
}

// Each thread has a page of versions open. This one's was opened early, and is written to late.
TEST_F(HandoffTest, ALongIdleThreadsWriteDoesNotMakeARecentSnapshotLookOld) {
  options_.retention_bytes = 4 << 20;
  restart_primary();
  const auto rewrite = [&](int times) {
    Client writer(primary(), tree_);
    for (int time = 0; time < times; ++time) {
      writer.set(key_of(1), std::string(1000, static_cast<char>('a' + time % 26)));
    }
    writer.commit();
  };
  Client forgotten(primary(), tree_, kRepeatable);
  forgotten.get(key_of(0));
  rewrite(1);
  in_background([&] { rewrite(2500); }).get();
  Client recent(primary(), tree_, kRepeatable);
  const Rows rows = recent.rows();
  rewrite(2500);
  primary().clean_up();

  EXPECT_THAT(detail_of([&] { forgotten.rows(); }), HasSubstr("retention limit"));
  EXPECT_EQ(recent.rows(), rows);
}

TEST_F(HandoffTest, TheRetentionLimitEndsAForgottenWriter) {
  options_.retention_bytes = 2 * pages::kPageBytes;
  restart_primary();
  std::latch written(1);
  auto session = in_background([&] {
    Client forgotten(primary(), tree_);
    forgotten.put_new("forgotten", "");
    written.count_down();
    return detail_of([] { runtime::sleep_for(1h, runtime::Interruptible::kYes); });
  });
  written.wait();
  churn();
  Client bystander(primary(), tree_, kRepeatable);
  const Rows rows = bystander.rows();
  primary().clean_up();
  EXPECT_THAT(session.get(), HasSubstr("retention limit"));
  primary().clean_up();
  EXPECT_EQ(bystander.rows(), rows);
  bystander.commit();
  primary().clean_up();
  EXPECT_EQ(primary().retained_bytes(), 0U);
}

}  // namespace
}  // namespace baton::txn
