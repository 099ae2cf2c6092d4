package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Holds what callers were told against what {@code resolve} said. */
final class Outcomes {
    private Outcomes() {}

    static void judge(History history, Verdict verdict) {
        Map<String, Integer> counts = new TreeMap<>();
        for (Work work : history.works.values()) {
            counts.merge(work.ending(), 1, Integer::sum);
            List<Event.Resolved> answers = work.resolutions.stream()
                    .filter(r -> r.result() != Result.UNKNOWN)
                    .toList();
            if (work.told() == Result.UNKNOWN) {
                verdict.check(Promise.RESOLVES, !answers.isEmpty(), work::toString);
                counts.merge(work.committed() ? "unknown, then committed" : "unknown, then aborted", 1, Integer::sum);
            }
            for (Event.Resolved answer : answers) {
                if (work.committed() && !work.writes() && answer.result() == Result.ABORTED) {
                    // It changed nothing, so "not applied" is true of it too.
                    counts.merge("read-only, committed, resolved as aborted", 1, Integer::sum);
                    continue;
                }
                boolean agrees = work.committed()
                        ? answer.result() == Result.COMMITTED && answer.time() == work.time()
                        : answer.result() == Result.ABORTED;
                verdict.check(Promise.ONE_OUTCOME, agrees, work::toString);
            }
        }
        verdict.note("Outcomes: " + counts);
    }
}
