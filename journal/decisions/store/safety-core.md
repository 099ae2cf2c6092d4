# A safety core that can be read by itself

**Status: current.**

## The problem

The commit protocol had held against every check, but its rules sat inside heuristics. The only vote that is not logged was in the code for turns. Closed times rested on one `Math.max` in the
batcher, among six flags for speed. The rule that decides a commit was written twice, once for leaders and once for gateways. Somebody tuning any of these could have broken a promise without
knowing that one was near.

## The rule

Policy may delay, order, route, ask for a no to be logged, or suggest a time. Only packages named `safety` give a yes, give a no that is not logged, fix a time or name an outcome.

| Option | Why not, or why |
|---|---|
| A comment or an annotation on the lines that matter | It shows nothing in the folders, and the lines stay among the heuristics. |
| Only the rules in `safety`, and the state that they change elsewhere | Fewer files to read, but the state's mutators would have to be public, and any policy could then call them. |
| **The rules and their state in one package, with the mutators private to it** | Chosen. The package's own page names the classes that hold the argument. |

`ArchitectureTest` holds two lines. No class in a `safety` package may depend on a loop, a clock or a settings record. And no other class on a server may construct a vote, a decision, a batch, a closed time or an
id's outcome, except to decode one.

## What moving them showed

- **A new leader's first stamp** was set by a timer's callback, so for some milliseconds the batcher did not know it. It was safe only because nothing proposed meanwhile. `Stamps` now starts with that floor, and the wait for the clock is plain policy.
- **The last voter's time** was a field that the admission code filled in. It now comes from the tally, by way of `Voter`.
- **The two tallies agreed**, but for one case: a leader aborts when it hears of a commit below its own proposal, which can only be another use of the id. That rule is in `Voter`, on top of the one shared `Tally`.
- **The batcher's eight ways in became two:** log with one of three degrees of haste, or log when the stamps reach a time. Writing it again showed a fault in the old one. It kept only the highest time that was wanted, so a
  lagging group that was asked for the present again and again could put the batch off for ever, unless other traffic brought one.

## What the test cannot hold

A read-only attempt is safe only if a batch that was started after its arrival has been applied. `Voter` checks that some batch has been applied since, and it is the batcher that makes it a later one.
The rules for a view's age (`LatestTimes`), and for when a ledger may forget (`Forgetting`), need clocks and so are outside. Traps 15, 16, 18 and 34 watch those three.

[counts](../../runs/0.3.0/counts.md) has the mechanisms, tunables, terms, lines and invariants before and after.

## The reader's trial

Somebody who had written none of it read only the design page and the packages named `safety`, and noted where they had to guess. They wrote the two explanations below later, after they had also read the code around those packages.

**Why a view is never torn.** A commit gets one time, the same in every share. A group says how far each share's log is finished, and never says so past a commit that it has voted for and not yet written.
A process only ever shows a time up to which all its shares are finished, and it has everything up to there. So it has both halves of a commit or neither. If a vote stays away, the group writes "these keys are unknown from here on" in place
of the commit, and moves on. Then the halves can arrive apart, but the missing half is always marked, and the process does not show a half beside a mark.

**Why a commit in doubt has one outcome.** Nobody decides it. Each group writes down one yes or no and can never change it, and the commit is simply the fact that all wrote yes. A group that is asked before it has
seen the attempt writes no, and its log settles the race. So whoever collects the votes, however late, computes the same. An id is settled by first forbidding it everywhere and then looking.

They had to guess in nine places, which are now mended in the page and in the comments of `Applier` and `Capture`:

| The guess | What is so |
|---|---|
| Do entries enter a log in the order of their times? | No, and that is why there are closed times. Neither text said it. |
| The texts hold a share below the *proposal*, and the code below an *earliest time*. What is `Raise`? | It notes the commit's time before the commit is logged, so that the share can close up to it. |
| How does a hub know that it has every entry below a closed time, when messages are lost? | Each piece of the feed names the one before, and its filter. |
| Does a pledge pass a prepared attempt? | No. The page said that "nothing" comes below a pledge. |
| What is a catch-up, a guard, an escrow, a base or a round? | The page used each before it defined it, or never did. |
| Which class holds back a view that a parked commit would tear? | `Doubts`, which is in no `safety` package, though the page said that all the rules were. It now names those that are outside. |
| A group that voted yes and then aborted answers no. Is that still one vote? | It answers with the decision. Only `Tally` said so. |
| Could a group forget its vote, or could a copy go to other groups? | No, but the two reasons were in other sections, and are now in the argument. |
| At what time does a group commit that votes last? | Above its `last`, and at no less than the others' proposals. |
