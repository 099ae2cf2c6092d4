# The PostgreSQL mirror keeps a deleted yard's container that had left its slot and come back

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** A container was in its slot before the mirror's first commit. It left and returned, and its yard was deleted. The table never showed its departure.

**Cause.** The mirror took a slot's departures from its arrivals. It had never seen the first arrival, so nothing was left.

**Fix.** A container is in a slot if the last row about the two is an arrival.

**Test.** `MirrorTest.theRowsAddUpToTheYardsWhateverIsWrittenAndDeleted` now begins with such a container, and failed without the fix.
