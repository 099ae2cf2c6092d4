# A live query that has read an empty range stops the others when it ends

Reports: none. Harm: wrong answer. State: fixed.

**Found by** a tester of the clients.

**How it showed.** A page closed a panel that had scanned from a key to the same key. Another panel then kept showing a container that had moved.

**Cause.** The query had read nothing, but held on to its share's table of sleeping queries. That table was dropped when it became empty, and a new one made. When the query ended, it found the old table empty, and dropped the new one.

**Fix.** A query that has read nothing in a share does not join its table.

**Test.** "A live query that has read an empty range can end" in `pending-orders.test.ts`.
