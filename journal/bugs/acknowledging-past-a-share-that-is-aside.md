# An unheard commit in a share that is aside expires too early

Reports: K44. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** By reading. A body that began before its share went aside can commit below the view, which has moved on. The process had acknowledged that time, so an unheard commit was kept for an hour, and not a day.

**Cause.** The Java client acknowledged the view's time, whichever shares the view had.

**Fix.** It acknowledges only the time of a view without a share aside. The TypeScript client notes each call before its body runs, and had no such gap.

**Cost.** While a process has a share aside, its commits stay unacknowledged.

**Test.** `OutcomesTest.outcomesAreNotAcknowledgedPastAShareThatIsAside`, which failed before the fix.

**Review.** A tester kept outcomes for 10 s on three real servers, and cut one off in one direction, so that two Java processes had an unknown commit in a share that then went aside. One closed that share meanwhile. After 6,000 more commits each and 100 s, both ids still resolved as committed. So did a commit that a process had heard of while a share was aside, though those of processes with all their shares had expired. A body that began before the share went aside was refused, so the very case above, a commit below the view, was not brought about. It and the TypeScript client were only read. Nothing was found.
