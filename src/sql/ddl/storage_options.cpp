#include "sql/ddl/storage_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "sql/ddl/row_order.h"

namespace baton::sql::ddl {
namespace {

bool is_known(std::string_view name) {
  constexpr std::array kNames{"fillfactor",
                              "toast_tuple_target",
                              "parallel_workers",
                              "deduplicate_items",
                              "vacuum_truncate",
                              "vacuum_index_cleanup",
                              "log_autovacuum_min_duration",
                              "fastupdate",
                              "gin_pending_list_limit"};
  return name.starts_with("autovacuum_") || std::ranges::find(kNames, name) != kNames.end();
}

void check_fillfactor(const std::string& value) {
  int percent = 0;
  if (!absl::SimpleAtoi(value, &percent) || percent < 10 || percent > 100) {
    throw SqlError(sqlstate::kInvalidParameterValue,
                   "value {} out of bounds for option \"fillfactor\"", value)
        .with_detail(R"(Valid values are between "10" and "100".)");
  }
}

}  // namespace

void set_options(std::vector<std::string>& recorded, const ast::Options& options) {
  reset_options(recorded, options);
  for (const ast::Option& option : options) {
    if (option.name == "oids" || (option.name.starts_with("toast.") &&
                                  is_known(option.name.substr(option.name.find('.') + 1)))) {
      throw unsupported(fmt::format("the parameter \"{}\"", option.name));
    }
    if (!is_known(option.name)) {
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized parameter \"{}\"",
                     option.name);
    }
    const std::string value = option.value.value_or("true");
    if (option.name == "fillfactor") {
      check_fillfactor(value);
    }
    recorded.push_back(option.name + "=" + value);
  }
}

void set_table_options(const Edit& edit, Table& table, const ast::Options& options) {
  ast::Options others = options;
  std::erase_if(others, [](const ast::Option& option) { return option.name == kRowOrderOption; });
  set_options(table.options, others);
  for (const ast::Option& option : options) {
    if (option.name == kRowOrderOption) {
      check_row_order(edit, option);
      reset_options(table.options, {option});
      table.options.push_back(option.name + "=" + *option.value);
    }
  }
}

void reset_options(std::vector<std::string>& recorded, const ast::Options& options) {
  for (const ast::Option& option : options) {
    std::erase_if(recorded,
                  [&](const std::string& each) { return each.starts_with(option.name + "="); });
  }
}

}  // namespace baton::sql::ddl
