# A recovered cluster keeps an old version, and `history --until` hides its loss

Reports: history-until-hides-a-loss-before-the-switch. Harm: wrong answer. State: fixed.

**Found by** the tester of [the earlier fix](history-until-hides-a-recoverys-loss.md).

**How it showed.** Folders of 0.4.0 were recovered with a loss, and one gateway was left unstarted. Both kinds of `--until` then ended with no error before a lost commit.

**Cause.** The recovered cluster inherited version 8, and switched only once every server had started. All checks of gaps belong to later versions.

**Fix.** A recovered cluster starts at the version of the release that built it, and always notes up to when it has every commit. We looked for anything that only the ordinary switch sets going, and found nothing. The chronicle begins with the first command that a directory of version 9 or later decides, and all else asks for the version each time.

**Cost.** An older release cannot serve the recovered folders.

**Test.** `LineageTest.aClusterOfAnOlderVersionIsRecoveredAtThisReleasesAndSoKnowsItsLoss`, and `CreatingConsumersTest.aRecoveredClusterHasThisReleasesVersionBeforeAllItsServersHaveStarted`, which also asks for the chronicle.
