"""A replicated state machine on the viewsync sidecar. See `Replica`, and docs/clients.md."""

from .errors import Error, Halted, InDoubt, NotSaved, Rejected, Unavailable
from .replica import Replica

__all__ = ["Error", "Halted", "InDoubt", "NotSaved", "Rejected", "Replica", "Unavailable"]
