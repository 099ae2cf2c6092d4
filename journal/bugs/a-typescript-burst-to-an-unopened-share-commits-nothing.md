# A burst of TypeScript puts to an unopened share committed nothing

Reports: a tester. Harm: broken promise. State: fixed.

**Found by** the tester of the TypeScript client.

**How it showed.** Of 13,000 puts of different keys through `remote`, none committed, and the last ended 9 s or more after its deadline.

**Cause.** Each call joined one line for its whole collection while it fetched the collection's types. A change of its mode there went through the whole line, which cost the square.

**Fix.** That line is gone, since an overtaken call is now refused. No step goes through a line.

**Cost.** A call whose fetch of the types is stuck can be overtaken and refused, where later writes of the collection used to wait for it.

**Test.** The tester's script. The bug is one of speed alone, so no test in the suite times it.
