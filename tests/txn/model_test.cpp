// Random histories, judged by maps. Writers interleave, roll back and use savepoints; readers hold
// snapshots on the primary and on a replica; cleanup, checkpoints, restarts and power cuts fall in
// between.
#include <absl/hash/hash.h>

#include <deque>
#include <random>

#include "support/sim_disk.h"
#include "tree/forest.h"
#include "txn/harness.h"
#include "txn/stripes.h"

namespace baton::txn {
namespace {

using Changes = std::map<std::string, std::optional<std::string>>;

struct Shape {
  unsigned seed;
  std::size_t key_padding;
  std::size_t most_value_bytes;
  std::uint64_t keys;
  std::uint64_t old_snapshot_transactions = 1 << 17;
  bool keeps_edits_local = false;  // So that chains keep wide margins for long.
  pages::Packing packing = pages::Packing::kWhenShort;
  std::size_t memory_bytes = 6 << 20;
  bool cuts_power = false;
  bool starts_generations = false;  // For each reader, as for a snapshot that is kept.
  bool evicts_eagerly = false;
};

std::string differences(const Rows& got, const Rows& expected) {
  Rows differing;
  std::ranges::set_symmetric_difference(got, expected, std::inserter(differing, differing.end()));
  std::string text;
  for (const auto& [key, value] : differing) {
    const auto length = [&name = key](const Rows& rows) {
      return rows.contains(name) ? static_cast<int>(rows.at(name).size()) : -1;
    };
    text += fmt::format("{} has {} bytes for {}; ", testing::PrintToString(key.substr(0, 8)),
                        length(got), length(expected));
  }
  return text.substr(0, 2000);
}

class ModelTest : public StoreTest, public testing::WithParamInterface<Shape> {
 protected:
  struct Writer {
    std::unique_ptr<Client> client;
    Changes changes;
    std::vector<std::pair<Savepoint, Changes>> savepoints;
  };
  struct Reader {
    std::unique_ptr<Client> client;
    Rows expected;
  };

  void SetUp() override {
    options_.storage.memory_bytes = GetParam().memory_bytes;
    options_.storage.packing = GetParam().packing;
    options_.storage.evicts_eagerly = GetParam().evicts_eagerly;
    options_.old_snapshot_transactions = GetParam().old_snapshot_transactions;
    if (GetParam().cuts_power) {
      options_.storage.log_segment_bytes = 2 << 20;
      set_primary_disk(*primary_disk_);
      set_replica_disk(*replica_disk_);
    }
    start();
    plan_power_cut(*primary_disk_);
    plan_power_cut(*replica_disk_);
  }

  void TearDown() override {
    readers_.clear();
    writers_.clear();
    stop_both();
  }

  std::uint64_t below(std::uint64_t end) { return random_() % end; }
  std::string any_key() { return key_of(below(GetParam().keys), GetParam().key_padding); }

  Rows seen_by(const Writer& writer) const {
    Rows rows = committed_;
    for (const auto& [key, value] : writer.changes) {
      value ? void(rows[key] = *value) : void(rows.erase(key));
    }
    return rows;
  }

  std::optional<std::string> value_for(const Writer& writer, const std::string& key) const {
    if (const auto own = writer.changes.find(key); own != writer.changes.end()) {
      return own->second;
    }
    const auto found = committed_.find(key);
    return found == committed_.end() ? std::nullopt : std::optional(found->second);
  }

  void change(Writer& writer, const std::string& key, bool prefer_deleting) {
    if (std::ranges::any_of(writers_, [&](const Writer& other) {
          return &other != &writer && other.changes.contains(key);
        })) {
      ASSERT_EQ(writer.client->lock_row(key, LockMode::kUpdate, WaitPolicy::kNoWait),
                Outcome::kBusy);
      return;
    }
    std::optional<std::string> value = value_for(writer, key);
    ASSERT_EQ(writer.client->get(key), value);
    const std::string fresh(below(GetParam().most_value_bytes + 1), static_cast<char>(below(256)));
    if (!value) {
      ASSERT_EQ(writer.client->set(key, fresh), Outcome::kGone);
      if (!prefer_deleting) {
        ASSERT_TRUE(writer.client->put_new(key, fresh));
        writer.changes[key] = fresh;
      }
      return;
    }
    ASSERT_FALSE(writer.client->put_new(key, fresh));
    if (prefer_deleting || below(8) == 0) {
      ASSERT_EQ(writer.client->remove(key), Outcome::kDone);
      value.reset();
    } else if (GetParam().keeps_edits_local && value->size() > 4 && below(30) > 0) {
      value->replace(value->size() / 2, below(3), below(3), static_cast<char>(below(256)));
      ASSERT_EQ(writer.client->set(key, *value), Outcome::kDone);
    } else {
      value->empty() || below(2) == 0 ? void(value = fresh)
                                      : void(++(*value)[below(value->size())]);
      ASSERT_EQ(writer.client->set(key, *value), Outcome::kDone);
    }
    writer.changes[key] = value;
  }

