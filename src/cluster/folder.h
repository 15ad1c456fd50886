#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "log/history.h"
#include "runtime/descriptor.h"

namespace baton::cluster {

// A running node's claim on its data folder, and the folder's tie to one cluster. The claim lasts
// while the store inside is closed and reopened. Refusals throw SqlError and change nothing.
class Folder {
 public:
  // Creates the folder if need be. `cluster_name` is empty for a standalone node.
  Folder(std::filesystem::path dir, std::string cluster_name);
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder();

  const std::filesystem::path& dir() const { return dir_; }

  // Empty until the folder has been bound. Thread-safe.
  std::string cluster_id() const;
  static std::string read_cluster_id(const std::filesystem::path& dir,
                                     const std::string& cluster_name);
  // Whether it is unbound and holds data all the same, which only a new cluster may take.
  bool is_restored() const { return restored_ && cluster_id_.empty(); }
  // Ties a new folder to the cluster for good, and refuses one that is tied to another. Mends the
  // files that say so.
  void bind(const std::string& cluster_id);

  // The mark outlives the process, which damage may well end. Thread-safe.
  bool damaged() const { return damaged_; }
  void set_damaged(bool damaged);
  // It has saved log that a primary lacked. That is remembered, since the log to compare it with
  // may be gone by the next start. Thread-safe.
  bool stranded() const { return stranded_; }
  void set_stranded(bool stranded);
  // A rescue has added to its log, so that may look whole to an election though it is not. Throws
  // SqlError if the mark cannot be stored. Thread-safe.
  bool rescued() const { return rescued_; }
  void set_rescued(bool rescued);
  // Its pages do not agree with its log, so it is not opened until a copy has replaced it. Throws
  // SqlError if the mark cannot be stored. Thread-safe.
  bool disowned() const { return disowned_; }
  void set_disowned(bool disowned);
  // Some of its log does not fit its pages, and either may be the sound one. It is neither opened
  // nor replaced. Otherwise as above.
  bool misfit() const { return misfit_; }
  void set_misfit();
  // From here on, a primary has given this log's positions to other commits.
  Lsn parted_at() const { return parted_at_; }
  void note_parting(Lsn position);  // The earliest counts.
  void forget_parting();

  // Lets commands on this machine find the node without etcd.
  void publish_peer_port(std::uint16_t port) const;
  static std::optional<std::uint16_t> read_peer_port(const std::filesystem::path& dir);

 private:
  void set_mark(const char* file, std::atomic<bool>& mark, bool wanted) const;
  void set_lasting_mark(const char* file, std::atomic<bool>& mark, bool wanted) const;

  std::filesystem::path dir_;
  std::string cluster_name_;
  std::string cluster_id_;  // Set once, before bound_.
  std::atomic<bool> bound_ = false;
  runtime::Descriptor lock_;
  bool restored_ = false;
  bool has_mended_identity_ = false;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> stranded_ = false;
  std::atomic<bool> rescued_ = false;
  std::atomic<bool> disowned_ = false;
  std::atomic<bool> misfit_ = false;
  std::atomic<Lsn> parted_at_ = log::kNeverParted;
};

// A restore's claim on the folder that it fills. No node starts there until finish().
class RestoredFolder {
 public:
  // Refuses a folder that holds anything but an unfinished restore.
  explicit RestoredFolder(std::filesystem::path dir);
  void finish() const;

 private:
  std::filesystem::path dir_;
  runtime::Descriptor lock_;
};

}  // namespace baton::cluster
