# `archive --id` with a wrong id says that the share has been archived

Reports: none. Harm: broken promise. State: fixed.

**Found by** [a tester of archives](../runs/0.6.0/trying-archives-quotas-and-python.md).

**How it showed.** If the folder had an earlier archive of that name, the command said that the share "is gone, and has been archived". Without one it said that there was no such share. The share was still there, and nothing was deleted.

**Cause.** A share with another id was treated like no share.

**Fix.** The command names the share's present id, and says that it has left it alone. It still exits with 0 if the folder has an archive of that name. A file does not hold its share's id, so a wrong id cannot be told from the repeat of a run that has ended.

**Test.** `ArchiveTest` gives a wrong id before the right one, and the old id after the name has been used again.