  void write_some(Writer& writer) {
    const bool deleting = below(3) == 0;
    const std::uint64_t first = below(GetParam().keys);
    const std::uint64_t pattern = below(3);
    for (std::uint64_t i = 0, count = 1 + below(120); i < count && !HasFailure(); ++i) {
      const std::uint64_t number = pattern == 0   ? (first + i) % GetParam().keys
                                   : pattern == 1 ? below(GetParam().keys)
                                                  : below(2);  // Hot rows, with long chains.
      change(writer, key_of(number, GetParam().key_padding), deleting && pattern != 2);
    }
  }

  void step_writer() {
    if (writers_.size() < 3) {
      writers_.push_back({std::make_unique<Client>(primary(), tree_)});
    }
    const auto at = writers_.begin() + below(writers_.size());
    Writer& writer = *at;
    const std::uint64_t choice = below(20);
    if (choice < 10) {
      write_some(writer);
    } else if (choice < 12) {
      writer.savepoints.emplace_back(writer.client->savepoint(), writer.changes);
    } else if (choice < 14 && !writer.savepoints.empty()) {
      writer.savepoints.resize(1 + below(writer.savepoints.size()));
      writer.client->rollback_to(writer.savepoints.back().first, Rollback::kUser);
      writer.changes = writer.savepoints.back().second;
    } else if (choice < 15) {
      check(*writer.client, seen_by(writer));
    } else if (choice < 16) {
      writers_.erase(at);
    } else {
      writer.client->commit();
      committed_ = seen_by(writer);
      writers_.erase(at);
    }
  }

  void check(Client& client, const Rows& expected) {
    const View view = client.begin_statement(Intent::kRead);
    const auto direction = static_cast<Direction>(below(2));
    if (GetParam().packing == pages::Packing::kAlways) {
      check_stripes(view, expected);
    }
    if (below(2) == 0) {
      ASSERT_EQ(differences(scan_rows(view, tree_, {}, direction), expected), "");
      return;
    }
    const auto [lower, upper] =
        std::pair<std::string, std::string>(std::minmax(any_key(), any_key()));
    ASSERT_EQ(differences(scan_rows(view, tree_, {lower, upper}, direction),
                          Rows(expected.lower_bound(lower), expected.lower_bound(upper))),
              "");
    std::vector<std::string_view> keys{lower, upper};
    if (GetParam().packing == pages::Packing::kAlways) {  // The same rows, so that they are cached.
      keys.insert(keys.end(), favourites_.begin(), favourites_.end());
    }
    std::vector<std::optional<std::string_view>> values(keys.size());
    Arena arena;
    view.of(tree_).read_many(keys, arena, values);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const auto found = expected.find(std::string(keys[i]));
      ASSERT_EQ(values[i], found == expected.end() ? std::nullopt : std::optional(found->second));
    }
  }

  // What one view keeps of a steady stripe must be right for every other that finds it.
  void check_stripes(const View& view, const Rows& expected) {
    const Stripes stripes(view.of(tree_));
    for (auto stripe = stripes.at(""); stripe;
         stripe = stripe->upper ? stripes.at(*stripe->upper) : std::nullopt) {
      const auto end = stripe->upper ? expected.lower_bound(*stripe->upper) : expected.end();
      std::int64_t digest = 0;
      for (auto row = expected.lower_bound(stripe->lower); row != end; ++row) {
        digest ^= static_cast<std::int64_t>(absl::HashOf(*row));
      }
      if (const std::optional<SteadyStripe> steady = stripes.if_steady(*stripe); !steady) {
        Scan scan(view.of(tree_), {stripe->lower, stripe->upper}, Direction::kForward);
        while (!scan.next(SIZE_MAX).empty()) {
        }
        stripes.note_read(*stripe, scan);
      } else if (const auto note = steady->find(1)) {
        ASSERT_EQ(note->numbers[0], digest);
        ++notes_found_;
      } else {
        steady->keep(1, {{digest}}, {});
      }
    }
  }

