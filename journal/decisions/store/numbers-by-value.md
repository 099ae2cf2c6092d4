# Numbers by value

**Status: current.**

**The problem.** Indexes compared stored bytes. So a unique index took the integer 5, the decimal 5 and the decimal 5.00 as [three values](../../bugs/a-unique-index-takes-a-number-thrice.md), and TypeScript's 0.1 did not find Java's 0.10. The manual listed that as a limit.

## The rule

`NormalForm` gives a number one form. A whole number within 64 bits is an integer. A decimal is the double that is printed as it, if there is one, and otherwise itself without trailing zeros. Nothing stored changes.

| Option | Why not |
|---|---|
| Compare exact values | The double 0.1 is not the decimal 0.1, so TypeScript would still miss what Java wrote |
| Round everything to a double | Two long account numbers would be one, and a unique index would refuse a new one |
| Print with `Double.toString` | Its digits depend on the JDK, and servers must agree. So we round to 15, 16 and 17 digits, until the double comes back |

That rounding took 2 µs for 12.34 and 16 µs for 1E-300, on every replica's loop and for each number in an indexed list. The count of digits now decides, unless there are 16 or 17 or the number is subnormal.

## Why it does not wait for the cluster's version

To switch at version 11, every replica would have had to build its indexes again under load, with writers waiting. A second reader checked by reading that the rule may differ between servers. No mixed cluster was run for this.

| Case | What happens |
|---|---|
| Followers of the other release | Only `Decider` asks `UniqueValues`. Replicas apply the logged verdict, and indexes are in no checkpoint, so states cannot diverge |
| A change of leader | Each replica has built its own index by its own rule. The new rule only joins values, so either leader refuses all that 0.5.0 refused |
| Prepared attempts | Reservations are not logged. A new leader makes them again from the attempts' writes. If an old leader has prepared 5 and 5.00, both commit, and they are older duplicates |
| Gateways and clients of 0.5.0 | They pass the sought value on as bytes, and do not look at the hits. The leader normalizes it |
| A unique index over several groups | There is none. While its shares are apart, it makes lookups and writers wait |
| Another index over several groups | Until all leaders are new, a find for 5 has 5.00 from some groups only. It is still of one moment, and has all that 0.5.0 would have found |
| A backup with 5 and 5.00 | The restore meets a duplicate, drops its indexes, copies, and creates them again. `ContinuousBackupTest.twoFormsOfOneNumberUnderAUniqueIndexAreBothRestored` shows that |

So the argument holds, and the promise for numbers begins only when no server of 0.5.0 is left. Its cost is that an application which has 5 and 5.00 on purpose meets refusals from the first new leader on. Such an entry can still be changed in place, but not moved to another key. `status` names the index only after the upgrade, which waits for a clean status before each restart.

## Gaps

- Java's `0.1f` counts as its exact value, 0.10000000149011612.
- A decimal of over 256 bytes is compared as stored, since parsing takes time by the square of its digits.
