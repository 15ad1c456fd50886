// What a step makes and what it uses. A dump qualifies every name that is not built in, so its
// tokens tell, except inside a function's body.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cli/dump/sql_text.h"

namespace baton::cli {

bool makes_routine(const Step& step);
bool makes_view(const Step& step);
// A table, or one of its columns.
bool makes_table(const Step& step);
// The relation, index, type or routine. Empty for any other step.
Object name_made_by(const Step& step);

// Whether a literal there may stand for an object.
bool has_object_literal(const SqlText& sql, SqlText::Span span);
std::set<Object> objects_in_literals(const Step& step);
std::set<Object> routines_called_in(const std::string& text);
// All that it names after its own subject.
std::set<Object> names_used_by(const Step& step);

// A CREATE FUNCTION, PROCEDURE or AGGREGATE.
struct RoutineText {
  explicit RoutineText(const Step& step);
  bool has_option(std::string_view keyword) const;

  SqlText sql;
  std::string signature;  // As ALTER ROUTINE takes it.
  std::string without_defaults;
};

// Which of some steps use which. They must outlive it.
class StepGraph {
 public:
  explicit StepGraph(const std::vector<const Step*>& steps);
  // Those that `from` use, directly or not.
  std::set<const Step*> reached_from(std::vector<const Step*> from) const;

 private:
  std::multimap<Object, const Step*> makers_;
};

}  // namespace baton::cli
