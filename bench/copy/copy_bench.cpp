// Times COPY's parsing and printing alone, in CPU time of one thread, and checks that the file
// comes back unchanged.
//
//   copy_bench transfers.csv int8 int8 int8 'numeric(18,2)' timestamptz text
#include <fmt/core.h>

#include <ctime>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "sql/copy/dumper.h"
#include "sql/copy/loader.h"
#include "types/scan.h"

namespace baton::sql::copy {
namespace {

constexpr std::size_t kChunkBytes = 8192;  // As psql sends.

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run(const std::string& file, const std::vector<Column>& columns) {
  const Options options{.format = Format::kCsv, .delimiter = ',', .null = ""};
  const types::Context context;
  std::string_view unread = file;
  std::string_view unmatched = file;
  Loader loader("t", columns, options, context, [&] {
    const std::string_view chunk = unread.substr(0, kChunkBytes);
    unread.remove_prefix(chunk.size());
    return chunk;
  });
  Dumper dumper(columns, options, context);
  double parsing = 0;
  double printing = 0;
  for (exec::Batch batch{.rows = 1}; batch;) {
    const double start = cpu_seconds();
    batch = loader.next(exec::kBatchRows);
    const double parsed = cpu_seconds();
    for (std::size_t row = 0; row < batch.rows; ++row) {
      dumper.add_row(batch, row);
    }
    parsing += parsed - start;
    printing += cpu_seconds() - parsed;
    for (ByteReader in(dumper.take_messages()); !in.done();) {
      in.fixed<char>();
      const std::string_view line = in.bytes(types::swap_bytes(in.fixed<std::uint32_t>()) - 4);
      CHECK(unmatched.starts_with(line), "printed a different row: {}", line);
      unmatched.remove_prefix(line.size());
    }
  }
  CHECK(unmatched.empty(), "rows are missing");
  const double megabytes = static_cast<double>(file.size()) / 1e6;
  fmt::print("parse {:.0f} MB/s, print {:.0f} MB/s\n", megabytes / parsing, megabytes / printing);
}

}  // namespace
}  // namespace baton::sql::copy

int main(int argc, char** argv) {
  CHECK(argc > 2, "usage: copy_bench FILE.csv TYPE...");
  std::vector<baton::sql::copy::Column> columns;
  for (int i = 2; i < argc; ++i) {
    columns.push_back({argv[i], baton::types::parse_type_name(argv[i]).value()});
  }
  std::ostringstream file;
  CHECK(file << std::ifstream(argv[1]).rdbuf(), "cannot read {}", argv[1]);
  for (int round = 0; round < 3; ++round) {
    baton::sql::copy::run(file.str(), columns);
  }
}
