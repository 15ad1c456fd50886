// A consumer's claim on a replica that has stopped hearing from the primary.
#include <gtest/gtest.h>

#include <thread>

#include "runtime/task.h"
#include "stream/slot_user.h"
#include "support/sql_state.h"
#include "support/temp_dir.h"
#include "txn/read_lease.h"

namespace baton::stream {
namespace {

class SlotClaimTest : public testing::Test {
 protected:
  void SetUp() override {
    replica_.slots().set_forwarder([this](const std::string& request) {
      return is_cut_ ? throw txn::primary_unavailable() : primary_->slots().answer(request);
    });
    txn::Transaction maker(*primary_);
    SlotUser(*primary_, 1).create("s", false, maker, [&] { return primary_->published(); });
  }

  // As a relay would, which needs no word with the primary.
  void pass_log_on() {
    std::string bytes;
    const Lsn from = replica_.log().appended();
    primary_->log().read_bytes(from, primary_->log().saved(), 1 << 20, bytes);
    replica_.log().append_bytes(from, bytes);
    replica_.log().follow_saved(from + bytes.size());
    ASSERT_TRUE(replica_.wait_published(from + bytes.size(), kNever));
  }
  void cancel_instead_of_cutting() {
    replica_.slots().set_forwarder([this](const std::string& request) {
      if (std::exchange(is_cut_, false)) {
        throw SqlError(sqlstate::kQueryCanceled, "cancelled before it was sent");
      }
      std::string answer = primary_->slots().answer(request);
      pass_log_on();
      return answer;
    });
  }
  txn::StoreOptions options(const char* name) const {
    return {.storage = {.dir = dir_.path() / name, .memory_bytes = 32 << 20}};
  }

  test::TempDir dir_;
  bool is_cut_ = false;
  std::unique_ptr<txn::Store> primary_ = txn::Store::open_standalone(options("primary"));
  txn::Store replica_{options("replica")};
};

TEST_F(SlotClaimTest, APrimaryThatNoVoterConfirmsDeniesNoSlot) {
  const auto state_of_claim = [&](const char* name) -> std::string {
    try {
      replica_.slots().perform({.kind = txn::SlotRequest::Kind::kClaim, .slot = {.name = name}});
      return "none";
    } catch (const SqlError& error) {
      return std::string(error.state.code);
    }
  };
  EXPECT_EQ(state_of_claim("other"), "42704");
  primary_->read_lease().require_confirmations();
  EXPECT_EQ(state_of_claim("other"), "08006");
  EXPECT_EQ(state_of_claim("s"), "08006");
}

TEST_F(SlotClaimTest, OnceItHasRunOutItGoesOnOnlyWhileNoLogComes) {
  SlotUser user(replica_, 2);
  SlotClaim claim(user, "s");
  is_cut_ = true;
  std::this_thread::sleep_for(txn::kSlotClaimLength);
  EXPECT_EQ(test::state_of([&] { claim.renew_if_due(); }), "none");
  pass_log_on();
  EXPECT_EQ(test::state_of([&] { claim.renew_if_due(); }), "08006");
}

TEST_F(SlotClaimTest, ACreationThatIsCancelledAtItsLastRequestFreesTheName) {
  cancel_instead_of_cutting();
  txn::Transaction waiter(replica_);
  const auto create = [&](bool is_cancelled) {
    SlotUser(replica_, 2).create("new", false, waiter, [&] {
      is_cut_ = is_cancelled;
      return replica_.published();
    });
  };
  EXPECT_EQ(test::state_of([&] { create(true); }), "57014");
  EXPECT_EQ(test::state_of([&] { create(false); }), "none");
}

TEST_F(SlotClaimTest, ACancelledReleaseFreesTheSlotAndDoesNotMoveIt) {
  cancel_instead_of_cutting();
  SlotUser user(replica_, 2);
  SlotClaim claim(user, "s");
  const Lsn before = claim.slot().confirmed;
  claim.confirm(before + 1, claim.slot().restart, before + 1);
  is_cut_ = true;
  EXPECT_EQ(test::state_of([&] { claim.release(); }), "57014");
  SlotUser other(*primary_, 3);
  EXPECT_EQ(SlotClaim(other, "s").slot().confirmed, before);
}

TEST_F(SlotClaimTest, ACancelAsAClaimEndsFreesTheSlotAndStaysPending) {
  cancel_instead_of_cutting();
  SlotUser user(replica_, 2);
  {
    const SlotClaim claim(user, "s");
    is_cut_ = true;
  }
  EXPECT_EQ(test::state_of([] { runtime::Task::current().check_interrupt(); }), "57014");
  SlotUser other(*primary_, 3);
  EXPECT_EQ(test::state_of([&] { const SlotClaim claim(other, "s"); }), "none");
}

}  // namespace
}  // namespace baton::stream
