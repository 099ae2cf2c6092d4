# A hidden tab loses its leases

Reports: none. Harm: broken promise. State: fixed.

**Found by** the tester of public reports.

**How it showed.** Once Chromium had throttled a hidden page, its lease ended, and its presence went and returned every second.

**Cause.** Only the connection's timer sent words on leases, and it ran once a minute. A new acquire did not count as a word.

**Fix.** The client also speaks for its leases at each pulse and each welcome. A gateway asks a session that has had leases for a receipt when its probe is late, and answers that with a pulse. An unasked pulse would have hidden a link that is cut in one direction. The commit of a note counts as a word.

**Cost.** A hidden page that has had a lease is woken two or three times a second. The fix needs both the new client and the new gateway.

**Test.** In `leases.test.ts`, "a page whose timer has stopped keeps its lease", which failed before the fix.
