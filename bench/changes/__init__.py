"""Consumers of the change stream, and the benchmarks and stress runs that use them."""
