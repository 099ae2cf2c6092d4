# A writer's choice of names makes backups fail

Reports: X19. Harm: security. State: fixed.

**Found by** the reviewer of security.

**How it showed.** With 96,000 names that are mostly quotation marks, the command `shares` got no answer, and every backup begins with it.

**Cause.** The marks double in JSON, so the one reply was larger than a packet.

**Fix.** `shares` answers in pages of 50,000, and the command line asks for all of them.

**Cost.** A program that calls `shares` on more than 50,000 shares must ask for the next page.

**Test.** `BackupTest.theLongestListOfSharesComesInPages`. Before the fix, `hawser status --shares` got no answer from its cluster.

**Review.** A second person took a whole backup of 52,000 shares, so of two pages, whose long names were made of quotation marks, backslashes, and characters of three and four bytes. It had each share once. But [a long name stopped the restore](a-long-name-spoils-the-restore.md), which is mended.
