#include "cli/dump/scratch_node.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <system_error>

#include "base/crypto.h"
#include "pgwire/scram.h"
#include "pgwire/server.h"
#include "txn/store.h"

namespace baton::cli {
namespace {

constexpr const char* kScratchUser = "baton_rehearsal";  // No dumped role should have its name.
constexpr std::size_t kScratchPoolBytes = 32 << 20;

}  // namespace

ScratchNode::Folder::Folder() {
  std::string pattern = std::filesystem::temp_directory_path() / "baton-rehearsal-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create " + pattern);
  }
  path = pattern;
}

ScratchNode::Folder::~Folder() {
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

ScratchNode::ScratchNode() : password_(random_hex(16)) {
  spdlog::set_level(spdlog::level::critical);
  store_ = txn::Store::open_standalone(
      {.storage = {.dir = folder_.path, .memory_bytes = kScratchPoolBytes}});
  server_ = std::make_unique<pgwire::Server>(
      pgwire::ServerOptions{.user = kScratchUser,
                            .password_verifier = pgwire::make_verifier(password_),
                            .workers = 1,
                            .workspace = {.directory = folder_.path}});
  server_->attach(*store_);
}

ScratchNode::~ScratchNode() = default;

std::string ScratchNode::conninfo() const {
  return fmt::format(
      "host=127.0.0.1 hostaddr=127.0.0.1 port={} user={} password={} dbname=baton options=' ' "
      "sslmode=disable gssencmode=disable channel_binding=disable target_session_attrs=any",
      server_->port(), kScratchUser, password_);
}

}  // namespace baton::cli
