// What one thread has learned of statements that come as text, and differ only in their literals
// (parse/literals.h). After a few runs, such a statement is planned with parameters for those, and
// is then neither parsed nor planned.
//
// Whenever that plan cannot be used, as for a literal that does not read or a newer catalog, the
// statement goes the ordinary way. So its errors are always those of its own text.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/ast/statement.h"
#include "sql/parse/literals.h"
#include "sql/session/monitoring/statement_log.h"

namespace baton::sql {

struct PlannedQuery;

struct Pattern {
  static constexpr int kRunsBeforePlanning = 2;

  std::optional<ast::Transaction> control;  // If it is BEGIN, COMMIT or one of their kin.
  std::weak_ptr<PlannedQuery> planned;      // The plan cache owns it, and pays for it.
  int runs_before_planning = kRunsBeforePlanning;
  // The literals that must stay, if any. Each set of their values has a pattern of its own.
  std::vector<bool> fixed;
  StatementLog::EntryPtr log_entry;
};
using PatternPtr = std::shared_ptr<Pattern>;

// One statement, which it points into.
struct PatternUse {
  std::string_view text;
  WrittenLiterals values;  // Those that are not fixed.
  PatternPtr pattern;
  PatternPtr general;  // With no literal fixed.
  bool is_parsed = true;
};

class Patterns {
 public:
  using Uses = absl::InlinedVector<std::unique_ptr<PatternUse>, 1>;

  // One for each of the text's statements, or none.
  Uses find(std::string_view text);
  // What stands for a parse of the text. Empty unless every one of them is known.
  static std::vector<ast::Statement> statements_of(std::string_view text, const Uses& uses);
  // Null if the statement has none.
  static std::unique_ptr<PatternUse> take(std::string_view text, const ast::Statement& statement,
                                          Uses& uses);

 private:
  const PatternPtr& find_or_add(std::string_view key);

  absl::flat_hash_map<std::string, PatternPtr> patterns_;
  std::size_t bytes_ = 0;
};

}  // namespace baton::sql
