# A newcomer is passed during its second try

Reports: none. Harm: broken promise. State: not reproduced.

**Found by** the simulation, in which a call may be passed by three rounds of a hot object's writers.

**For users.** A slow process's first call on a hot object can be passed by a few more commits than its share, before it joins the queue.

**What is known.** Seed 1134 of `343e9e8c7` had a call that waited for 11 commits where nine are allowed, and [that is traced](../decisions/client/hopeful-turns.md#seed-1134) to its second try. Seed 12,300,740 of `8f176e037` failed in the same words, with ten commits, in a search on five threads. It passes when it is replayed alone, so it is not traced, and **something in the simulation does not repeat exactly.** We do not know what.

**A third case is traced, and fixed.** Seed 31 failed in the same words on a prototype of 0.7.0's fixes, with ten commits. The call had used both of its tries without a turn, and was then raced in both of its [hopeful turns](../decisions/client/hopeful-turns.md). The leader readied the next holder after 6.1 and 3.1 ms, and the attempts came after 7.8 and 7.3. So two tries and two races together can exceed three rounds. Seed 245 of `bf6e11178` then failed `SeedsTest` in the same way. A second try now counts as one of the two hopeful turns in both clients. That seed passes, and `shortcuts.test.ts` holds the rule in TypeScript. Such a call makes the queue wait for it one turn sooner, which has not been timed. The first two cases are not cured by it.
