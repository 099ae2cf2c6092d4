# A live holder loses its lease if the directory goes down while its share moves

Reports: none. Harm: lost data. State: fixed.

**Found by** the tester of several groups.

**How it showed.** The directory lost its majority during a move. The groups ended the move, and the new one deleted a running holder's entry. The share could not be fetched either.

**Cause.** Gateways sent words on leases, fetches and commits to unopened shares only to the group that the directory named, which was still the source.

**Fix.** The leader [asks the gateways](../decisions/store/leases.md#who-counts-silence) for words, so those need no route. They are also sent to both ends of a move. A fetch that the source turns away goes to the target, and a commit to an unopened share may name either. A group serves only shares that its log has, so neither can give a wrong answer. A `find` still goes by the directory, and is refused as unavailable meanwhile.

**Cost.** A fetch takes a second round trip between the end of a move and the directory's hearing of it.

**Test.** `LeaseTest.aMoveOfWhichTheDirectoryDoesNotHearLeavesItAndItsShareInUse`, which failed before the fix, and `LeasesUnderFaultsTest`.
