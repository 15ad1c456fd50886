#include "pages/queue_files.h"

#include "base/crypto.h"
#include "log/file_format.h"
#include "pages/changes.h"

namespace baton::pages {
namespace {

// The body is a list of changes.
constexpr log::FileFormat kQueueFormat{"BATONQUE", 1};
constexpr std::string_view kPrefix = "queue-";
constexpr std::size_t kDigits = 16;

struct Head {
  std::uint64_t chain = 0;
  std::uint64_t files = 0;
};

// Takes the item that names a chain off the queue, if it has one.
Head take_head(std::string_view& queue) {
  ByteReader from(queue);
  if (from.done() || from.varint<Lsn>() != Lsn{}) {
    return {};
  }
  const auto head = load<Head>(from.sized().data());
  queue = from.rest();
  return head;
}

std::string prefix_of(QueueFiles::Chain chain) {
  return fmt::format("{}{}-{}-", kPrefix, log::numbered_name(raw(chain.page)),
                     log::numbered_name(chain.number));
}

}  // namespace

std::filesystem::path QueueFiles::path_of(Chain chain, std::uint64_t index) const {
  return dir_ / (prefix_of(chain) + std::to_string(index));
}

std::optional<QueueFiles::Chain> QueueFiles::chain_of(PageId page, std::string_view queue) {
  const Head head = take_head(queue);
  return head.files == 0 ? std::nullopt : std::optional(Chain{page, head.chain});
}

std::string QueueFiles::store(PageId page, std::string_view queue) const {
  Head head = take_head(queue);
  if (head.files == 0) {
    head.chain = load<std::uint64_t>(random_bytes(sizeof head.chain).data());
  }
  kQueueFormat.replace(disk_, path_of({page, head.chain}, head.files++), queue);
  std::string name;
  ByteWriter(name).fixed(head);
  std::string stand_in;
  add_change(Lsn{}, name, stand_in);
  add_change(last_position(queue), {}, stand_in);
  return stand_in;
}

void QueueFiles::apply(const PageFormat* format, PageId page, std::string_view queue,
                       char* bytes) const {
  const Head head = take_head(queue);
  for (std::uint64_t index = 0; index < head.files; ++index) {
    apply_changes(format, kQueueFormat.read(disk_, path_of({page, head.chain}, index)), bytes);
  }
}

std::set<QueueFiles::Chain> QueueFiles::list() const {
  std::set<Chain> chains;
  for (const std::string& name : disk_.list(dir_)) {
    if (name.starts_with(kPrefix) && name.size() > prefix_of({}).size()) {
      const auto page = log::parse_numbered_name(name.substr(kPrefix.size(), kDigits));
      const auto number =
          log::parse_numbered_name(name.substr(kPrefix.size() + kDigits + 1, kDigits));
      if (page && number) {
        chains.insert({PageId{*page}, *number});
      }
    }
  }
  return chains;
}

void QueueFiles::remove(Chain chain) const {
  for (const std::string& name : disk_.list(dir_)) {
    if (name.starts_with(prefix_of(chain))) {
      disk_.remove(dir_ / name);
    }
  }
}

}  // namespace baton::pages
