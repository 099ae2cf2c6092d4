from typing import Any


class HawserError(Exception):
    """A failure that Hawser reports."""


class Aborted(HawserError):
    """A guard, bound, lease or unique index forbade the commit, or it lost until its deadline. Nothing was written."""

    def __init__(self, reason: str, share: str = "", key: str = "") -> None:
        super().__init__(f"The transaction was aborted as {reason}" + (f", on {share}:{key}." if share else "."))
        self.reason, self.share, self.key = reason, share, key


class Refused(HawserError):
    """The request is wrong or forbidden. Nothing was written."""


class Unavailable(HawserError):
    """No gateway could serve the call by its deadline. Nothing was written."""


class OutcomeUnknown(HawserError):
    """The transaction may have committed. Give its id to Hawser.resolve, and do not simply run it again."""

    def __init__(self, id: str, state: str = "may have committed. Resolve it.") -> None:
        super().__init__(f"Transaction {id} {state}")
        self.id = id


class CommittedNotInView(OutcomeUnknown):
    """The transaction has committed, and its body gave this result, but the copy does not have it yet."""

    def __init__(self, id: str, result: Any = None) -> None:
        super().__init__(id, "has committed, but the copy does not have it yet. Do not run it again.")
        self.result = result


class KeyOccupied(HawserError):
    """The target of a move has an entry."""
