#include "catalog/row_writer.h"

#include <algorithm>
#include <vector>

namespace baton::catalog {

std::size_t RowWriter::insert_all(const WriteContext& context, std::span<const txn::Entry> joined,
                                  std::size_t& written) {
  side_inserts_.clear();
  std::vector<txn::Entry> rows(joined.size());
  std::ranges::transform(joined, rows.begin(),
                         [&](const txn::Entry& row) { return side_inserts_.take(row); });
  txn::Transaction& transaction = context.transaction();
  for (std::size_t done = 0; done < rows.size();) {
    const std::size_t end =
        done + transaction.insert_run(context.view, table_.tree, std::span(rows).subspan(done));
    if (end == done) {
      return done;
    }
    for (std::size_t i = done; recorder_ && i < end; ++i) {
      recorder_->insert(context, rows[i], {}, joined[i].value.substr(rows[i].value.size()));
    }
    written += end - std::exchange(done, end);
  }
  side_inserts_.write(transaction, context.view);
  return rows.size();
}

}  // namespace baton::catalog
