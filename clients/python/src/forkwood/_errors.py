"""One exception class for each of Forkwood's error codes."""

from typing import ClassVar


class ForkwoodError(Exception):
    """A call has failed. Unless this is an `OutcomeUnknownError`, it has changed nothing."""

    code: ClassVar[str]


class InvalidArgumentError(ForkwoodError, ValueError):
    """The call is malformed or breaks a limit, so repeating it does not help."""

    code = "invalid_argument"


class ForkNotFoundError(ForkwoodError):
    """The fork or the proposal was closed or lost. Start a new one."""

    code = "fork_not_found"


class BlockNotFoundError(ForkwoodError):
    """No block has that number, or the tip is below that height."""

    code = "block_not_found"


class BlockPrunedError(ForkwoodError):
    """The block has left the history window. Only its header is kept."""

    code = "block_pruned"


class StaleBaseError(ForkwoodError):
    """The tip is no longer the block that the commit or rewind started from."""

    code = "stale_base"


class DuplicateKeyError(ForkwoodError):
    """A write has a key that the set already holds, or repeats one where it may not."""

    code = "duplicate_key"


class FinalizedError(ForkwoodError):
    """The rewind would drop a block that is final."""

    code = "finalized"


class NoCheckpointError(ForkwoodError):
    """A revert or a keep found no open checkpoint."""

    code = "no_checkpoint"


class TreeFullError(ForkwoodError):
    """The write would take a tree past its capacity."""

    code = "tree_full"


class OverloadedError(ForkwoodError):
    """A budget or a limit on load is used up. The same call may succeed later."""

    code = "overloaded"


class UnavailableError(ForkwoodError):
    """No server can answer just now, or a witness lacks what was asked for."""

    code = "unavailable"


class OutcomeUnknownError(ForkwoodError):
    """The change may or may not have happened. The same call again tells."""

    code = "outcome_unknown"


class NotCommittedError(ForkwoodError):
    """The attempt has not reached the log, and now never will."""

    code = "not_committed"


class PermissionDeniedError(ForkwoodError):
    """The certificate lacks the role, has expired or is revoked."""

    code = "permission_denied"


class CorruptError(ForkwoodError):
    """Stored bytes have failed their checksum, or a witness is false."""

    code = "corrupt"


class StorageError(ForkwoodError):
    """A server's disk has refused a read or a write."""

    code = "storage"


_CLASSES = {kind.code: kind for kind in ForkwoodError.__subclasses__()}


def error_of(code: str, message: str) -> ForkwoodError:
    return _CLASSES[code](message)
