"""Seeded histories that change a subscription's tables and publications while it is behind.

`steps` has the language of a history, `hazards` and `migrations` draw one, `trial` plays it on real
servers, and `verdict` judges it. `__main__` is the command line.
"""
