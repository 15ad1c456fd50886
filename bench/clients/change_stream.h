// A replication connection, and the messages of pgoutput 1 in text form. Failures of the server or
// the connection throw cli::ClientError.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"

struct pg_conn;
struct pg_result;

namespace baton::bench {

// One of pgoutput's messages. Read the fields that its kind has, in their order.
class Message {
 public:
  struct Commit {
    std::uint64_t end;  // The position to confirm.
    std::chrono::system_clock::time_point time;
  };
  struct Relation {
    std::uint32_t oid;
    std::string name;
    std::vector<std::pair<std::string, std::uint32_t>> columns;  // Each one's name and type.
  };
  using Row = std::vector<std::optional<std::string_view>>;
  struct Change {
    std::uint32_t relation = 0;
    Row before;  // Either may be empty.
    Row after;
  };

  explicit Message(std::string_view bytes)
      : kind(bytes.at(0)), size(bytes.size()), in_(bytes.substr(1)) {}

  Commit commit();                         // C
  Relation relation();                     // R
  void change(Change& into);               // I, U and D
  std::vector<std::uint32_t> truncated();  // T

  const char kind;
  const std::size_t size;

 private:
  template <typename T>
  T number();
  std::string name();

  ByteReader in_;
};

class ChangeStream {
 public:
  struct Slot {
    std::uint64_t position;
    std::string snapshot;  // Lasts until the next command.
  };

  explicit ChangeStream(const std::string& conninfo);

  Slot create_slot(const std::string& slot);
  void start(const std::string& slot, const std::string& publication);

  // Valid until the next call. Returns nothing if the server is silent for that long, or only asks
  // whether we are alive, which confirm() answers.
  std::optional<Message> next(std::chrono::milliseconds patience);
  void confirm(std::uint64_t position);

 private:
  using Result = std::unique_ptr<pg_result, void (*)(pg_result*)>;

  [[noreturn]] void fail(const pg_result* result = nullptr) const;
  Result execute(const std::string& command, int wanted_status);

  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> message_;
};

}  // namespace baton::bench
