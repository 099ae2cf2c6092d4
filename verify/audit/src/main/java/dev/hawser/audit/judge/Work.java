package dev.hawser.audit.judge;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Result;
import dev.hawser.audit.record.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the record says of one transaction. */
final class Work {
    final Event.Began began;
    final List<Event.Ran> runs = new ArrayList<>();
    final List<Event.Resolved> resolutions = new ArrayList<>();
    Event.@Nullable Ended ended;

    Work(Event.Began began) {
        this.began = began;
    }

    String id() {
        return began.id();
    }

    String process() {
        return processOf(began.client());
    }

    static String processOf(String client) {
        return client.substring(0, client.indexOf('/'));
    }

    /** Returns what its caller was told, which is unknown if the caller died first. */
    Result told() {
        return ended == null ? Result.UNKNOWN : ended.result();
    }

    /** Returns what its caller was told and why, without the details. */
    String ending() {
        return (told() + " " + (ended == null ? "(killed)" : ended.reason().replaceAll(":.*", ""))).strip();
    }

    boolean sharesItsId() {
        return id().contains(Event.USE_MARK);
    }

    /** Tells whether it was turned away as the second use of an id is. */
    boolean lostItsId() {
        return sharesItsId() && ending().equals("REFUSED INVALID");
    }

    long endNanos() {
        return ended == null ? Long.MAX_VALUE : ended.nanos();
    }

    /** Returns when its caller knew it to be committed, or the end of time. */
    long confirmedNanos() {
        return told() == Result.COMMITTED ? endNanos() : Long.MAX_VALUE;
    }

    /** Returns the commit's time by the first who learned it, or -1. */
    long time() {
        if (ended != null && ended.result() != Result.UNKNOWN) {
            return ended.result() == Result.COMMITTED ? ended.time() : -1;
        }
        return resolutions.stream()
                .filter(r -> r.result() == Result.COMMITTED)
                .mapToLong(Event.Resolved::time)
                .findFirst()
                .orElse(-1);
    }

    boolean committed() {
        return time() >= 0 && !runs.isEmpty();
    }

    /** A body runs again only after a final no, so only the last run can have committed. */
    Event.Ran lastRun() {
        return runs.get(runs.size() - 1);
    }

    boolean writes() {
        return !runs.isEmpty() && lastRun().steps().stream().anyMatch(Step::writes);
    }

    boolean writesIn(int share) {
        return lastRun().steps().stream().anyMatch(step -> step.writes() && step.share() == share);
    }

    boolean isWithin(Event.Span span) {
        return began.nanos() > span.fromNanos() && endNanos() < span.toNanos();
    }

    boolean overlaps(long fromNanos, long toNanos) {
        return began.nanos() < toNanos && endNanos() > fromNanos;
    }

    @Override
    public String toString() {
        return began + " " + (runs.isEmpty() ? "" : lastRun()) + " " + ended + " " + resolutions;
    }
}
