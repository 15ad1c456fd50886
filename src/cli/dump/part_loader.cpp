#include "cli/dump/part_loader.h"

#include <fmt/core.h>

#include <optional>
#include <stdexcept>
#include <utility>

#include "cli/dump/part_file.h"
#include "cli/dump/sql_text.h"

namespace baton::cli {
namespace {

// A part's text as the server is to get it. COPY text escapes the tabs and line breaks in values.
class Feed {
 public:
  // Each row is cut after `fields`, if that is given.
  Feed(PartReader& reader, std::optional<std::size_t> fields) : reader_(reader), fields_(fields) {}

  std::string_view next() {
    std::string_view chunk = reader_.next();
    if (at_start_ || fields_) {
      for (text_.clear(); !chunk.empty(); chunk = reader_.next()) {
        if (rewrite(chunk); !text_.empty()) {
          break;
        }
      }
      return text_;
    }
    return chunk;
  }

 private:
  void rewrite(std::string_view chunk) {
    for (const char c : chunk) {
      field_ = c == '\n' ? 0 : field_ + (c == '\t' ? 1 : 0);
      if (c == '\n' || field_ < fields_.value_or(SIZE_MAX)) {
        // Escaped, a value's first character cannot pass for a byte-order mark.
        text_.append(std::exchange(at_start_, false) && c == '\xEF' ? "\\" : "").push_back(c);
      }
    }
  }

  PartReader& reader_;
  const std::optional<std::size_t> fields_;
  bool at_start_ = true;
  std::size_t field_ = 0;
  std::string text_;
};

}  // namespace

std::string load_statement(const Part& part) {
  return fmt::format("COPY {} FROM STDIN{}", part.copy_target(),
                     part.generated.empty() ? "" : " (KEEP_GENERATED)");
}

void load_part(Connection& connection, Server server, const DumpFolder& folder, const Part& part,
               Progress& progress) {
  Part sent = part;
  std::optional<std::size_t> fields;
  if (server == Server::kPostgres && !part.generated.empty()) {  // It can only compute them.
    sent.generated.clear();
    fields = (SqlText(part.columns).size() + 1) / 2;
  }
  PartReader reader(folder, part, progress);
  Feed feed(reader, fields);
  const std::uint64_t loaded =
      connection.copy_in(load_statement(sent), [&] { return feed.next(); });
  if (loaded != part.digest.rows) {
    throw std::runtime_error(fmt::format("{} holds {} rows of {}, but the server took {}",
                                         part.file, part.digest.rows, part.table, loaded));
  }
}

}  // namespace baton::cli
