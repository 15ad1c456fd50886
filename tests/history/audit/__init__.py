"""Records what clients send to a cluster and get back, and judges it against docs/promises.md."""
