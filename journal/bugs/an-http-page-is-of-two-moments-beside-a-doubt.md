# An HTTP page is of two moments if its first entry is in doubt

Reports: a tester. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients.

**How it showed.** A page of a map waited for its first entry, which was in doubt. Meanwhile a container moved from behind that entry to before it. The page showed the container in no slot.

**Cause.** Our own fix had caused it. So that blind writes need not wait, a leader ends an extract before a doubt. The page took that empty extract, and joined it with a later one of the rest.

**Fix.** After such a wait the page is fetched again from its start (`EntryScan`). The clients and HTTP's lists already compare the times of their extracts.

**Cost.** One more fetch, only beside a doubt.

**Test.** `EntryScanTest` fails without the fix.
