# A backup from just after a closed share's creation restores it empty and open

Reports: none. Harm: wrong answer. State: open.

**Found by** the author of closed shares.

**For users.** If a backup's moment falls into the one commit's time between an import's creation of a share and its first write, the restored share is empty and open, and not closed. Running the import again fills it.

**Cause.** The directory knows that a share is closed, and a backup knows it only from the share's note, which is a later commit.

**Why it is not fixed yet.** A cure exists. Asking the directory after the cut is not one: the share may have been opened by then, and a continuous backup is cut long afterwards. The listed share must carry its filler from its creation, in the gateway's listing, the logs and the manifest. That changes a message and the backup's format.

**Test.** `ClosedSharesTest.aShareThatHasNoNoteYetIsRestoredClosed` is expected to fail.
