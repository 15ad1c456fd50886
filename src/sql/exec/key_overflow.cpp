#include "sql/exec/key_overflow.h"

#include <optional>

#include "sql/exec/spill_file.h"

namespace baton::sql::exec {
namespace {

class KeyOverflow final : public catalog::Overflow {
 public:
  explicit KeyOverflow(Workspace& workspace) : workspace_(workspace), memory_(workspace) {}

  bool allows(std::size_t bytes) override { return memory_.allows(bytes); }

  std::uint64_t append(std::string_view block) override {
    if (!file_) {
      file_.emplace(workspace_);
    }
    return file_->append(block).offset;
  }

  void read(std::uint64_t offset, std::size_t bytes, std::string& block) override {
    file_->read({offset, bytes}, block);
  }

 private:
  Workspace& workspace_;
  Reservation memory_;
  std::optional<SpillFile> file_;
};

}  // namespace

catalog::MakeOverflow overflow_into(Workspace& workspace) {
  return [&workspace] { return std::make_unique<KeyOverflow>(workspace); };
}

}  // namespace baton::sql::exec
