#include "base/bytes.h"

#include "base/error.h"

namespace baton {

void ByteReader::throw_malformed() {
  throw SqlError(sqlstate::kDataCorrupted, "encoded data is cut short or malformed");
}

}  // namespace baton
