// Runs calls on a vault on another thread, so that a mount or a store which hangs holds up only
// that thread. One thread uses it at a time.
//
// A call that is given up may still take effect at any later time, like one by an archiver that
// was paused. No other starts until it has ended.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <stop_token>
#include <thread>

#include "server/backup/vault.h"

namespace baton::server {

class PatientVault {
 public:
  explicit PatientVault(const Place& place)
      : vault_(std::make_shared<const Vault>(place, ending_.get_token())) {}
  ~PatientVault();

  // For what needs no disk.
  const Vault& vault() const { return *vault_; }
  void give_up_at(std::stop_token stop) { stop_ = std::move(stop); }
  // It runs on the caller's thread, about once a second, while a long call makes progress.
  void while_moving(std::function<void()> action) { while_moving_ = std::move(action); }

  // `work` takes the vault, and must own all else that it uses. Throws SqlError (58030) if it, or
  // an earlier call, makes no progress for some time.
  template <typename Work>
  auto call(Work work) {
    using Result = std::invoke_result_t<Work, const Vault&>;
    auto task = std::make_shared<std::packaged_task<Result(const Vault&)>>(std::move(work));
    std::future<Result> result = task->get_future();
    run([task, vault = vault_] { (*task)(*vault); });
    return result.get();
  }

 private:
  void run(std::function<void()> work);
  void await_call();

  std::stop_source ending_;
  const std::shared_ptr<const Vault> vault_;
  std::stop_token stop_;
  std::function<void()> while_moving_ = [] {};
  std::thread thread_;
  std::future<void> running_;
  Deadline limit_{};  // Of that call.
  std::uint64_t progress_ = 0;
};

}  // namespace baton::server
