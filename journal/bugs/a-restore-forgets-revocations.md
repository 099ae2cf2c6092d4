# A restore forgets all revocations

Reports: K15. Harm: security. State: fixed.

**Found by** reading the documents, which told operators to revoke again.

**How it showed.** Revoked tokens worked again in a restored cluster.

**Cause.** A backup did not hold revocations. Nothing listed what a backup must hold.

**Fix.** From format 4 a backup has them, and a log has each change. A restore orders them before it creates any share. From a folder it takes the latest, whatever the moment: a token that was revoked for spoiling the data must not return with the data from before. The command says that it cannot know of later ones.

**Cost.** One order for each revocation. An operator whose own token the backup revokes needs another to restore it.

**Test.** `ContinuousBackupTest.aMomentOfAnAbsenceHasJustItsIndexesAndEmptySharesAndEveryRestoreKeepsRevocations`. `FatesTest` fails for a piece of state whose fate has not been decided.
