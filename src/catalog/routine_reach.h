// Which routines may call which. Bodies are text, so one may call any whose name it has as a word.
// That goes for views too. A name that is put together for EXECUTE is known by its start, if at
// all.
#pragma once

#include <vector>

#include "catalog/catalog.h"

namespace baton::catalog {

// A routine or relation, under a name that it has, had or will have.
struct Meaning {
  Oid object = kNoOid;
  std::string name;
  bool is_named_anywhere = false;  // As a routine or a type is. A view is named only after FROM.
};

// Whether a body that executes a text which is not written out in it counts as calling everything.
enum class Reach : bool { kNamed, kPossible };

class Callers {
 public:
  explicit Callers(CatalogPtr catalog);

  // The routines among these, and all that may call or read any of them.
  std::vector<Oid> of(std::vector<Meaning> changed, Reach reach) const;

 private:
  struct Body {
    Oid routine;
    std::string text;  // In lower case.
    bool may_name_anything;
  };

  CatalogPtr catalog_;
  std::vector<Body> bodies_;
};

// The routines among `objects`, and all that they may call.
std::vector<const Routine*> routines_reached(const Catalog& catalog, std::vector<Oid> objects,
                                             Reach reach = Reach::kNamed);

// Whether its body or its settings have the word.
bool mentions(const Routine& routine, std::string_view word);

// The relations that its own body may read.
std::vector<Oid> relations_reached(const Catalog& catalog, const Routine& routine);

// The objects, with all that their domains and composite types use and their routines may call.
std::vector<Oid> objects_reached(const Catalog& catalog, std::vector<Oid> objects);

enum class DomainRules : std::uint8_t { kSame, kMayDiffer };
// Whether a write to the table, or to a partition of it, runs the same functions in both catalogs.
bool runs_same_routines(const Table& table, const Catalog& seen, const Catalog& newest,
                        DomainRules rules = DomainRules::kSame);

// Of all that decides the results of routines_reached().
std::size_t hash_of_routines(const Catalog& catalog, std::vector<Oid> objects,
                             Reach reach = Reach::kPossible);

}  // namespace baton::catalog
