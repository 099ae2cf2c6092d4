# One id, two processes

**Status: current.**

**The problem.** An application can store an id and run a transaction under it in any process (`withId`). Groups match votes by id and attempt number, and both
uses began at number 1. So one group could prepare the first use and another the second, and each take the other's yes for its partner's: a torn commit. A second use
on one group was told "committed" for work that was never applied. [The review](../../runs/0.2.0/review.md) had made sure only that no group stops.

| Option | Whole? | At most one? | Cost |
|---|---|---|---|
| A digest of the attempt in each vote and ledger record | yes | only if the uses have a group in common | a hash of every attempt, and four or eight bytes more on each record of the ledger, which has about five |
| A home group for each id, which votes on all its uses | yes | yes | a commit under a stored id always spans groups |
| Refuse every id that the connection did not mint | yes | yes | an id can no longer be handed to a worker |
| **Adoption** | yes | yes | nothing for the minter. Anybody else waits for three rounds, and needs every group |

We weighed these on paper, and built only the last. The digest was the first idea, and falls short: two uses in different groups never meet, so both commit, and `resolve` has two answers.

**Adoption** rests on two things that were there already. The minting process spends each id once, by itself. And `resolve` finds any earlier use and stops any later one, in
every group, present or future. So another process resolves the id with a fence that carries a random number of its own, and lets attempts numbered from 2^30 through. Only the process that
finds its own number in every group sends such attempts. A later `resolve` fences those too.

- Adopters ask group 1 before the others. Otherwise two could each get some groups, and neither would run.
- The minter can still win while an adoption is under way. The adopter then finds its commit, or waits for its decision.
- An attempt, a vote and a commit's record are byte for byte what they were.

**What it does not do.** The rule is kept by clients, as is "the next attempt only after a denial". One that breaks the wire format's rules can still spoil a transaction of its own
identity, which could have written anything anyway. Since [attempts have digests](../../bugs/a-forged-attempt-under-an-honest-id.md), it can no longer tear one. The groups' defences stay, and the simulation's `Forgery` keeps them exercised.

`ReusedIdTest` has the stories. In every seed, `Rivalries` runs one id in up to three processes during the faults, and demands one whole commit at most, as each was told.
With adoption taken out of the client, both of the first two seeds fail: in one two transactions commit under an id, and in the other a use is told that it has committed and is found nowhere.
