"""Stress tests of the handoffs, and measures of what long snapshots cost."""
