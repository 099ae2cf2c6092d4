# Python's snapshots show a part of an import

Reports: issue 77. Harm: wrong answer. State: fixed.

**Found by** the tester of HTTP and Python. More than twenty snapshots had a part of a share that was discarded.

**Cause.** The watch marked its copy as whole after each of a closed share's commits.

**Fix.** The history gives those commits only once the share is open or discarded. So when the watch meets an import's note, it asks for the present, and marks nothing until it has got there. That needs no state in a position, and serves callers of 0.6.0 too. Each share can put a mark off once, so forged notes stall nothing.

**Cost.** A watch shows no newer moment of its other shares while it passes an import.

**Test.** `test_faults.py`, `test_no_snapshot_has_a_part_of_an_import`.
