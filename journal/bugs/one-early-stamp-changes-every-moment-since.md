# One commit with an early stamp changes every moment since that stamp

Reports: one-early-stamp-changes-every-moment-since. Harm: wrong answer. State: open.

**Found by** the tester of the fixes to the core.

**How it showed.** A leader's clock was an hour behind for one commit. After that, `get --at` and `history --until` gave later commits for every moment of that hour. 0.4.0 answers rightly.

**Cause.** To miss no commit after a clock has gone back, `TimeSearch.answer` takes the last commit with a stamp up to the moment, however many later stamps lie before it. The gateway knows both times, and could refuse such a moment. No fix has been tried.

**For users.** After a leader's clock has gone back, a read of the past by time of day can include later commits.

**Test.** The expected failure `WholeHistoryTest.oneEarlyStampAddsNoLaterCommitToAMoment`.
