package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Condition;
import dev.hawser.audit.record.Event.Occasion;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * The one refusal that the documents allow later than 5 s after an outage. It needs evidence from the caller's own
 * connection, so that it cannot excuse a refusal which has another cause.
 */
final class Aftermath {
    private static final long SHEDDING_NANOS = Duration.ofMillis(6500).toNanos();

    private Aftermath() {}

    static boolean explains(History history, Work work) {
        return work.ending().equals("REFUSED OVERLOADED")
                && history.spans(Condition.FAULT).stream()
                        .filter(fault -> fault.fromNanos() < work.endNanos())
                        .anyMatch(fault -> isShed(history, work, fault));
    }

    /** For 6.5 s after its shares are back, a connection may refuse a call that waits behind another of its own. */
    private static boolean isShed(History history, Work work, Event.Span fault) {
        long backByNanos = awakeAfter(history, work, fault) + Service.RECONNECT_NANOS;
        boolean sawOutage = callsBeside(history, work)
                .filter(other -> other.ending().equals("REFUSED UNAVAILABLE")
                        || other.ending().equals("REFUSED STALE_VIEW"))
                .anyMatch(other -> other.endNanos() > fault.fromNanos() && other.endNanos() < backByNanos);
        return sawOutage
                && work.endNanos() < backAt(history, work, awakeAfter(history, work, fault)) + SHEDDING_NANOS
                && callsBeside(history, work).anyMatch(other -> other.overlaps(work.endNanos(), work.endNanos()));
    }

    /** Returns when the connection first had a whole view that was newer than a moment, and at most 5 s after that. */
    private static long backAt(History history, Work work, long nanos) {
        return viewsBeside(history, work)
                .filter(view -> view.freshNanos() > nanos && view.unavailable().isEmpty())
                .mapToLong(Event.Viewed::toNanos)
                .reduce(nanos + Service.RECONNECT_NANOS, Math::min);
    }

    /** Returns the fault's end, or that of a long pause which kept the process from noticing it. */
    private static long awakeAfter(History history, Work work, Event.Span fault) {
        return history.pauses.stream()
                .filter(pause -> pause.process().equals(work.process())
                        && pause.fromNanos() < fault.toNanos()
                        && pause.toNanos() - pause.fromNanos() > Service.LONG_PAUSE_NANOS)
                .mapToLong(Event.Paused::toNanos)
                .reduce(fault.toNanos(), Math::max);
    }

    private static Stream<Work> callsBeside(History history, Work work) {
        return history.works.values().stream()
                .filter(other -> other.began.client().equals(work.began.client())
                        && !other.id().equals(work.id()));
    }

    private static Stream<Event.Viewed> viewsBeside(History history, Work work) {
        return history.views.stream()
                .filter(view -> view.client().equals(work.began.client()) && view.occasion() != Occasion.HELD);
    }
}
