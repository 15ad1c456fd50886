"""What the scripts on each machine of a spread cluster agree on."""

import hmac
import os

HTTP_PORT_OFFSET = 4  # From a node's SQL port.


def secret(purpose: str) -> str:
    """Made from the cluster's password, so that it is the same on every machine."""
    return hmac.digest(os.environ["PGPASSWORD"].encode(), purpose.encode(), "sha256").hex()[:32]
