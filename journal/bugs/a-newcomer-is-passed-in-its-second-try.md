# A newcomer is passed during its second try

Reports: none. Harm: broken promise. State: not reproduced.

**Found by** the simulation, in which a call may be passed by three rounds of a hot object's writers.

**For users.** A slow process's first call on a hot object can be passed by a few more commits than its share, before it joins the queue.

**What is known.** Seed 1134 of `343e9e8c7` had a call that waited for 11 commits where nine are allowed, and [that is traced](../decisions/client/hopeful-turns.md#seed-1134) to its second try. Seed 12,300,740 of `8f176e037` failed in the same words, with ten commits, in a search on five threads. It passes when it is replayed alone, so it is not traced, and **something in the simulation does not repeat exactly.** We do not know what.
