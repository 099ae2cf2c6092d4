# A test of the copy in memory that was changed

`BackupTest.whatIsMovedOutOfAShareBeforeItsGroupHearsOfItsDeletionIsInTheCut` answered every operator's command with a list of shares. A copy now [asks for the indexes first](../bugs/a-backup-has-the-indexes-of-a-later-moment.md), so the test answers only the command `shares`. It makes up as many lists as before, and demands the same.
