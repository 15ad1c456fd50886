// A folder that a copy is filling, apart from its pages: its log, and the note that says how far it
// has come. For one plain thread.
//
// The note is the body of the file that marks the folder as unfinished. It is written after all
// that it speaks of is durable, and is taken back before any of that is removed. With no note,
// nothing in the folder may be used again.
#pragma once

#include <optional>

#include "log/log.h"
#include "pages/copy_chunks.h"
#include "pages/folder.h"

namespace baton::pages {

class UnfinishedCopy {
 public:
  // Locks the folder, whatever it holds, and opens the log of a copy that can go on.
  explicit UnfinishedCopy(const StorageOptions& options);

  const Folder& folder() const { return folder_; }
  bool has_usable_pages() const { return has_usable_pages_; }
  std::optional<CopyOffer::Unfinished> describe();

  // Each of these leaves no log. The second also removes the pages.
  void start_again();
  void erase();

  void create_log(const log::History& history, log::Checksum checksum,
                  std::vector<log::Mark> earlier);
  // Throws SqlError (XX001) if there is none.
  log::Log& log();
  // The pages before `next` must be durable. Syncs the log.
  void note(PageId next, Lsn redo);

 private:
  log::LogOptions log_options() const;
  void write_note(PageId next, Lsn redo, Lsn log_end);

  Folder folder_;
  bool has_usable_pages_;
  PageId next_{};
  Lsn redo_{};
  std::optional<log::Log> log_;
};

}  // namespace baton::pages
