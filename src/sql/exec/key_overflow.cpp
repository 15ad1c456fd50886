#include "sql/exec/key_overflow.h"

#include <optional>
#include <vector>

#include "sql/exec/spill_file.h"

namespace baton::sql::exec {
namespace {

class KeyOverflow final : public catalog::Overflow {
 public:
  explicit KeyOverflow(Workspace& workspace) : workspace_(workspace), memory_(workspace) {}

  bool allows(std::size_t bytes) override { return memory_.allows(bytes); }

  std::size_t append(std::string_view block) override {
    if (!file_) {
      file_.emplace(workspace_);
    }
    blocks_.push_back(file_->append(block));
    return blocks_.size() - 1;
  }

  void read(std::size_t number, std::string& block) override {
    file_->read(blocks_[number], block);
  }

 private:
  Workspace& workspace_;
  Reservation memory_;
  std::optional<SpillFile> file_;
  std::vector<Extent> blocks_;
};

}  // namespace

catalog::MakeOverflow overflow_into(Workspace& workspace) {
  return [&workspace] { return std::make_unique<KeyOverflow>(workspace); };
}

}  // namespace baton::sql::exec