  void step_reader() {
    if (below(4) == 0 || readers_.empty()) {
      catch_up();
      Store& store = below(2) == 0 ? primary() : replica();
      readers_.push_back(
          {std::make_unique<Client>(store, tree_, Isolation::kRepeatableRead), committed_});
      check(*readers_.back().client, committed_);
      if (GetParam().starts_generations) {
        primary().forest().versions.start_generation();
      }
    } else if (below(3) == 0) {
      readers_.pop_front();
    } else {
      const Reader& reader = readers_[below(readers_.size())];
      check(*reader.client, reader.expected);
    }
  }

  void clean_up() {
    catch_up();
    primary().hold_floor("replica", replica().oldest_xmin());
    primary().clean_up();
  }

  void restart() {
    readers_.clear();
    writers_.clear();
    catch_up();
    below(2) == 0 ? restart_primary() : restart_replica();
  }

  void step() {
    const std::uint64_t choice = below(200);
    if (choice < 140) {
      step_writer();
    } else if (choice < 185) {
      step_reader();
    } else if (choice < 195) {
      clean_up();
    } else if (choice < 199) {
      ASSERT_TRUE((below(2) == 0 ? primary() : replica()).storage().checkpoint_now(kNever));
    } else {
      restart();
    }
  }

  void plan_power_cut(test::SimDisk& disk) {
    if (GetParam().cuts_power) {
      disk.plan_power_cut(static_cast<int>(below(500)), random_());
    }
  }

  // The power may fail in any write, sync or change of a name: in a commit, a checkpoint, an
  // eviction or the recovery from the last cut. The step runs on to its end, and is then forgotten.
  // A cut that has not come by itself comes between two steps.
  void step_until_power_fails(int number) {
    const Rows acknowledged = committed_;
    step();
    if (primary_disk_->power_was_cut() || number % 200 == 0) {
      return_to_primarys_cut(acknowledged);
    } else if (replica_disk_->power_was_cut() || number % 200 == 100) {
      readers_.clear();
      restart_replica();
      use_for_replica(replica_disk_->take_power_cut());
    }
  }

  void use_for_replica(std::unique_ptr<test::SimDisk> disk) {
    replica_disk_ = std::move(disk);
    set_replica_disk(*replica_disk_);
    plan_power_cut(*replica_disk_);
  }

  void return_to_primarys_cut(const Rows& acknowledged) {
    TearDown();
    primary_disk_ = primary_disk_->take_power_cut();
    set_primary_disk(*primary_disk_);
    plan_power_cut(*primary_disk_);
    use_for_replica(std::make_unique<test::SimDisk>());  // The old one has log from after the cut.
    restart_primary();
    const Rows recovered = Client(primary(), tree_).rows();
    if (recovered != committed_) {  // The last step's commit is wholly there, or wholly gone.
      ASSERT_EQ(differences(recovered, acknowledged), "");
      committed_ = acknowledged;
    }
  }

