"""Workloads other than the night, with more data than memory."""
