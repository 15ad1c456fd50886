// The role runner's work as a replica: asking the primary for a place, and taking log or a copy
// there. What becomes of the data that it has is for recovery/fate.h to say. A replica that borrows
// its pages, and cannot follow, takes from the page servers the log that it needs to use them.
// A standby's node that has long had no primary catches up with its own voters instead.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/folder.h"
#include "cluster/peers/peers.h"
#include "cluster/protocol/region_guard.h"
#include "cluster/recovery/fate.h"
#include "cluster/recovery/known_past.h"
#include "cluster/roles/page_service.h"
#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"

namespace baton::cluster {

inline constexpr const char* kAwaitsSpare =
    "it needs a copy, and keeps its data until another node of this standby has one";

class Following {
 public:
  Following(RoleState& role_state, StoreKeeper& keeper, Folder& folder, Peers& peers,
            PageService& pages)
      : role_state_(role_state), keeper_(keeper), folder_(folder), peers_(peers), pages_(pages) {}

  // On the role runner's thread, until the duty ends.
  void follow(const Duty& duty);

  void note_record(const Record& record) REQUIRES_ROLE_LOCK;
  // After hang_up(), it asks for a place again if the duty stands.
  void hang_up() REQUIRES_ROLE_LOCK;
  bool connected() const REQUIRES_ROLE_LOCK { return connected_; }
  // Empty unless it is taking log.
  const std::string& upstream() const REQUIRES_ROLE_LOCK { return upstream_name_; }
  // Empty unless it is taking a copy.
  std::string copy_progress() const REQUIRES_ROLE_LOCK { return copy_progress_; }
  // What was last decided about its data.
  Fate fate() const REQUIRES_ROLE_LOCK { return fate_; }
  // It has saved log that the primary lacks, and so takes none.
  bool keeps_lost_commits() const REQUIRES_ROLE_LOCK;
  bool awaits_spare() const REQUIRES_ROLE_LOCK { return awaits_spare_ && !role_state_.duty.lead; }
  // Has it take that node's saved log, between two tries at following. A primary that answers
  // first calls that off.
  void fetch_from(const std::string& donor, bool may_copy) REQUIRES_ROLE_LOCK {
    errand_ = {donor, may_copy};
  }
  // All that concerns the log.
  KnownPast tell_past() const REQUIRES_ROLE_LOCK;

 private:
  struct Errand {
    std::string donor;
    bool may_copy = false;
  };

  void take_donation(const Errand& errand, const KnownPast& own);
  void run_errand();
  void keep_up_with_lenders(const Duty& duty, Deadline until);
  void catch_up_at_home(const Duty& duty);
  Verdict judge(const DataFacts& facts);
  void note_fate(Fate fate);
  DataFacts meet_primary(const Duty& duty, const nlohmann::json& history) const;
  replication::Answer ask_primary(const Duty& duty, replication::Channel& channel,
                                  DataFacts& facts);
  bool copying_is_quicker(const replication::Answer& place);
  // Returns how long to wait before asking the primary again.
  Duration follow_once(const Duty& duty);
  void call(const Duty& duty, const Member& peer, Purpose purpose,
            const std::function<void(replication::Channel&)>& converse);
  void require_spare_at_home(const std::string& source);
  void take_log(replication::Channel& channel, const std::string& from, replication::Answer answer,
                replication::Answer place, DataFacts facts);

  RoleState& role_state_;
  StoreKeeper& keeper_;
  Folder& folder_;
  Peers& peers_;
  PageService& pages_;
  bool asks_for_copy_ = false;
  Deadline at_home_from_ = after(kShutAfter);
  std::optional<Epoch> differs_in_;  // The primary of that epoch has another log.

  replication::Channel* upstream_ GUARDED_BY_ROLE_LOCK = nullptr;
  std::string upstream_name_ GUARDED_BY_ROLE_LOCK;
  std::string copy_progress_ GUARDED_BY_ROLE_LOCK;
  // In a standby: the epoch of the last forced promotion, or zero.
  std::optional<Epoch> forced_in_ GUARDED_BY_ROLE_LOCK;
  bool awaits_spare_ GUARDED_BY_ROLE_LOCK = false;
  std::optional<Errand> errand_ GUARDED_BY_ROLE_LOCK;
  // The role runner's thread alone writes these, under the role lock.
  bool connected_ = false;
  Fate fate_ = Fate::kGiveWay;
};

}  // namespace baton::cluster
