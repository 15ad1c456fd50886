#include "sql/session/replies/result_writer.h"

#include "types/declared_binary.h"

namespace baton::sql {

void ResultWriter::add_column(types::Type type, bool is_text) {
  if (!is_text && types::holds_rows(type.id)) {
    of_row_types_.emplace_back(writers_.size(), type.id);
    type = types::TypeId::kBytea;
  }
  const types::Codec& codec = types::codec_of(type.id);
  writers_.push_back(is_text ? codec.write_text : codec.write_binary);
}

void ResultWriter::send(Client& client, const exec::Batch& batch,
                        const types::Context& context) const {
  if (of_row_types_.empty()) [[likely]] {
    return client.send_rows(batch, writers_, context);
  }
  std::vector<const types::Value*> columns(writers_.size());
  std::vector<types::Value> values(writers_.size());
  std::vector<std::string> bytes(writers_.size());
  for (std::size_t row = 0; row < batch.rows; ++row) {
    for (std::size_t column = 0; column < columns.size(); ++column) {
      columns[column] = &(values[column] = batch.columns[column][row]);
    }
    for (const auto& [column, type] : of_row_types_) {
      if (!values[column].is_null()) {
        bytes[column].clear();
        types::write_declared_binary(values[column], type, context, bytes[column]);
        values[column] = types::Value::of_bytes(bytes[column]);
      }
    }
    client.send_rows({1, columns.data()}, writers_, context);
  }
}

}  // namespace baton::sql
