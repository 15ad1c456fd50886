// A copy of a data folder (pages/copy_chunks.h) over a channel. Both ends block.
#pragma once

#include <functional>
#include <memory>

#include "pages/folder_sink.h"
#include "pages/folder_source.h"
#include "replication/messages.h"
#include "txn/store.h"

namespace baton::replication {

// What it returns keeps the log that comes after the copy. A borrowing replica gets only the state
// at this node's newest position.
enum class CopyFor : bool { kKeeper, kBorrower };
std::unique_ptr<pages::FolderSource> send_copy(txn::Store& store, Channel& channel,
                                               CopyFor taker = CopyFor::kKeeper);

// After an answer to copy: replaces the folder, which must be closed, with the peer's.
using WatchCopy = std::function<void(const pages::CopyProgress&)>;
void receive_copy(Channel& channel, const pages::StorageOptions& folder,
                  const WatchCopy& watch = {});
std::string describe(const pages::CopyProgress& progress);

// Asks for a copy, for a node whose folder cannot be opened or that the primary has told to copy.
Answer request_copy(Channel& channel, bool guest = false);

// The same, of the primary, for a whole folder with that log. The answer has checksums for it.
Answer request_copy_in_place_of(Channel& channel, const log::History& history);

// The same for any other folder. Only the primary keeps the log that an unfinished copy has missed,
// so it sends that after its answer. Any relay can then go on with the copy.
Answer request_rest_of_copy(Channel& channel, const pages::StorageOptions& folder);
void answer_with_missed_log(Channel& channel, log::Log& log, const Request& request, Answer answer);

}  // namespace baton::replication
