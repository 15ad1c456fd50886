// What a session needs from whatever carries its results.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "sql/bound/statement.h"
#include "sql/exec/batch.h"
#include "types/io.h"

namespace baton::stream {
class SlotUser;
struct StreamRequest;
}  // namespace baton::stream

namespace baton::sql {

enum class Format : std::int16_t { kText = 0, kBinary = 1 };

enum class Severity { kInfo, kNotice, kWarning, kError, kFatal };

using Columns = std::vector<bound::OutputColumn>;
using ColumnsPtr = std::shared_ptr<const Columns>;  // Null for a statement that returns no rows.

// No formats means text, and one applies to every position.
inline Format format_at(std::span<const Format> formats, std::size_t position) {
  return formats.empty() ? Format::kText : formats[formats.size() == 1 ? 0 : position];
}

// A client may buffer what it is given, and must call Session::await_saved() before any of it
// leaves. Any of these may throw, which fails the statement.
class Client {
 public:
  virtual ~Client() = default;

  virtual void describe_rows(const Columns& columns, std::span<const Format> formats) = 0;
  // There is one writer for each column.
  virtual void send_rows(const exec::Batch& batch, std::span<const types::Writer> writers,
                         const types::Context& context) = 0;
  // Never waits, since the statement may have committed.
  virtual void complete(std::string_view tag) = 0;
  virtual void complete_empty() = 0;
  // All that it has been given so far is saved. It must reach the client even if the session ends
  // with later replies held back, since an error in its place would deny a commit.
  virtual void release_replies() = 0;
  // Forgets what it has been given since then. An error takes its place.
  virtual void withdraw_replies() = 0;
  // Waits for the client to take some replies, if many have gathered.
  virtual void make_room() = 0;
  virtual void notify(Severity severity, const SqlError& notice) = 0;

  virtual void begin_copy_in(Format format, std::size_t columns) = 0;
  // Empty at the end. Valid until the next call.
  virtual std::string_view read_copy_data() = 0;

  virtual void begin_copy_out(Format format, std::size_t columns) = 0;
  // Takes whole CopyData messages.
  virtual void write_copy_data(std::string_view messages) = 0;
  virtual void end_copy_out() = 0;

  // Returns when the client asks to stop. `check_role` is called before each batch.
  virtual void send_changes(stream::SlotUser& user, const stream::StreamRequest& request,
                            const types::Context& printing,
                            absl::FunctionRef<void()> check_role) = 0;
};

}  // namespace baton::sql
