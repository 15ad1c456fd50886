#include "mirror.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <stdexcept>

namespace baton::bench {
namespace {

using nlohmann::json;

constexpr const char* kTables =
    "SELECT oid, relname FROM pg_class WHERE relkind = 'r' AND oid >= 16384";
constexpr const char* kNull = "\\N";

template <typename... Args>
void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) {
    throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
  }
}

void print_as_copy_does(std::optional<std::string_view> value, std::string& line) {
  constexpr std::string_view kSpecial = "\\\b\f\n\r\t\v";
  constexpr std::string_view kEscaped = "\\bfnrtv";
  if (!value) {
    line += kNull;
    return;
  }
  for (const char letter : *value) {
    const bool plain = letter > '\r' && letter != '\\';
    if (const std::size_t at = plain ? kSpecial.npos : kSpecial.find(letter); at != kSpecial.npos) {
      line += {'\\', kEscaped[at]};
    } else {
      line += letter;
    }
  }
}

std::string key_of(std::string_view line) { return std::string(line.substr(0, line.find('\t'))); }

void for_each_line(cli::Connection& session, const std::string& table,
                   absl::FunctionRef<void(std::string_view)> visit) {
  session.copy_out(fmt::format("COPY {} TO STDOUT", cli::quote_identifier(table)),
                   [&](std::string_view line) { visit(line.substr(0, line.size() - 1)); });
}

}  // namespace

void Mirror::Table::reshape(const json& shape) {
  std::string filler;
  const json& given = shape.at("filler");
  print_as_copy_does(given.is_null() ? std::nullopt : std::optional(given.get<std::string_view>()),
                     filler);
  std::vector<int> numbers;
  columns.clear();
  for (const json& column : shape.at("columns")) {
    numbers.push_back(column.at(0));
    columns.emplace_back(column.at(1), column.at(2));
    fillers.try_emplace(numbers.back(), filler);
  }
  if (layouts.empty() || layouts.back() != numbers) {
    layouts.push_back(std::move(numbers));
  }
}

std::string Mirror::Table::in_present_shape(const Row& row) const {
  const std::vector<int>& written = layouts[row.layout];
  const std::vector<absl::string_view> old_values = absl::StrSplit(row.line, '\t');
  std::vector<absl::string_view> values;
  for (const int number : layouts.back()) {
    const auto at = std::ranges::find(written, number);
    values.push_back(at == written.end() ? fillers.at(number)
                                         : old_values.at(at - written.begin()));
  }
  return absl::StrJoin(values, "\t");
}

Mirror::Mirror(cli::Connection& session, std::uint64_t position) : position_(position) {
  for (const cli::Row& found : session.query(kTables)) {
    json shape = {{"filler", nullptr}};
    for (const cli::Row& column : session.query(
             fmt::format("SELECT attnum, attname, atttypid FROM pg_attribute WHERE attrelid = {} "
                         "AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
                         std::stoul(found[0])))) {
      shape["columns"].push_back({std::stoi(column[0]), column[1], std::stoul(column[2])});
    }
    Table& table = tables_[std::stoul(found[0])];
    table.reshape(shape);
    for_each_line(session, found[1], [&](std::string_view line) {
      table.rows.emplace(key_of(line), Table::Row{0, std::string(line)});
    });
  }
}

void Mirror::begin_connection() {
  relations_.clear();
  received_ = 0;
  in_transaction_ = false;
  steps_.clear();
}

void Mirror::take(Message& message) {
  require((message.kind == 'B') != in_transaction_, "message {} is out of place", message.kind);
  in_transaction_ = message.kind != 'C';
  if (message.kind == 'R') {
    const auto relation = std::make_shared<const Message::Relation>(message.relation());
    relations_[relation->oid] = relation;
  } else if (message.kind == 'T') {
    for (const std::uint32_t oid : message.truncated()) {
      steps_.push_back({'T', relations_.at(oid)});
    }
  } else if (message.kind == 'C') {
    commit(message.commit().end);
  } else if (message.kind != 'B') {
    add_change(message);
  }
}

void Mirror::add_change(Message& message) {
  message.change(change_);
  Step& step = steps_.emplace_back(Step{message.kind, relations_.at(change_.relation)});
  if (message.kind != 'I') {
    print_as_copy_does((change_.before.empty() ? change_.after : change_.before).at(0),
                       step.old_key);
  }
  for (const auto& value : change_.after) {
    step.line += &value == change_.after.data() ? "" : "\t";
    print_as_copy_does(value, step.line);
  }
  if (message.kind == 'I' && step.relation->name == "shapes") {
    step.shaped = std::stoul(std::string(change_.after.at(1).value()));
    step.shape = change_.after.at(2).value();
  }
}

void Mirror::commit(std::uint64_t end) {
  require(end > std::exchange(received_, end), "commits are out of order");
  if (end <= position_) {
    ++repeats_;
  } else {
    std::ranges::for_each(steps_, [this](Step& step) { apply(step); });
    position_ = end;
    ++commits_;
  }
  steps_.clear();
}

void Mirror::apply(Step& step) {
  const Message::Relation& relation = *step.relation;
  Table& table = tables_[relation.oid];
  require(relation.columns == table.columns, "a change to {} has the columns {}, and not {}",
          relation.name, relation.columns, table.columns);
  if (step.kind == 'T') {
    table.rows.clear();
  } else if (step.kind != 'I') {
    require(table.rows.erase(step.old_key) == 1, "a change to {} names the missing row {}",
            relation.name, step.old_key);
  }
  if (step.kind == 'I' || step.kind == 'U') {
    const std::string key = key_of(step.line);
    Table::Row row{table.layouts.size() - 1, std::move(step.line)};
    require(table.rows.emplace(key, std::move(row)).second, "a change to {} repeats the key {}",
            relation.name, key);
  }
  if (step.shaped != 0) {
    tables_[step.shaped].reshape(json::parse(step.shape));
  }
}

std::vector<std::string> Mirror::differences(cli::Connection& session) const {
  std::vector<std::string> differences;
  for (const cli::Row& found : session.query(kTables)) {
    const Table& table = tables_.at(std::stoul(found[0]));
    std::size_t same = 0;
    std::size_t other = 0;
    std::string example;
    for_each_line(session, found[1], [&](std::string_view line) {
      const auto ours = table.rows.find(key_of(line));
      if (ours != table.rows.end() && table.in_present_shape(ours->second) == line) {
        ++same;
      } else if (other++ == 0) {
        example = fmt::format(", such as {}", line);
      }
    });
    if (other != 0 || same != table.rows.size()) {
      differences.push_back(fmt::format("{} has {} of the consumer's {} rows, and {} others{}",
                                        found[1], same, table.rows.size(), other, example));
    }
  }
  return differences;
}

}  // namespace baton::bench
