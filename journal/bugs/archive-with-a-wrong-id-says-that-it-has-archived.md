# `archive --id` with a wrong id says that the share has been archived

Reports: none. Harm: broken promise. State: fixed.

**Found by** [a tester of archives](../runs/0.6.0/trying-archives-quotas-and-python.md).

**How it showed.** If the folder had an earlier archive of that name, the command said that the share "is gone, and has been archived". Without one it said that there was no such share. The share was still there, and nothing was deleted.

**Cause.** A share with another id was treated like no share.

**Fix.** The command names the share's present id, and says that it has left it alone. At first it still exited with 0 if the folder had any archive of that name. A file's name now ends with the share's id, and the command fails unless one has the given id. Files of 0.6.0 have none, so they prove no repeat.

**Test.** `ArchiveTest` gives a wrong id before the right one, and the old and a wrong id after the name has been used again.
