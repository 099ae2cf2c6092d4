# A lapse leaves an import's changes to shares in use without its new shares

Reports: none. Harm: broken promise. State: open.

**For users.** If an import is killed after it has changed shares in use, and is not run again within five minutes, applications see those changes without its new shares, and references to those are dead until you import with `--again --overwrite`.

**Found by** a tester of the lapse of abandoned imports.

**How it showed.** After the lapse, a yard had its changes and the new share of a call did not exist. In 0.6.0 that share stayed closed, and applications waited.

**Cause.** The directory does not know that the import has committed to shares in use. The window is two commits and the opening, or with `--in-steps` all the steps.

**What would fix it.** The command could tell the directory before that commit that its shares must stay, which takes a new message. But an import that is abandoned then would [stop feeds and lookups](an-abandoned-import-stops-feeds-and-lookups.md) again. Opening the shares in place of discarding them would mend both, if the directory could learn whether the commit took place. Neither has been tried.

**Test.** `ImporterTest.newSharesCannotLapseOnceApplicationsSeeTheRestOfTheirImport` is expected to fail.
