# A put over HTTP drops the fields that its program does not know

Reports: none. Harm: lost data. State: fixed.

**Found by** a review of [the limits in the manual](../runs/0.5.0/limits-of-the-promises.md).

**How it shows.** A newer program stores a container with a hazard class. A script builds the container from the two fields that it knows, and puts it. The answer is 200, and the hazard class is gone. A condition on the version does not help, as the script has read the latest one. The manual says that a `put` replaces the whole object, but it also promises that HTTP keeps the same promises, among them that such a write throws.

**Cause.** `CommitRequest` made a plain `Change.Put`, as `overwrite` does in the libraries.

**Why it stayed open at first.** That very request was the documented way to remove a field over HTTP, so no rule can tell the two apart. We first left it for a second version of the interface. But a refusal that names the field costs a script one word, and a silent loss cannot be undone.

**Fix.** A `put` that would drop a stored field gives 400, and the new operation `overwrite` does what `put` did. A script declares no types, so `LostFields` goes by what the request itself shows. A field is kept if each new record in its place names it, or if the commit carries it on with the same name and value, as a swap or a move does. A stored null holds nothing to lose. A record that goes as a whole, with none in its place, is a deletion. The elements of a nested list, set or map count as one place, as nothing says which new element is which old one.

`GuardedPuts` looks at the stored object as the Java library does for a share that is not open. A flat value stays a blind write, which the leader denies if the object has gained a field. A value with nested records counts as a read of its key. A false condition wins over the refusal, since a script that has read a stale version must read again, and has made no mistake.

**What the first version missed.** The tester of the fix lost a field in four ways. One element of a list or map that named the field excused all others. Two new twins both cancelled against one stored element. And a field counted as carried on if another part of the value had always had the same name and value. Now every changed element must name it, and equal things are counted.

**Cost.** A put of a record fetches what it replaces, which takes a round trip to the leader. Rival puts of nested records to one key take turns. A script that leaves out an optional field on purpose, or puts another thing with fewer fields under a key, must change. So must one that changes an optional field of one element, and in the same put another element that lacks the field. For both, the changelog has the step.

**Test.** `over-http.test.ts` has a table of values against maps and lists, and two races. Eight of those cases failed without the fix, and four more with its first version.
