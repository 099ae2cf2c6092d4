# A test that needed a rare story

`RecoverTest.randomFoldersAfterRandomFaultsLoseOnlyWhatIsNamed` plays 80 disasters, and demanded that one of them tears a commit. That demand checks the test's reach, and not the system. It failed when other changes dealt the seeds new stories.

Of seeds 1 to 400, 14 tore a commit in 0.6.0, and 14 afterwards. The first was 58, and is now 83. So any change to a message or a timer had a chance of 6% to fail the test.

The test still plays and judges the same 80 seeds. If none of them tears a commit, it plays and judges further ones until one does, up to seed 400.
