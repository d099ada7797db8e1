"""Why a call on a replica has no result."""

from zoneinfo import ZoneInfoNotFoundError


class Error(Exception):
    """Any of the errors below."""


class Unavailable(Error):
    """The command has not been applied, and never will be."""


class InDoubt(Error):
    """The command may have been applied, or may be yet, but at most once."""


class Rejected(Error):
    """`apply` raised an exception, as it did at every member."""


class Halted(Error):
    """The group may have lost commands that it had answered, and applies none until `resume` is called."""


class NotSaved(Error):
    """The replica has closed without giving its state to the sidecar."""


class SharedSliceError(Exception):
    """Go's `append` changes one holder of a slice and Python's changes all, so the outcome here could be wrong."""


# These can come from the process or its machine, however deterministic `apply` is.
MAY_BE_LOCAL = MemoryError, OSError, RecursionError, ImportError, ZoneInfoNotFoundError, SystemError, SystemExit, KeyboardInterrupt, SharedSliceError
