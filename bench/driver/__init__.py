"""The night's driver. bench/README.md describes it."""
