// Random interleaved transactions, judged by a model. A change here is a shape's ID and then text.
#include "stream/commit_reader.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/error.h"
#include "support/temp_dir.h"
#include "txn/store.h"
#include "txn/transaction.h"

namespace baton::stream {
namespace {

using Changes = std::vector<std::string>;
using Commits = std::map<Lsn, Changes>;

txn::ChangeShapePtr shape_named(const std::string& name) {
  const catalog::Catalog catalog({}, "baton", nullptr);
  return catalog::StreamShape::describe(catalog, {.schema = catalog::kPublicSchema, .name = name});
}

class Writer {
 public:
  explicit Writer(txn::Store& store) : transaction_(store) {}

  void change(const std::string& table, const std::string& text) {
    if (transaction_.id() == TxnId{}) {
      transaction_.create_tree();  // Any write gives it an ID.
    }
    const txn::ChangeShapePtr shape = shape_named(table);
    std::string change;
    ByteWriter(change).fixed(shape->id).bytes(text);
    transaction_.name_shape(shape);
    transaction_.log_change(change);
    changes_.push_back(table + text);
  }
  void set_savepoint() { savepoints_.emplace_back(transaction_.savepoint(), changes_.size()); }
  void roll_back_to_savepoint() {
    if (!savepoints_.empty()) {
      transaction_.rollback_to(savepoints_.back().first, txn::Rollback::kUser);
      changes_.resize(savepoints_.back().second);
      savepoints_.pop_back();
    }
  }
  void end(bool commits, Commits& model) {
    if (!commits) {
      transaction_.rollback();
    } else if (const Lsn position = transaction_.commit(); !changes_.empty()) {
      model[position] = changes_;
    }
    changes_.clear();
    savepoints_.clear();
  }

 private:
  txn::Transaction transaction_;
  Changes changes_;
  std::vector<std::pair<txn::Savepoint, std::size_t>> savepoints_;
};

class Collector final : public ChangeSink {
 public:
  Collector(log::Log& log, Lsn restart, Lsn after) : log_(log), reader_(log, restart, after) {}

  // Reads on to the end, or through the next `most` commits.
  Commits read(std::size_t most = SIZE_MAX) {
    most_ = most;
    while (reader_.read(log_.saved(), *this)) {
      if (looks_ % 5 == 0) {
        reader_.let_log_go();
      }
    }
    return std::exchange(commits_, {});
  }
  CommitReader& reader() { return reader_; }

 private:
  // Now and then, so that commits are given in several steps.
  bool is_full() const override { return ++looks_ % 7 == 0; }
  void change(const Commit& commit, Lsn position, std::string_view change) override {
    EXPECT_LT(position, commit.position);
    EXPECT_TRUE(positions_.insert(position).second) << "two changes share a position";
    ByteReader in(change);
    const std::string table = reader_.shape(in.fixed<std::uint64_t>()).name;
    EXPECT_TRUE(commits_.empty() || commits_.rbegin()->first <= commit.position);
    commits_[commit.position].push_back(table + std::string(in.rest()));
  }
  bool end(const Commit& /*commit*/) override { return commits_.size() < most_; }

  log::Log& log_;
  CommitReader reader_;
  Commits commits_;
  std::size_t most_ = 0;
  mutable unsigned looks_ = 0;
  std::set<Lsn> positions_;
};

class CommitReaderTest : public testing::Test {
 protected:
  log::Log& log() { return store_->log(); }

  // Some transactions pass the reader's budget, and some changes span several pieces.
  Commits write_at_random(unsigned seed) {
    std::mt19937 random(seed);
    std::deque<Writer> writers;
    for (int i = 0; i < 4; ++i) {
      writers.emplace_back(*store_);
    }
    Commits model;
    for (int step = 0; step < 1500; ++step) {
      const std::size_t number = random() % writers.size();
      Writer& writer = writers[number];
      const unsigned roll = random() % (number == 0 ? 1000 : 100);
      if (roll < 12) {
        writer.end(roll < 10, model);
      } else if (roll % 100 < 22) {
        roll % 2 == 0 ? writer.set_savepoint() : writer.roll_back_to_savepoint();
      } else {
        const std::size_t bytes = random() % 4 == 0 ? random() % 200'000 : random() % 200;
        writer.change(fmt::format("t{}", random() % 3 + step / 400),
                      fmt::format("{:.>{}}", step, bytes + 1));
      }
    }
    for (Writer& writer : writers) {
      writer.end(true, model);
    }
    return model;
  }

  test::TempDir dir_;
  std::unique_ptr<txn::Store> store_ =
      txn::Store::open_standalone({.storage = {.dir = dir_.path(), .memory_bytes = 32 << 20}});
  const Lsn start_ = log().appended();
  std::optional<log::Hold> hold_ = log().hold(start_);
};

TEST_F(CommitReaderTest, GivesExactlyWhatWasCommittedInOrder) {
  const Commits model = write_at_random(1);
  EXPECT_TRUE(Collector(log(), start_, start_).read() == model);
}

TEST_F(CommitReaderTest, ANewReaderGoesOnFromWhereverAnotherSaysTo) {
  const Commits model = write_at_random(2);
  Commits all;
  Lsn restart = start_;
  for (Lsn confirmed = start_; all.size() < model.size();) {
    Collector collector(log(), restart, confirmed);
    Commits some = collector.read(5);
    ASSERT_FALSE(some.empty());
    confirmed = some.rbegin()->first;
    collector.read(20);  // It has sent more than was confirmed.
    restart = collector.reader().restart_for(confirmed);
    all.merge(some);
  }
  EXPECT_TRUE(all == model);
  EXPECT_GT(restart, start_ + 3 * txn::kShapePeriodBytes) << "old log was never let go";
}

TEST_F(CommitReaderTest, RefusesACommitWhoseStartItHasNotSeen) {
  Commits model;
  Writer writer(*store_);
  writer.change("t", std::string(100'000, 'a'));
  const Lsn late = log().appended();
  writer.change("t", "b");
  writer.end(true, model);
  EXPECT_THROW(Collector(log(), late, late).read(), SqlError);
}

}  // namespace
}  // namespace baton::stream
