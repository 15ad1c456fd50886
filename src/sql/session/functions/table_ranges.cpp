#include "sql/session/functions/table_ranges.h"

#include <algorithm>
#include <cmath>

#include "sql/session/access/row_security.h"
#include "types/array.h"

namespace baton::sql {
namespace {

using types::Call;
using types::Value;
using enum types::TypeId;

const txn::View& view_of(const Call& call) {
  const txn::View* view = env_of(call).running_view();
  if (view == nullptr) {
    throw unsupported("reading a snapshot outside a query");
  }
  return *view;
}

void require_stored(const catalog::Table* table) {
  if (table == nullptr || table->kind != catalog::TableKind::kTable) {
    throw SqlError(sqlstate::kWrongObjectType, "only a table has ranges of keys");
  }
}

// A level of the tree with about as many keys as there are pieces would give some pieces one
// subtree and some two. So the tree is cut finer, and the slivers are joined again.
Value split(const Call& call, types::Oid oid, std::int64_t rows, std::int32_t most_pieces) {
  constexpr std::size_t kSliversInPiece = 8;
  constexpr std::int32_t kMostPieces = 1 << 16;
  if (rows < 1 || most_pieces < 1) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the rows and pieces must be positive");
  }
  Environment& env = env_of(call);
  const catalog::Table* table = env.statement_catalog().find_table(oid);
  require_stored(table);
  env.authority().require(*table, catalog::kSelect);  // That on some columns will not do.
  const catalog::Need need{table, catalog::kSelect};
  env.identity.require({&need, 1}, env.statement_catalog(), env.authority());
  require_no_policies(env, *table);
  const txn::View& view = view_of(call);
  const double wanted =
      std::ceil(view.of(table->tree).estimate_entries() / static_cast<double>(rows));
  auto pieces =
      static_cast<std::size_t>(std::clamp<double>(wanted, 1, std::min(most_pieces, kMostPieces)));
  const std::vector<std::string> cuts =
      view.of(table->tree).cut_range({}, pieces * kSliversInPiece);
  pieces = std::min(pieces, cuts.size() + 1);
  std::vector<Value> bounds;
  for (std::size_t piece = 1; piece < pieces; ++piece) {
    bounds.push_back(Value::of_bytes(cuts[piece * (cuts.size() + 1) / pieces - 1]));
  }
  return types::make_array(kBytea, bounds, call.arena());
}

// A dump asks for its position once it has read the definitions. Before release 0.4.0 it did not
// say its release, and would leave these out without a word.
void require_informed_dump(Environment& env) {
  const catalog::Catalog& catalog = env.statement_catalog();
  const auto has_guards = [](const catalog::TablePtr& table) {
    return table->row_security != catalog::RowSecurity() || !table->rules.empty();
  };
  if (!env.catalogs.has_read_policies() && (!std::ranges::empty(catalog.routines()) ||
                                            std::ranges::any_of(catalog.tables(), has_guards))) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "this dump has not read the database's functions, triggers, policies and rules")
        .with_hint("Dump with the server's release of baton.");
  }
}

}  // namespace

void add_range_functions(types::Registry& registry) {
  registry
      .function("baton_split", {kRegClass, kInt8, kInt4}, types::array_of(kBytea),
                [](const Call& call, types::Oid table, std::int64_t rows, std::int32_t most) {
                  return split(call, table, rows, most);
                })
      .varying();
  registry
      .function("baton_snapshot_position", {}, kLsn,
                [](const Call& call) {
                  require_informed_dump(env_of(call));
                  const log::Numbering& numbering = env_of(call).engine.store.log().numbering();
                  return raw(numbering.number_of(view_of(call).position()));
                })
      .varying();
}

RangeReader::RangeReader(const txn::View& view, const copy::Target& target,
                         const copy::Options& options)
    : sides_(view, *target.table, txn::Direction::kForward),
      reader_(*target.table, target.columns),
      columns_(target.columns.size()) {
  require_stored(target.table);
  const std::string lower = options.key_from.value_or("");
  if (!options.key_below || lower < *options.key_below) {
    scan_.emplace(view.of(target.table->tree), txn::KeyRange{lower, options.key_below},
                  txn::Direction::kForward);
    sides_.restart({lower, options.key_below});
  }
}

// A batch starts small and grows while its rows have no large values.
exec::Batch RangeReader::next() {
  constexpr std::size_t kBatchBytes = 1 << 20;
  wanted_ = arena_.reserved_bytes() > kBatchBytes ? 1 : std::min(2 * wanted_ + 1, exec::kBatchRows);
  arena_.reset();
  const std::span<const txn::Entry> entries =
      scan_ ? scan_->next(wanted_) : std::span<const txn::Entry>();
  columns_.reserve(entries.size());
  reader_.read_batch(entries, sides_, arena_, columns_.starts());
  return columns_.batch(entries.size());
}

}  // namespace baton::sql
