# A TypeScript update changes a union's member that its program does not know

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the first fixes of 0.7.0.

**How it showed.** A newer program added the member `Repair(long crane)`. An older one, all of whose members have a text `crane`, set that field without naming a member. The number was replaced, and Java could no longer read the record. An `add` gave another new member a field that it lacks.

**Cause.** Such an update used the fields that the known members share, and nothing checked that the stored record was one of those.

**Fix.** The update's guard now requires a member of the shape, so it is aborted on any other. The leader compares the `$type` that the client's copy has, and the body runs again if it finds another known member. A shape that lists all members' fields together knows no members, so its update must name one.

**Siblings.** Java has no `update` for a sealed type. Over HTTP and in Python, an update whose `knows` lists records gives 400 on any other, unless `onlyIf` names it. One with neither declares no type at all, and sets the fields that it names, as in any record.

**What else was weighed.** Reading the key would have been simpler, but all updates of one record would then conflict.

**Cost.** The update carries a guard with the member's name. In a remote share the client guesses the first member, so an update of another takes a second round trip unless it names that. Over HTTP such an `add` now reads its entry, as a `set` does.

**Test.** Three tests of updates in `unions.test.ts`, for open and remote shares and for a member that comes after the snapshot, and one in `test_client.py`.
