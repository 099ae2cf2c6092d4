# With several groups, `find` fails while the directory is down

Reports: none. Harm: broken promise. State: open.

**Found by** the tester of several groups.

**How it showed.** The directory lost its majority, and both data groups kept theirs. Commits and fetches passed, and every `find` on a plain index failed.

**Cause.** After each lookup the gateway read the directory afresh, to rule out a new share in a group that it had not asked. It also looked for a moving share only in the group that the directory named.

**Test.** `FindBesideAnOutageTest.itAnswersWhileTheDirectoryIsDown` is expected to fail.

**For users.** With several groups, `find` on an index that is not unique fails while the directory is down.
