"""Live copies of shares, and optimistic transactions on them. See docs/python.md."""
from ._client import Hawser
from ._collections import Counter, List, Map, Queue, Set
from ._errors import Aborted, CommittedNotInView, HawserError, KeyOccupied, OutcomeUnknown, Refused, Unavailable
from ._lease import Lease
from ._snapshot import Snapshot, Transaction

__all__ = [
    "Aborted", "CommittedNotInView", "Counter", "Hawser", "HawserError", "KeyOccupied", "Lease", "List", "Map",
    "OutcomeUnknown", "Queue", "Refused", "Set", "Snapshot", "Transaction", "Unavailable",
]
