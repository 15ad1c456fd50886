#include "txn/harness.h"

#include <thread>

#include "tree/page_map.h"
#include "txn/core.h"

namespace baton::txn {

using runtime::Interruptible;

std::string key_of(std::uint64_t number, std::size_t padding) {
  return std::string(padding, 'k') + fmt::format("{:08}", number);
}

Rows scan_rows(const View& view, TreeId tree, const KeyRange& range, Direction direction) {
  Rows rows;
  std::optional<std::string> last;
  Scan scan(view.of(tree), range, direction);
  for (auto batch = scan.next(7); !batch.empty(); batch = scan.next(100)) {
    for (const Entry& entry : batch) {
      EXPECT_TRUE(!last ||
                  (direction == Direction::kForward ? *last < entry.key : *last > entry.key));
      last = entry.key;
      rows.emplace(entry.key, entry.value);
    }
  }
  return rows;
}

Client::Client(Store& store, TreeId tree, Isolation isolation)
    : Transaction(store, "test client"), tree_(tree) {
  begin(isolation);
}

bool Client::put_new(std::string_view key, std::string_view value) {
  return insert(begin_statement(Intent::kWrite), tree_, key, value);
}

Outcome Client::set(std::string_view key, std::string_view value) {
  const View view = begin_statement(Intent::kWrite);
  std::string newest;
  const Outcome outcome = update(view, tree_, key, value, Basis::kView, newest);
  return outcome == Outcome::kChanged ? update(view, tree_, key, value, Basis::kNewest, newest)
                                      : outcome;
}

Outcome Client::remove(std::string_view key) {
  const View view = begin_statement(Intent::kWrite);
  std::string newest;
  const Outcome outcome = erase(view, tree_, key, Basis::kView, newest);
  return outcome == Outcome::kChanged ? erase(view, tree_, key, Basis::kNewest, newest) : outcome;
}

Outcome Client::lock_row(std::string_view key, LockMode mode, WaitPolicy policy) {
  std::string newest;
  return lock(begin_statement(Intent::kWrite), tree_, key, mode, policy, Basis::kView, newest);
}

std::optional<std::string> Client::get(std::string_view key) {
  std::string value;
  return begin_statement(Intent::kRead).of(tree_).read(key, value) ? std::optional(value)
                                                                   : std::nullopt;
}

Rows Client::rows(Direction direction) {
  return scan_rows(begin_statement(Intent::kRead), tree_, {}, direction);
}

std::string Client::export_token() { return export_snapshot(begin_statement(Intent::kRead)); }

Gate::Gate(std::string point, int skip)
    : state_(std::make_shared<State>(skip)),
      hook_(std::move(point), [state = state_, owner = std::this_thread::get_id()] {
        if (std::this_thread::get_id() != owner && state->skip-- == 0) {
          state->reached.count_down();
          state->resumed.wait();
        }
      }) {}

void Gate::wait_until_reached() { state_->reached.wait(); }

void Gate::resume() {
  if (!state_->resumed.try_wait()) {
    state_->resumed.count_down();
  }
}

StoreOptions StoreTest::options_for(const char* name, io::Disk* disk) const {
  StoreOptions options = options_;
  options.storage.dir = dir_.path() / name;
  options.storage.disk = disk != nullptr ? disk : options.storage.disk;
  return options;
}

void StoreTest::stop_both() {
  replica_.reset();
  primary_.reset();
}

void StoreTest::start(Saving saving) {
  restart_primary();
  Transaction creator(primary());
  tree_ = creator.create_tree();
  creator.commit();
  if (saving == Saving::kByHand) {
    restart_primary(saving);
  }
}

void StoreTest::restart_primary(Saving saving) {
  if (primary_) {
    primary_->log().wait_durable(primary_->log().appended(), kNever);
  }
  primary_.reset();
  if (saving == Saving::kAtOnce) {
    primary_ = Store::open_standalone(options_for("primary", primary_disk_));
    return;
  }
  primary_ = std::make_unique<Store>(options_for("primary", primary_disk_));
  log::Log& log = primary_->log();
  log.lead(successor(log.last_epoch()), log::Log::Replicas::kSynchronous);
  save();
  primary_->promote();
}

void StoreTest::save() {
  log::Log& log = primary().log();
  const Lsn end = log.appended();
  log.acknowledge(end);
  log.wait_saved(end, kNever, Interruptible::kNo);
}

Store& StoreTest::replica() {
  if (!replica_) {
    replica_ = std::make_unique<Store>(options_for("replica", replica_disk_));
  }
  return *replica_;
}

Lsn StoreTest::ship_log() {
  log::Log& from = primary().log();
  log::Log& to = replica().log();
  const Lsn saved = from.saved();
  std::string bytes;
  for (Lsn at = to.appended(); at < saved; at = at + bytes.size()) {
    bytes.clear();
    from.read_bytes(at, saved, 1 << 20, bytes);
    to.append_bytes(at, bytes);
  }
  to.follow_saved(saved);
  return saved;
}

void StoreTest::catch_up() { ASSERT_TRUE(replica().wait_published(ship_log(), kNever)); }

void StoreTest::fill(std::uint64_t first, std::uint64_t end, std::size_t padding) {
  Client client(primary(), tree_);
  for (std::uint64_t number = first; number < end; ++number) {
    ASSERT_TRUE(client.put_new(key_of(number, padding), std::to_string(number)));
  }
  client.commit();
}

void StoreTest::remove_range(std::uint64_t first, std::uint64_t end, std::size_t padding) {
  Client client(primary(), tree_);
  for (std::uint64_t number = first; number < end; ++number) {
    ASSERT_EQ(client.remove(key_of(number, padding)), Outcome::kDone);
  }
  client.commit();
}

std::uint64_t StoreTest::allocated_pages() {
  return tree::count_allocated_pages(primary().core().forest);
}

}  // namespace baton::txn