  std::unique_ptr<test::SimDisk> primary_disk_ = std::make_unique<test::SimDisk>();
  std::unique_ptr<test::SimDisk> replica_disk_ = std::make_unique<test::SimDisk>();
  std::mt19937_64 random_{GetParam().seed};
  const std::vector<std::string> favourites_ = [] {
    std::vector<std::string> keys(100);
    for (std::size_t index = 0; index < keys.size(); ++index) {
      keys[index] = key_of(index * index / 2, GetParam().key_padding);
    }
    return keys;
  }();
  Rows committed_;
  int notes_found_ = 0;
  std::deque<Writer> writers_;
  std::deque<Reader> readers_;
};

TEST_P(ModelTest, EverySnapshotMatchesTheModel) {
  for (int number = 1; number <= 1500 && !HasFailure(); ++number) {
    GetParam().cuts_power&& number < 1300 ? step_until_power_fails(number) : step();
  }
  readers_.clear();
  writers_.clear();
  EXPECT_GT(allocated_pages(), 3U);
  if (GetParam().packing == pages::Packing::kAlways) {
    check(*std::make_unique<Client>(primary(), tree_), committed_);
    EXPECT_GT(primary().storage().tally().pages_packed, 0U);
    EXPECT_GT(notes_found_, 0);
  }

  // With everything deleted, nothing is left but the root.
  Client client(primary(), tree_);
  for (const auto& [key, value] : committed_) {
    ASSERT_EQ(client.remove(key), Outcome::kDone);
  }
  client.commit();
  // A large rollback, and what a power cut left open, are undone in the background.
  while (true) {
    Transaction orphans(primary());
    const Snapshot now = orphans.newest_view().snapshot();
    if (now.xmin() == now.xmax) {
      break;
    }
    orphans.await_oldest_writer(now.xmax);
  }
  primary().release_floor("replica");
  std::string holders;
  for (const HorizonHolder& each : primary().horizon_holders()) {
    holders += each.owner + "; ";
  }
  primary().clean_up();
  EXPECT_EQ(allocated_pages(), 1U) << "the horizon was held by " << holders;
  EXPECT_EQ(primary().retained_bytes(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Shapes, ModelTest,
                         testing::Values(Shape{1, 0, 40, 6000}, Shape{2, 0, 400, 3000},
                                         Shape{3, 600, 200, 1500}, Shape{4, 1992, 4000, 400},
                                         Shape{5, 1200, 10, 1200}, Shape{6, 0, 4000, 1500},
                                         Shape{7, 0, 400, 600, 0, true},
                                         Shape{8, 900, 1500, 150, 3, true},
                                         Shape{9, 900, 2, 300, 2}),
                         [](const auto& shape) { return fmt::format("seed{}", shape.param.seed); });

Shape with_generations(Shape shape) {
  shape.starts_generations = true;
  return shape;
}

INSTANTIATE_TEST_SUITE_P(Generations, ModelTest,
                         testing::Values(with_generations({15, 900, 400, 100, 0, true}),
                                         with_generations({16, 900, 1500, 150, 3, true}),
                                         with_generations({17, 1900, 60, 60, 0})),
                         [](const auto& shape) { return fmt::format("seed{}", shape.param.seed); });

Shape with_filters(Shape shape) {
  shape.evicts_eagerly = true;
  return shape;
}

INSTANTIATE_TEST_SUITE_P(Filters, ModelTest,
                         testing::Values(with_filters({18, 300, 60, 5000}),
                                         with_filters({19, 0, 400, 9000, 3, true}),
                                         with_filters({20, 300, 60, 3000, 3, true,
                                                       pages::Packing::kAlways, 6 << 20, true})),
                         [](const auto& shape) { return fmt::format("seed{}", shape.param.seed); });

// The same histories with leaves in each form, in a pool that they overflow.
std::vector<Shape> shapes_in_each_form() {
  using enum pages::Packing;
  std::vector<Shape> shapes;
  for (const pages::Packing packing : {kNever, kWhenShort, kAlways}) {
    shapes.push_back({10, 0, 400, 9000, 1 << 17, false, packing, 2 << 20});
    shapes.push_back({11, 300, 60, 5000, 3, true, packing, 2 << 20});
  }
  return shapes;
}

INSTANTIATE_TEST_SUITE_P(Forms, ModelTest, testing::ValuesIn(shapes_in_each_form()),
                         [](const auto& shape) {
                           return fmt::format("seed{}_packing{}", shape.param.seed,
                                              raw(shape.param.packing));
                         });

INSTANTIATE_TEST_SUITE_P(
    PowerCuts, ModelTest,
    testing::Values(Shape{12, 0, 400, 3000, 1 << 17, false, pages::Packing::kWhenShort, 2 << 20,
                          true},
                    Shape{13, 300, 60, 3000, 3, true, pages::Packing::kAlways, 2 << 20, true},
                    Shape{14, 1200, 2000, 400, 3, false, pages::Packing::kNever, 6 << 20, true}),
    [](const auto& shape) { return fmt::format("seed{}", shape.param.seed); });

}  // namespace
}  // namespace baton::txn
