// Prints a partition's bound, and the condition that it puts on rows.
#include <fmt/format.h>

#include "base/bytes.h"
#include "catalog/named_objects.h"
#include "catalog/partitions.h"
#include "sql/bind/enum_names.h"
#include "sql/system/definitions.h"
#include "types/io.h"

namespace baton::sql::system {
namespace {

constexpr std::string_view kBoundMarkPrefix = "{PARTITIONBOUNDSPEC :relid ";
constexpr std::string_view kBoundMarkText = " :text ";

std::string bound_text(const catalog::BoundValue& bound, types::TypeId type,
                       const types::Context& printing) {
  using Kind = catalog::BoundValue::Kind;
  if (bound.kind != Kind::kValue) {
    return bound.kind == Kind::kMinimum ? "MINVALUE" : "MAXVALUE";
  }
  ByteReader in(bound.packed);
  const types::Value value = types::unpack_value(in);
  if (value.is_null()) {
    return "NULL";
  }
  if (type == types::TypeId::kBool) {
    return value.as_bool() ? "true" : "false";
  }
  const std::string text = types::to_text(value, type, printing);
  const bool reads_back = type == types::TypeId::kInt4 ||
                          (type == types::TypeId::kNumeric && text.find('.') != text.npos);
  return reads_back && !text.starts_with('-') ? text : types::quote_literal(text);
}

std::string joined_tests(const std::vector<std::string>& tests, std::string_view word) {
  return tests.size() == 1 ? tests.front() : fmt::format("({})", fmt::join(tests, word));
}

// The tests on a table's key that a row of one of its partitions passes.
class KeyTests {
 public:
  KeyTests(const catalog::Catalog& catalog, catalog::SearchPath path, const catalog::Table& table,
           const types::Context& printing)
      : catalog_(catalog), path_(path), table_(table), printing_(printing) {
    for (const catalog::IndexPart& part : table.partitioning->key.parts) {
      keys_.push_back(Definitions(catalog, path).index_part(table, part));
    }
  }

  std::vector<std::string> of(const catalog::PartitionBound& bound) const {
    if (bound.is_default()) {
      return of_default();
    }
    if (bound.modulus != 0) {
      return {fmt::format("satisfies_hash_partition('{}'::oid, {}, {}, {})", table_.oid,
                          bound.modulus, bound.remainder, fmt::join(keys_, ", "))};
    }
    return bound.to.empty() ? of_list(bound.from) : within(bound, not_null());
  }

 private:
  using Values = std::span<const catalog::BoundValue>;

  std::string literal(const catalog::BoundValue& value, std::size_t part) const {
    const types::TypeId type = table_.partitioning->key.parts[part].type.id;
    const std::string text = bound_text(value, type, printing_);
    // A bare "character" or "bit" would cut the value short.
    return text.ends_with('\'') && type != types::TypeId::kBpchar && type != types::TypeId::kBit
               ? text + "::" + type_display_name(type, catalog_, path_)
               : text;
  }

  std::vector<std::string> of_default() const {
    std::vector<catalog::BoundValue> listed;
    std::vector<std::string> ranges;
    for (const catalog::Oid oid : catalog::partitions_of(table_)) {
      if (const catalog::PartitionBound& other = catalog_.table(oid).bound; other.to.empty()) {
        listed.insert(listed.end(), other.from.begin(), other.from.end());
      } else {
        const std::vector<std::string> tests = within(other, {});
        ranges.push_back(tests.empty() ? "true" : joined_tests(tests, " AND "));
      }
    }
    if (listed.empty() && ranges.empty()) {
      return {};
    }
    std::vector<std::string> others = ranges.empty() ? of_list(listed) : not_null();
    if (!ranges.empty()) {
      others.push_back(joined_tests(ranges, " OR "));
    }
    return {fmt::format("(NOT {})", joined_tests(others, " AND "))};
  }

  std::vector<std::string> of_list(Values values) const {
    std::vector<std::string> texts;
    for (const catalog::BoundValue& value : values) {
      texts.push_back(literal(value, 0));
    }
    const bool has_null = std::erase(texts, "NULL") != 0;
    std::vector tests{fmt::format("({} IS {}NULL)", keys_[0], has_null ? "" : "NOT ")};
    if (texts.size() == 1) {
      tests.push_back(fmt::format("({} = {})", keys_[0], texts[0]));
    } else if (!texts.empty()) {
      tests.push_back(fmt::format("({} = ANY (ARRAY[{}]))", keys_[0], fmt::join(texts, ", ")));
    }
    return has_null ? std::vector{joined_tests(tests, " OR ")} : tests;
  }

