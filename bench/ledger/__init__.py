"""A double-entry ledger with random keys, many indexes and every kind of constraint."""
