# Lookups beside a slow group crash the gateway

Reports: none. Harm: crash. State: fixed.

**Found by** a developer, who sent each request at the largest size that the limits allow.

**How it showed.** An index found 2 MB in each of three groups. One store was frozen, and 200 lookups made a gateway of 256 MB run out of memory. And with no fault at all, one lookup that found 42 MB ran out of time without a reason.

**Cause.** A lookup was charged 128 KB, and kept each group's hits until the last group had answered. A whole answer of over half the budget for unread replies ended its session, and the client asked again. With little free heap, the 8 MiB of a single group were enough for that.

**Fix.** `LookupRoom` counts the hits as they come. A lookup that finds no room is refused as busy, which both clients repeat, and the oldest always gets room. One reply counts for at most a quarter of the budget for unread replies. An answer that exceeds all of the memory for work in progress is refused at once, and the error says so.

**Cost.** In a crowd of large lookups, groups answer some of them more than once.

**Test.** `LargeLookupsTest` fails without the fix.
