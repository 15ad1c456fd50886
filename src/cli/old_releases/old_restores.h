// Up to release 0.4.0, a restore knew its dump by a checksum that only its own release can compute.
// So one that such a release left unfinished is known by the rows that it has loaded.
#pragma once

#include <set>
#include <string>

#include "cli/client/connection.h"
#include "cli/dump/manifest.h"

namespace baton::cli {

// Whether all the dump's tables exist, and hold exactly the rows of its parts that are `done`.
// False if that is no row at all.
bool has_loaded_from(Connection& connection, const DumpFolder& folder, const Manifest& manifest,
                     const std::set<std::string>& done);

// Its record does not say which definitions it has made, but making one again does.
bool was_made_before(const Step& step, const ClientError& error);

}  // namespace baton::cli
