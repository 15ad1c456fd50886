// The role runner's work as a replica: asking the primary for a place, and taking log or a copy
// there. A node never erases saved log that the primary lacks. If `baton recover` has given that
// up, it sets its data aside, and otherwise takes no log. A page server gives its folder up only
// while it can see its shards on other servers. A replica that borrows its pages, and cannot
// follow, takes from the page servers the log that it needs to use them.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/folder.h"
#include "cluster/peers/peers.h"
#include "cluster/recovery/known_past.h"
#include "cluster/roles/page_service.h"
#include "cluster/roles/role_state.h"
#include "cluster/roles/store_keeper.h"

namespace baton::cluster {

class Following {
 public:
  Following(RoleState& role_state, StoreKeeper& keeper, Folder& folder, Peers& peers,
            PageService& pages)
      : role_state_(role_state), keeper_(keeper), folder_(folder), peers_(peers), pages_(pages) {}

  // On the role runner's thread, until the duty ends.
  void follow(const Duty& duty);

  // After hang_up(), it asks for a place again if the duty stands.
  void hang_up() REQUIRES_ROLE_LOCK;
  bool connected() const REQUIRES_ROLE_LOCK { return connected_; }
  // Empty unless it is taking log.
  const std::string& upstream() const REQUIRES_ROLE_LOCK { return upstream_name_; }
  // Empty unless it is taking a copy.
  std::string copy_progress() const REQUIRES_ROLE_LOCK { return copy_progress_; }
  // It has been told to copy, and may not.
  bool keeps_only_copy() const REQUIRES_ROLE_LOCK { return keeps_only_copy_; }
  // It has saved log that the primary lacks.
  bool stranded() const REQUIRES_ROLE_LOCK { return stranded_; }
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

  void run_errand();
  void keep_up_with_lenders(const Duty& duty, Deadline until);
  std::optional<Tip> find_given_up(const KnownPast& own, const log::History& primarys,
                                   bool differs) const;
  void require_all_saved_log_in(const Duty& duty, const nlohmann::json& history);
  replication::Answer ask_primary(const Duty& duty, replication::Channel& channel);
  bool copying_is_quicker(const replication::Answer& place);
  // Returns how long to wait before asking the primary again.
  Duration follow_once(const Duty& duty);
  void call(const Duty& duty, const Member& peer, Purpose purpose,
            const std::function<void(replication::Channel&)>& converse);
  void take_log(replication::Channel& channel, const std::string& from, replication::Answer answer,
                replication::Answer place);

  RoleState& role_state_;
  StoreKeeper& keeper_;
  Folder& folder_;
  Peers& peers_;
  PageService& pages_;
  bool asks_for_copy_ = false;
  std::optional<Epoch> differs_in_;  // The primary of that epoch has another log.
  std::optional<Tip> given_up_;      // The end of its log, if that must be set aside before a copy.

  replication::Channel* upstream_ GUARDED_BY_ROLE_LOCK = nullptr;
  std::string upstream_name_ GUARDED_BY_ROLE_LOCK;
  std::string copy_progress_ GUARDED_BY_ROLE_LOCK;
  bool stranded_ GUARDED_BY_ROLE_LOCK = false;
  std::optional<Errand> errand_ GUARDED_BY_ROLE_LOCK;
  // The role runner's thread alone writes these, under the role lock.
  bool connected_ = false;
  bool keeps_only_copy_ = false;
};

}  // namespace baton::cluster
