// pg_settings, which shows the session's own.
#pragma once

#include "catalog/shape.h"

namespace baton::sql {

catalog::Table settings_table();

}  // namespace baton::sql
