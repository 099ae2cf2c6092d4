# An unheard commit in a share that is aside expires too early

Reports: K44. Harm: broken promise. State: fixed.

**Found by** the reviewer who gathered what the project knew or had hinted at.

**How it showed.** By reading. A body that began before its share went aside can commit below the view, which has moved on. The process had acknowledged that time, so an unheard commit was kept for an hour, and not a day.

**Cause.** The Java client acknowledged the view's time, whichever shares the view had.

**Fix.** It acknowledges only the time of a view without a share aside. The TypeScript client notes each call before its body runs, and had no such gap.

**Cost.** While a process has a share aside, its commits stay unacknowledged.

**Test.** `OutcomesTest.outcomesAreNotAcknowledgedPastAShareThatIsAside`, which failed before the fix.
