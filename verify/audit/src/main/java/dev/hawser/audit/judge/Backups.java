package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Step;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** Checks that a restored backup has every share that was in use at its time. Its contents and age are judged as a snapshot's. */
final class Backups {
    private Backups() {}

    static void judge(History history, Verdict verdict) {
        Map<Integer, LongSummaryStatistics> writeTimes = new HashMap<>();
        for (Work work : history.commits) {
            work.lastRun().steps().stream()
                    .filter(Step::writes)
                    .forEach(step -> writeTimes
                            .computeIfAbsent(step.share(), share -> new LongSummaryStatistics())
                            .accept(work.time()));
        }
        for (Event.Viewed view : history.views) {
            if (view.occasion() == Occasion.RESTORED) {
                writeTimes.forEach((share, times) -> verdict.require(
                        Promise.BACKUP,
                        view.shares().contains(share) || view.time() < times.getMin() || view.time() >= times.getMax(),
                        () -> "Share " + share + " is missing: " + view));
            }
        }
    }
}
