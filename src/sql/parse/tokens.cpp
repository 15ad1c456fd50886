#include "sql/parse/tokens.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>

#include "base/check.h"

namespace baton::sql {
namespace {

Token::Kind kind_of(const PgQuery__ScanToken& token) {
  switch (token.token) {
    case PG_QUERY__TOKEN__IDENT:
      return Token::Kind::kWord;
    case PG_QUERY__TOKEN__SCONST:
      return Token::Kind::kString;
    case PG_QUERY__TOKEN__ICONST:
    case PG_QUERY__TOKEN__FCONST:
      return Token::Kind::kNumber;
    default:
      return token.keyword_kind == PG_QUERY__KEYWORD_KIND__NO_KEYWORD ? Token::Kind::kOther
                                                                      : Token::Kind::kWord;
  }
}

}  // namespace

bool Token::is_word(std::string_view word) const {
  return kind == Kind::kWord &&
         absl::EqualsIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
}

std::vector<Token> scan_tokens(const std::string& text) {
  const PgQueryScanResult packed = pg_query_scan(text.c_str());
  const absl::Cleanup free_packed = [&] { pg_query_free_scan_result(packed); };
  if (packed.error != nullptr) {
    return {};
  }
  PgQuery__ScanResult* scanned = pg_query__scan_result__unpack(
      nullptr, packed.pbuf.len, reinterpret_cast<const std::uint8_t*>(packed.pbuf.data));
  CHECK(scanned != nullptr, "libpg_query cannot unpack its own tokens");
  const absl::Cleanup free_scanned = [&] {
    pg_query__scan_result__free_unpacked(scanned, nullptr);
  };

  std::vector<Token> tokens;
  for (const PgQuery__ScanToken* token : std::span(scanned->tokens, scanned->n_tokens)) {
    if (token->token != PG_QUERY__TOKEN__SQL_COMMENT &&
        token->token != PG_QUERY__TOKEN__C_COMMENT) {
      tokens.push_back({kind_of(*token),
                        std::string_view(text).substr(token->start, token->end - token->start),
                        token->start});
    }
  }
  return tokens;
}

}  // namespace baton::sql
