// An empty Baton inside this process, on a loopback port, whose folder is removed with it.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace baton::txn {
class Store;
}
namespace baton::pgwire {
class Server;
}

namespace baton::cli {

class ScratchNode {
 public:
  ScratchNode();
  ~ScratchNode();

  // For its superuser, whatever the PG* variables say.
  std::string conninfo() const;

 private:
  struct Folder {
    Folder();
    Folder(const Folder&) = delete;
    Folder& operator=(const Folder&) = delete;
    ~Folder();

    std::filesystem::path path;
  };

  const Folder folder_;
  const std::string password_;
  std::unique_ptr<txn::Store> store_;
  std::unique_ptr<pgwire::Server> server_;
};

}  // namespace baton::cli
