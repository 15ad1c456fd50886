// Sends a portal's rows in the formats that its client chose.
#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/session/client.h"

namespace baton::sql {

class ResultWriter {
 public:
  void add_column(types::Type type, bool is_text);
  void send(Client& client, const exec::Batch& batch, const types::Context& context) const;

 private:
  absl::InlinedVector<types::Writer, 16> writers_;
  // The columns whose binary form no Writer can make, since it depends on their types.
  std::vector<std::pair<std::size_t, types::TypeId>> of_row_types_;
};

}  // namespace baton::sql
