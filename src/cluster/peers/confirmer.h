// Asks a primary's voters whether they are still in its epoch, for the replies that wait at its
// ReadLease. Neither end touches a disk.
//
// Each voter has a thread and a connection, so a slow one delays nobody. A busy worker also has a
// line of its own (txn/worker_lines.h), to one near voter, and turns to the threads if that is
// late.
//
//   voter: who it is    then, for as long as the epoch is its own:   primary: empty    voter: empty
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <stop_token>
#include <thread>
#include <vector>

#include "cluster/peers/peers.h"
#include "txn/read_lease.h"

namespace baton::cluster {

class Confirmer {
 public:
  // Gives the voter in that seat whose word counts at that moment, or an empty name. Fibers call
  // it.
  using VoterIn = std::function<std::string(std::size_t seat)>;
  Confirmer(txn::ReadLease& lease, Peers& peers, Epoch epoch, VoterIn voter_in);
  // Waits for the threads and the lines to end.
  ~Confirmer();

 private:
  static constexpr std::size_t kSeats = 2;

  // Puts the question of a round that has begun, and returns whether the answer counted.
  using Ask = absl::FunctionRef<bool(txn::ReadLease::Round, txn::WorkerLines::Line*)>;
  // Connects to that seat's voter, if it has one, and lets `use` ask it.
  void converse(std::size_t seat, absl::FunctionRef<void(Ask)> use);
  void run_thread(std::size_t seat);
  void open_line();
  void run_line();
  bool is_near(std::size_t seat) const;

  txn::ReadLease& lease_;
  Peers& peers_;
  const Epoch epoch_;
  const VoterIn voter_in_;
  std::stop_source stop_;
  // Smoothed, as the threads find them. Zero while a thread has no connection.
  std::array<std::atomic<Duration>, kSeats> round_trips_{};
  std::atomic<int> lines_ = 0;  // Whose fibers have not ended.
  std::vector<std::jthread> threads_;
};

// The voter's end, on a fiber. Returns once `in_epoch` is false.
void confirm_primary(replication::Channel& channel, const Peers& peers,
                     const std::function<bool()>& in_epoch);

}  // namespace baton::cluster
