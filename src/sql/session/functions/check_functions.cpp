#include "sql/session/functions/check_functions.h"

#include <xxhash.h>

#include "catalog/counters.h"
#include "catalog/named_objects.h"
#include "sql/check/page_check.h"
#include "sql/check/table_check.h"
#include "sql/exec/row_expression.h"
#include "sql/session/access/writers.h"
#include "sql/session/environment.h"
#include "txn/graveyard.h"
#include "txn/store.h"
#include "txn/token.h"
#include "types/array.h"

namespace baton::sql::check {
namespace {

using types::Call;
using types::Value;
using enum types::TypeId;

const txn::View& begin_check(Environment& env) {
  env.require_superuser("check data");
  if (env.running_view() == nullptr) {
    throw unsupported("checking data outside a query");
  }
  runtime::begin_long_work();
  return *env.running_view();
}

template <typename Check>
Value run_check(const Call& call, Check check) {
  Environment& env = env_of(call);
  Findings findings;
  check(env, Subject{env.engine.store, begin_check(env), findings});
  const std::vector<std::string> texts = std::move(findings).list();
  std::vector<Value> values(texts.size());
  std::ranges::transform(texts, values.begin(),
                         [](const std::string& text) { return Value::of_bytes(text); });
  return types::make_array(kText, values, call.arena());
}

// An index does not record its writers' settings, and they may differ among themselves. If it fits
// another writer's than those that were tried, it is not damaged, and a rebuild could spoil it.
void try_other_writers(Environment& env, const Subject& subject, const catalog::Table& table) {
  constexpr std::size_t kMostTries = 8;
  const catalog::Catalog& catalog = env.statement_catalog();
  const Writers writers(table, catalog);
  if (writers.kinds().size() < 2 ||
      std::ranges::none_of(table.indexes, [](const catalog::Index& index) {
        return catalog::calls_routines(index);
      })) {
    return;
  }
  for (const catalog::Oid writer : writers.kinds() | std::views::take(kMostTries)) {
    Findings findings;
    env.imitate(writer, [&] {
      exec::ShapeCompiler compiler(catalog, env.functions);
      check_table({subject.store, subject.view, findings}, table, compiler);
    });
    if (findings.is_empty()) {
      subject.findings.clear();
      if (writer != writers.owner()) {
        subject.findings.add(fmt::format(
            R"(its indexes fit the settings of role "{}", but not those of others who may write to it)",
            catalog.rights().name_of(writer)));
      }
      return;
    }
  }
}

Value check_relation(const Call& call, types::Oid oid) {
  return run_check(call, [&](Environment& env, const Subject& subject) {
    const catalog::Catalog& catalog = env.statement_catalog();
    const catalog::Table* table = catalog.find_table(oid);
    if (table == nullptr || table->kind != catalog::TableKind::kTable) {
      throw SqlError(sqlstate::kWrongObjectType, "the relation with OID {} is not a table", oid);
    }
    exec::ShapeCompiler compiler(catalog, env.functions);
    check_table(subject, *table, compiler);
    if (!subject.findings.is_empty()) {
      try_other_writers(env, subject, *table);
    }
  });
}

Value check_catalog(const Call& call) {
  return run_check(call, [](Environment& /*env*/, const Subject& subject) {
    LeavesRead::start_afresh();
    check_structure(subject, txn::kCatalogTree, "definitions");
    check_structure(subject, txn::kCounterTree, "sequences");
    check_structure(subject, txn::kGraveyardTree, "the list of dropped trees");
    check_structure(subject, txn::kTokenKeyTree, "the key for snapshot tokens");
  });
}

Value check_pages(const Call& call, std::int32_t part, std::int32_t parts, bool skips_read) {
  if (part < 0 || part >= parts) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the part must be from 0 to one below {}",
                   parts);
  }
  return run_check(call, [&](Environment& /*env*/, const Subject& subject) {
    const auto known = skips_read ? LeavesRead::so_far() : std::make_shared<LeavesRead>();
    check_stored_pages(subject.store.storage(), part, parts, *known, subject.findings);
  });
}

// No snapshot covers it. What a primary says is saved by then, so that replicas can wait for it.
std::int64_t digest_sequence(Environment& env, const catalog::Sequence& sequence) {
  const std::string stored = catalog::stored_counter(env.transaction, sequence.counter);
  if (txn::Store& store = env.engine.store; store.is_primary()) {
    store.wait_published(store.log().appended(), kNever);
  }
  return static_cast<std::int64_t>(XXH3_64bits(stored.data(), stored.size()));
}

std::int64_t digest_relation(const Call& call, types::Oid oid) {
  const txn::View& view = begin_check(env_of(call));
  const catalog::Table* table = env_of(call).statement_catalog().find_table(oid);
  if (table != nullptr && table->kind == catalog::TableKind::kSequence) {
    return digest_sequence(env_of(call), table->sequence);
  }
  if (table == nullptr || table->tree == TreeId{}) {
    throw SqlError(sqlstate::kWrongObjectType, "the relation with OID {} stores no rows", oid);
  }
  return static_cast<std::int64_t>(digest_of(view, *table));
}

bool disown_data(const Call& call) {
  Environment& env = env_of(call);
  env.require_superuser("replace a node's data");
  const std::function<void()>& disown = env.engine.store.options().disown_data;
  if (!disown) {
    throw unsupported("replacing the data of a standalone node, or of one that stores no pages");
  }
  runtime::run_blocking(disown);
  return true;
}

}  // namespace

void add_functions(types::Registry& registry) {
  registry
      .function("baton_digest", {}, kInt8,
                [](const Call& call) {
                  return static_cast<std::int64_t>(
                      digest_of(begin_check(env_of(call)), txn::kCatalogTree));
                })
      .varying();
  registry
      .function("baton_digest", {kRegClass}, kInt8,
                [](const Call& call, types::Oid table) { return digest_relation(call, table); })
      .varying();
  registry
      .function("baton_disown_data", {}, kBool, [](const Call& call) { return disown_data(call); })
      .varying();
  registry
      .function("baton_check", {}, kTextArray, [](const Call& call) { return check_catalog(call); })
      .varying();
  registry
      .function("baton_check", {kRegClass}, kTextArray,
                [](const Call& call, types::Oid table) { return check_relation(call, table); })
      .varying();
  registry
      .function("baton_check_pages", {kInt4, kInt4}, kTextArray,
                [](const Call& call, std::int32_t part, std::int32_t parts) {
                  return check_pages(call, part, parts, false);
                })
      .varying();
  registry
      .function("baton_check_pages", {kInt4, kInt4, kBool}, kTextArray,
                [](const Call& call, std::int32_t part, std::int32_t parts, bool skips_read) {
                  return check_pages(call, part, parts, skips_read);
                })
      .varying();
}

}  // namespace baton::sql::check
