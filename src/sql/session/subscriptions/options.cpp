#include "sql/session/subscriptions/options.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/error.h"
#include "sql/parse/parse.h"
#include "stream/publisher.h"

namespace baton::sql::subscriptions {
namespace {

// Each option is taken once. What is left at the end does not belong to the statement.
class OptionList {
 public:
  explicit OptionList(ast::Options options) : left_(std::move(options)) {
    for (const ast::Option& option : left_) {
      if (std::ranges::count(left_, option.name, &ast::Option::name) > 1) {
        throw SqlError(sqlstate::kSyntaxError, "conflicting or redundant options");
      }
    }
  }

  std::optional<ast::Option> take(std::string_view name) {
    const auto found = std::ranges::find(left_, name, &ast::Option::name);
    if (found == left_.end()) {
      return std::nullopt;
    }
    ast::Option option = std::move(*found);
    left_.erase(found);
    return option;
  }

  bool take_boolean(std::string_view name, bool otherwise) {
    const std::optional<ast::Option> option = take(name);
    return option ? option->as_boolean() : otherwise;
  }

  std::optional<std::string> take_text(std::string_view name) {
    const std::optional<ast::Option> option = take(name);
    if (option && !option->value) {
      throw SqlError(sqlstate::kSyntaxError, "{} requires a parameter", name);
    }
    return option ? option->value : std::nullopt;
  }

  std::optional<std::string> take_word(std::string_view name,
                                       std::initializer_list<std::string_view> words) {
    std::optional<std::string> text = take_text(name);
    if (text) {
      absl::AsciiStrToLower(&*text);
    }
    if (text && std::ranges::count(words, *text) == 0) {
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized {} value: \"{}\"", name,
                     *text);
    }
    return text;
  }

  // The text is read as the list of a TRUNCATE, which is never run.
  std::vector<ast::QualifiedName> take_tables(std::string_view name) {
    const std::optional<std::string> text = take_text(name);
    if (!text) {
      return {};
    }
    try {
      const std::vector<ast::Statement> parsed = parse("TRUNCATE TABLE " + *text + " RESTRICT");
      if (parsed.size() == 1) {
        return std::get<ast::Truncate>(*parsed.front().as<ast::Ddl>()).tables;
      }
    } catch (const SqlError& error) {
      if (error.state != sqlstate::kSyntaxError) {
        throw;
      }
    }
    throw SqlError(sqlstate::kInvalidName, "{} requires a list of tables", name);
  }

  void require_none_left() const {
    if (!left_.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "unrecognized subscription parameter: \"{}\"",
                     left_.front().name);
    }
  }

 private:
  ast::Options left_;
};

void refuse_together(bool clash, std::string_view first, std::string_view second) {
  if (clash) {
    throw SqlError(sqlstate::kSyntaxError, "{} and {} = true are mutually exclusive options", first,
                   second);
  }
}

void read_settings(OptionList& options, catalog::Subscription& subscription, Wishes& wishes) {
  if (const std::optional<std::string> slot = options.take_text("slot_name")) {
    subscription.slot = *slot == "none" ? "" : *slot;
    wishes.names_slot = true;
  }
  subscription.binary = options.take_boolean("binary", subscription.binary);
  subscription.disable_on_error =
      options.take_boolean("disable_on_error", subscription.disable_on_error);
  subscription.run_as_owner = options.take_boolean("run_as_owner", subscription.run_as_owner);
  options.take_boolean("password_required", true);  // It binds no superuser.
  if (const std::optional<ast::Option> streaming = options.take("streaming")) {
    subscription.streaming = streaming->value == "parallel" || streaming->as_boolean();
  }
  if (const std::optional<std::string> origin = options.take_word("origin", {"any", "none"})) {
    subscription.any_origin = origin == "any";
  }
  subscription.synchronous_commit =
      options
          .take_word("synchronous_commit",
                     {"on", "off", "true", "false", "local", "remote_write", "remote_apply"})
          .value_or(subscription.synchronous_commit);
  if (options.take_boolean("two_phase", false)) {
    throw unsupported("two_phase").with_hint("Without it, they are applied at their commits.");
  }
}

void read_creation(OptionList& options, catalog::Subscription& subscription, Wishes& wishes) {
  wishes.connect = options.take_boolean("connect", true);
  const auto if_connected = [&](std::string_view name) {
    const bool wanted = options.take_boolean(name, wishes.connect);
    refuse_together(wanted && !wishes.connect, "connect = false", name);
    return wanted;
  };
  subscription.enabled = if_connected("enabled");
  wishes.create_slot = if_connected("create_slot");
  wishes.copy_data = if_connected("copy_data");
  subscription.failover = options.take_boolean("failover", false);
}

}  // namespace

Wishes read_options(const ast::SubscriptionCommand& command, catalog::Subscription& subscription) {
  using enum ast::SubscriptionCommand::Kind;
  OptionList options(command.options);
  Wishes wishes;
  if (command.kind == kCreate) {
    subscription.slot = command.name;
    read_settings(options, subscription, wishes);
    read_creation(options, subscription, wishes);
  } else if (command.kind == kSetOptions) {
    read_settings(options, subscription, wishes);
  } else if (command.kind == kSetEnabled) {
    subscription.enabled = options.take_boolean("enabled", true);
  } else if (command.kind == kSkip) {
    const std::string position = options.take_text("lsn").value_or("none");
    subscription.skipped = position == "none" ? Lsn{} : stream::parse_position(position);
  } else if (command.kind == kRefresh || !command.publications.empty()) {
    wishes.refresh = command.kind == kRefresh || options.take_boolean("refresh", true);
    wishes.copy_data = options.take_boolean("copy_data", true);
    if (wishes.refresh) {
      wishes.copy_again = options.take_tables("copy_again");
      wishes.keep_rows = options.take_tables("keep_rows");
    }
  }
  options.require_none_left();
  refuse_together(subscription.slot.empty() && subscription.enabled, "slot_name = NONE", "enabled");
  refuse_together(subscription.slot.empty() && wishes.create_slot, "slot_name = NONE",
                  "create_slot");
  return wishes;
}

}  // namespace baton::sql::subscriptions
