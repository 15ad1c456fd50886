#include "catalog/named_objects.h"

#include <algorithm>

#include "catalog/stored_texts.h"
#include "types/scan.h"

namespace baton::catalog {
namespace {

void add_objects(std::vector<Oid>& uses, std::string_view sql, types::Type type = {}) {
  std::ranges::copy(objects_in(sql), std::back_inserter(uses));
  for (const types::TypeId id : {type.id, type.domain}) {
    if (types::object_of(id) != kNoOid) {
      uses.push_back(types::object_of(id));
    }
  }
}

std::vector<Oid> both_lists(std::vector<Oid> first, const std::vector<Oid>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

std::vector<Oid> relations_in_all(const std::vector<StoredText>& texts) {
  std::vector<Oid> named;
  for (const StoredText& text : texts) {
    named = both_lists(std::move(named), relations_in(*text.sql));
  }
  return named;
}

// Gives the text that follows each opening quote of that kind.
void for_each_quote(std::string_view sql, char quote, auto visit) {
  char open = 0;
  for (std::size_t at = 0; at < sql.size(); ++at) {
    if (sql[at] == open) {
      open = 0;
    } else if (open == 0 && (sql[at] == '\'' || sql[at] == '"')) {
      open = sql[at];
      if (open == quote) {
        visit(sql.substr(at + 1));
      }
    }
  }
}

// Those of users' objects, in literals that are cast to a type whose name starts so.
std::vector<Oid> oids_in_literals(std::string_view sql, std::string_view type) {
  std::vector<Oid> oids;
  for_each_quote(sql, '\'', [&](std::string_view rest) {
    const Oid oid = stored_oid(rest, "");
    types::take_digits(rest);
    for (const std::string_view cast : {"'::", "'::pg_catalog."}) {
      if (oid >= kFirstUserOid && rest.starts_with(cast) &&
          rest.substr(cast.size()).starts_with(type)) {
        oids.push_back(oid);
      }
    }
  });
  return oids;
}

}  // namespace

bool names_routine(std::string_view sql) {
  return sql.find(kRoutineNamePrefix) != std::string_view::npos;
}

Oid stored_oid(std::string_view name, std::string_view prefix) {
  Oid oid = kNoOid;
  if (name.starts_with(prefix)) {
    name.remove_prefix(prefix.size());
    types::parse_whole(types::take_digits(name), &oid);
  }
  return oid;
}

std::vector<Oid> objects_in(std::string_view sql) {
  std::vector<Oid> oids = oids_in_literals(sql, "regproc");
  for_each_quote(sql, '"', [&](std::string_view rest) {
    for (const auto prefix : {types::kEnumNamePrefix, types::kRowNamePrefix, kRoutineNamePrefix}) {
      if (const Oid oid = stored_oid(rest, prefix); oid >= kFirstUserOid) {
        oids.push_back(oid);
      }
    }
  });
  return oids;
}

std::vector<Oid> objects_used_by(const Index& index) {
  std::vector<Oid> uses = objects_in(index.predicate_sql);
  for (const IndexPart& part : index.parts) {
    add_objects(uses, part.expression_sql, part.type);
  }
  return uses;
}

std::vector<Oid> objects_used_by(const Trigger& trigger) {
  std::vector<Oid> uses = objects_in(trigger.when_sql);
  uses.push_back(trigger.routine);
  return uses;
}

std::vector<Oid> objects_used_by(const Policy& policy) {
  std::vector<Oid> uses;
  for (const RowTest* test : {&policy.of_old_rows, &policy.of_new_rows}) {
    add_objects(uses, test->query);
    std::ranges::transform(test->uses, std::back_inserter(uses), &Dependency::relation);
  }
  std::erase_if(uses, [](Oid oid) { return oid < kFirstUserOid; });
  return uses;
}

std::vector<Oid> objects_used_by(const Table& table) {
  std::vector<Oid> uses;
  for (const StoredText& text : stored_texts(table)) {
    add_objects(uses, *text.sql, text.type);
  }
  for (const ColumnPosition position : table.live_columns()) {
    add_objects(uses, "", table.columns[position].type);
  }
  for (const Policy& policy : table.row_security.policies) {
    std::ranges::copy(objects_used_by(policy), std::back_inserter(uses));
  }
  std::ranges::transform(table.triggers, std::back_inserter(uses), &Trigger::routine);
  return uses;
}

std::vector<Oid> objects_used_by(const Routine& routine) {
  std::vector<Oid> uses;
  add_objects(uses, "", routine.result);
  if (const auto& parts = routine.aggregation) {
    add_objects(uses, '"' + parts->transition + "\" \"" + parts->final + '"', parts->state);
  }
  for (const RoutineParameter& parameter : routine.parameters) {
    add_objects(uses, parameter.default_sql, parameter.type);
  }
  return uses;
}

std::vector<Oid> relations_in(std::string_view sql) { return oids_in_literals(sql, "regclass"); }

std::vector<Oid> relations_named_by(const Routine& routine) {
  return relations_in_all(stored_texts(routine));
}

std::vector<Oid> needs_of(std::string_view sql) {
  return both_lists(objects_in(sql), relations_in(sql));
}

std::vector<Oid> needs_of(const Index& index) {
  return both_lists(objects_used_by(index), relations_in_all(stored_texts(index)));
}

std::vector<Oid> needs_of(const Trigger& trigger) {
  return both_lists(objects_used_by(trigger), relations_in(trigger.when_sql));
}

std::vector<Oid> needs_of(const Table& table) {
  std::vector<StoredText> texts = stored_texts(table);
  std::erase_if(texts, [](const StoredText& text) {
    return text.is_query() || text.kind == StoredText::Kind::kDefault;
  });
  return both_lists(objects_used_by(table), relations_in_all(texts));
}

std::vector<Oid> needs_of(const Routine& routine) {
  return both_lists(objects_used_by(routine), relations_named_by(routine));
}

bool calls_routines(const Index& index) {
  return names_routine(index.predicate_sql) ||
         std::ranges::any_of(index.parts, names_routine, &IndexPart::expression_sql);
}

}  // namespace baton::catalog
