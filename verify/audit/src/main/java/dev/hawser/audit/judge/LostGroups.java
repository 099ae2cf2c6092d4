package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Occasion;
import dev.hawser.audit.record.Step;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks what a process has while some of its shares are unavailable. */
final class LostGroups {
    /** The documents give a view 2 s, and a process that has to change its gateway up to 4 s more. */
    private static final long STANDSTILL_NANOS = Duration.ofSeconds(6).toNanos();

    private LostGroups() {}

    static void judge(History history, Verdict verdict) {
        history.views.stream()
                .collect(Collectors.groupingBy(Event.Viewed::client))
                .values()
                .forEach(views -> checkLastWhole(views, verdict));
        history.spans(Condition.GROUPS_LOST).forEach(span -> checkViewsGoOn(history, span, verdict));
    }

    private static void checkLastWhole(List<Event.Viewed> views, Verdict verdict) {
        // Only the workers' connection reads all that it has open, so only there does the record show a snapshot to be
        // whole.
        Views.Highest wholeSeen = new Views.Highest(views.stream()
                .filter(view -> view.shares().size() == Step.SHARES)
                .map(view -> Map.entry(view.toNanos(), view.time())));
        for (Event.Viewed view : views) {
            if (view.occasion() == Occasion.LAST_WHOLE) {
                long due = wholeSeen.before(view.fromNanos());
                verdict.check(
                        Promise.LAST_WHOLE,
                        view.unavailable().isEmpty() && view.time() >= due,
                        () -> "after " + due + ": " + view);
            }
        }
    }

    /** If anybody's view shows that a share of the port has outlived the fault, those who have all its shares must move on too. */
    private static void checkViewsGoOn(History history, Event.Span span, Verdict verdict) {
        List<Event.Viewed> late = history.views.stream()
                .filter(view ->
                        view.fromNanos() > span.fromNanos() + STANDSTILL_NANOS && view.toNanos() < span.toNanos())
                .toList();
        boolean someShareLives = late.stream()
                .anyMatch(view -> view.freshNanos() > span.fromNanos() + STANDSTILL_NANOS / 2
                        && view.shares().stream().anyMatch(share -> share < Step.SHARES));
        for (Event.Viewed view : late) {
            if (someShareLives
                    && view.occasion() == Occasion.LATEST
                    && view.shares().size() + view.unavailable().size() == Step.SHARES
                    && !history.isTroubled(Work.processOf(view.client()), span.fromNanos(), view.toNanos())) {
                verdict.check(Promise.GOES_ON, view.freshNanos() > span.fromNanos(), () -> span + " " + view);
            }
        }
    }
}
