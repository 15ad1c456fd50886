// Puts a backup's pages together from its layers. Its own layer says which pages exist, and each is
// taken from the newest layer that has it, with the changes that newer ones have for it. One that
// an older layer does not list was free then, and is unused since, so it is left out. Any other
// that none has is damage.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <stop_token>

#include "server/backup/vault.h"

namespace baton::server {

class PageSet {
 public:
  // Each returns whether that changed it.
  bool add(PageId page);
  bool remove(PageId page);
  void add_slice(ByteReader listing);
  void remove_all(const PageSet& other);
  void keep_only(const PageSet& other);
  std::optional<PageId> first_in(pages::ShardSet shards) const;

 private:
  std::map<PageId, std::string> slices_;  // A bit for each page.
};

SqlError missing_page(const Vault& vault, PageId page);

// Gives each page of those shards once, and then the changes, a layer at a time from the oldest on.
// It calls from several threads at once.
using TakePages = absl::FunctionRef<void(std::span<const pages::StoredPage>)>;
void read_page_layers(const Vault& vault, const BackupManifest& manifest, pages::ShardSet shards,
                      std::size_t jobs, TakePages take, TakePages take_changes);

// Reads backups through, and a layer that several share only once.
class BackupChecker {
 public:
  BackupChecker(const Vault& vault, std::size_t jobs, std::stop_token stop = {})
      : vault_(vault), jobs_(jobs), stop_(std::move(stop)) {}

  // Throws SqlError unless a restore would find all that it needs.
  using SeeChunk = absl::FunctionRef<void(std::string_view)>;
  void check(const BackupManifest& manifest, SeeChunk see_chunk = [](std::string_view) {});

 private:
  struct Contents {
    PageSet listed;
    PageSet stored;
  };
  const Contents& contents_of(const PageLayer& layer);

  const Vault& vault_;
  const std::size_t jobs_;
  const std::stop_token stop_;
  std::map<std::string, Contents> layers_;
};

}  // namespace baton::server
