// The enums, row types and routines that shapes use. Stored text names each by its OID, in quotes:
// "enum#16390", "row#16391", "routine#16392". A literal can name a routine too: '16392'::regproc.
#pragma once

#include <string_view>
#include <vector>

#include "catalog/routine.h"

namespace baton::catalog {

// The OID in such a name, or zero.
Oid stored_oid(std::string_view name, std::string_view prefix);

// Each may list one more than once. A row type goes by its relation's OID.
std::vector<Oid> objects_in(std::string_view sql);
std::vector<Oid> objects_used_by(const Index& index);
std::vector<Oid> objects_used_by(const Trigger& trigger);
std::vector<Oid> objects_used_by(const Policy& policy);  // With the relations that it reads.
std::vector<Oid> objects_used_by(const Table& table);
std::vector<Oid> objects_used_by(const Routine& routine);

// The relations in regclass literals, as in nextval('16393'::regclass). Views, policies and
// columns' defaults keep lists of their own.
std::vector<Oid> relations_in(std::string_view sql);
std::vector<Oid> relations_named_by(const Routine& routine);

// Both kinds together: what cannot be dropped while this stays.
std::vector<Oid> needs_of(std::string_view sql);
std::vector<Oid> needs_of(const Index& index);
std::vector<Oid> needs_of(const Trigger& trigger);
std::vector<Oid> needs_of(const Table& table);
std::vector<Oid> needs_of(const Routine& routine);

bool names_routine(std::string_view sql);
// Whether computing its entries can run a user's function.
bool calls_routines(const Index& index);

}  // namespace baton::catalog
