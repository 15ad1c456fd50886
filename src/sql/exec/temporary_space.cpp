#include "sql/exec/temporary_space.h"

#include <optional>

#include "base/error.h"
#include "sql/exec/spill_file.h"

namespace baton::sql::exec {

class TemporarySpace final : public txn::PrivateSpace {
 public:
  explicit TemporarySpace(Workspace& workspace) : workspace_(workspace) {}
  TemporarySpace(const TemporarySpace&) = delete;
  TemporarySpace& operator=(const TemporarySpace&) = delete;
  ~TemporarySpace() override { count(0); }

  bool hold(std::size_t cached_bytes, std::size_t fixed_bytes) override {
    constexpr std::size_t kAlwaysGranted = 64 << 10;
    const std::size_t of_node = count(cached_bytes + fixed_bytes);
    const std::size_t most = workspace_.memory_bytes() / 2;
    if (fixed_bytes > std::max(fixed_, kAlwaysGranted) && of_node > most) {
      throw SqlError(sqlstate::kOutOfMemory, "out of memory for temporary tables")
          .with_detail(fmt::format("All of them on this node share {} bytes.", most))
          .with_hint("Give the node more memory, or drop what is not needed.");
    }
    fixed_ = fixed_bytes;
    return of_node <= most / 2;
  }

  std::uint64_t new_place(std::size_t bytes) override {
    return (file_ ? *file_ : file_.emplace(workspace_)).extend(SpillFile::stored_bytes(1, bytes));
  }

  void write(std::span<const Block> blocks) override {
    std::vector<std::string_view> run;
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      run.push_back(blocks[i].bytes);
      if (i + 1 == blocks.size() ||
          blocks[i + 1].place != blocks[i].place + SpillFile::stored_bytes(1, run.back().size())) {
        file_->write(blocks[i + 1 - run.size()].place, run);
        run.clear();
      }
    }
  }

  void read(std::uint64_t place, char* block, std::size_t bytes) const override {
    static_assert(kSlackBytes >= io::TemporaryFile::kChecksumBytes);
    file_->read(place, {&bytes, 1}, std::span(block, SpillFile::stored_bytes(1, bytes)));
  }

  void free_all_places() override { file_.reset(); }

 private:
  // Returns what the node's temporary tables now hold.
  std::size_t count(std::size_t bytes) {
    const std::size_t more = bytes - std::exchange(held_, bytes);  // It wraps if that is less.
    workspace_.memory_used_ += more;
    return workspace_.temporary_table_bytes_ += more;
  }

  Workspace& workspace_;
  std::size_t held_ = 0;
  std::size_t fixed_ = 0;
  std::optional<SpillFile> file_;
};

std::unique_ptr<txn::PrivateSpace> temporary_space_in(Workspace& workspace) {
  return std::make_unique<TemporarySpace>(workspace);
}

}  // namespace baton::sql::exec
