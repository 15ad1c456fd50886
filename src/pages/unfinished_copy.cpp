#include "pages/unfinished_copy.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace baton::pages {

UnfinishedCopy::UnfinishedCopy(const StorageOptions& options)
    : folder_(options, Folder::Purpose::kFill),
      has_usable_pages_(inspect_folder(options) == FolderState::kWhole) {
  try {
    if (const std::string note = folder_.read_copy_note(); !note.empty()) {
      has_usable_pages_ = true;
      ByteReader in(note);
      next_ = in.varint<PageId>();
      redo_ = in.varint<Lsn>();
      if (next_ != PageId{}) {
        log_.emplace(log_options(), in.varint<Lsn>());
      }
    }
  } catch (const SqlError& error) {
    spdlog::info("the last copy cannot go on: {}", error.message);
  }
}

// Damage only makes the copy start again.
log::LogOptions UnfinishedCopy::log_options() const {
  log::LogOptions options = folder_.log_options();
  options.on_damage = {};
  return options;
}

std::optional<CopyOffer::Unfinished> UnfinishedCopy::describe() {
  if (!log_) {
    return std::nullopt;
  }
  return {{next_, redo_, {log_->history(), log_->mark_at(log_->appended()).checksum}}};
}

void UnfinishedCopy::start_again() {
  log_.reset();
  write_note({}, {}, {});
  folder_.remove_log();
}

void UnfinishedCopy::erase() {
  log_.reset();
  folder_.empty();
}

void UnfinishedCopy::create_log(const log::History& history, log::Checksum checksum,
                                std::vector<log::Mark> earlier) {
  folder_.lodge_log();
  log::Log::create_after(log_options(), history, checksum, std::move(earlier));
  log_.emplace(log_options(), history.end);
}

log::Log& UnfinishedCopy::log() {
  if (!log_) {
    throw_bad_chunk();
  }
  return *log_;
}

void UnfinishedCopy::note(PageId next, Lsn redo) {
  log().follow_saved(log().appended());
  log().remember_saved();
  write_note(next, redo, log().appended());
}

void UnfinishedCopy::write_note(PageId next, Lsn redo, Lsn log_end) {
  std::string note;
  if (folder_.keeping() == Keeping::kEverything) {
    ByteWriter(note).varint(next_ = next).varint(redo_ = redo).varint(log_end);
  }
  folder_.mark_unfinished(note);
}

}  // namespace baton::pages
