"""The steps of run_relay_tree.py."""
