// The one list of the SQL texts that a shape holds. Whatever must hold for each text goes by it.
#pragma once

#include <string>
#include <vector>

#include "catalog/routine.h"

namespace baton::catalog {

// It points into its shape.
struct StoredText {
  enum class Kind {
    kView,
    kPolicy,
    kDefault,
    kGeneration,
    kCheck,
    kIndex,
    kPartitionKey,
    kTrigger
  };

  bool is_query() const { return kind == Kind::kView || kind == Kind::kPolicy; }

  Kind kind;
  const std::string* sql;  // Not empty.
  types::Type type;        // What an expression is cast to.
  std::string_view part;   // The name of its view, policy, column, parameter or the like.
};

std::vector<StoredText> stored_texts(const Table& table);
std::vector<StoredText> stored_texts(const Index& index);
std::vector<StoredText> stored_texts(const Routine& routine);

}  // namespace baton::catalog
