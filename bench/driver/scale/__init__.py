"""What run_scale.py does on each machine."""

from . import steps
from .deployment import Deployment

__all__ = ["Deployment", "steps"]