  std::vector<std::string> not_null() const {
    std::vector<std::string> tests(keys_.size());
    std::ranges::transform(keys_, tests.begin(), [](const std::string& key) {
      return fmt::format("({} IS NOT NULL)", key);
    });
    return tests;
  }

  // Adds those of a range.
  std::vector<std::string> within(const catalog::PartitionBound& bound,
                                  std::vector<std::string> tests) const {
    using Kind = catalog::BoundValue::Kind;
    for (const bool is_lower : {true, false}) {
      Values edge = is_lower ? bound.from : bound.to;
      std::vector<std::string> keys;
      std::vector<std::string> texts;
      for (; !edge.empty() && edge[0].kind == Kind::kValue; edge = edge.subspan(1)) {
        keys.push_back(keys_[texts.size()]);
        texts.push_back(literal(edge[0], texts.size()));
      }
      const bool is_beyond = !edge.empty() && edge[0].kind == Kind::kMaximum;
      if (!keys.empty()) {
        tests.push_back(fmt::format("({} {}{} {})", joined_tests(keys, ", "), is_lower ? '>' : '<',
                                    is_lower != is_beyond ? "=" : "", joined_tests(texts, ", ")));
      }
    }
    return tests;
  }

  const catalog::Catalog& catalog_;
  const catalog::SearchPath path_;
  const catalog::Table& table_;
  const types::Context& printing_;
  std::vector<std::string> keys_;
};

}  // namespace

std::string bound_mark(const catalog::Table& table, const catalog::Catalog& catalog,
                       types::Host* host) {
  return table.partition_of != catalog::kNoOid
             ? fmt::format("{}{}{}{}}}", kBoundMarkPrefix, table.oid, kBoundMarkText,
                           Definitions(catalog, {}).partition_bound(table, {.host = host}))
             : "";
}

std::optional<std::string> marked_bound(std::string_view mark, const catalog::Catalog& catalog,
                                        const types::Context& printing) {
  const std::size_t label = mark.find(kBoundMarkText);
  if (!mark.starts_with(kBoundMarkPrefix) || label == mark.npos || !mark.ends_with('}')) {
    return std::nullopt;
  }
  if (const catalog::Table* table = catalog.find_table(catalog::stored_oid(mark, kBoundMarkPrefix));
      table != nullptr && bound_mark(*table, catalog, printing.host) == mark) {
    return Definitions(catalog, {}).partition_bound(*table, printing);
  }
  mark.remove_suffix(1);
  return std::string(mark.substr(label + kBoundMarkText.size()));
}

std::string Definitions::partition_bound(const catalog::Table& partition,
                                         const types::Context& printing) const {
  const catalog::PartitionBound& bound = partition.bound;
  const std::vector<catalog::IndexPart>& parts =
      catalog_.table(partition.partition_of).partitioning->key.parts;
  const auto list = [&](const std::vector<catalog::BoundValue>& values) {
    std::vector<std::string> texts;
    texts.reserve(values.size());
    for (const catalog::BoundValue& value : values) {
      texts.push_back(bound_text(value, parts[texts.size() % parts.size()].type.id, printing));
    }
    return fmt::format("({})", fmt::join(texts, ", "));
  };
  if (bound.modulus != 0) {
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", bound.modulus,
                       bound.remainder);
  }
  if (bound.to.empty()) {
    return bound.is_default() ? "DEFAULT" : "FOR VALUES IN " + list(bound.from);
  }
  return fmt::format("FOR VALUES FROM {} TO {}", list(bound.from), list(bound.to));
}

std::optional<std::string> Definitions::partition_constraint(const catalog::Table& partition,
                                                             const types::Context& printing) const {
  std::vector<std::string> tests;
  const std::vector<const catalog::Table*> lineage = catalog::lineage_of(catalog_, partition);
  for (std::size_t level = lineage.size() - 1; level > 0; --level) {
    std::ranges::move(
        KeyTests(catalog_, path_, *lineage[level], printing).of(lineage[level - 1]->bound),
        std::back_inserter(tests));
  }
  return tests.empty() ? std::nullopt : std::optional(joined_tests(tests, " AND "));
}

}  // namespace baton::sql::system
