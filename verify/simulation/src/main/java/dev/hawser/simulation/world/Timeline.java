package dev.hawser.simulation.world;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** True time, which no simulated process can read, and everything that is due to happen in it. */
public final class Timeline {
    /** Fifty times what a busy run takes. */
    private static final long MAX_EVENTS = 30_000_000;

    private final PriorityQueue<Due> agenda = new PriorityQueue<>();
    private final @Nullable Consumer<String> trace;
    private long nowMicros;
    private long lastInstantNanos;
    private long scheduled;
    private long fingerprint;
    private @Nullable Violation violation;

    private record Due(long atMicros, long sequence, Runnable action) implements Comparable<Due> {
        @Override
        public int compareTo(Due other) {
            int byTime = Long.compare(atMicros, other.atMicros);
            return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
        }
    }

    /** Starts at zero. The trace, if there is one, takes a line for everything of note. */
    public Timeline(@Nullable Consumer<String> trace) {
        this.trace = trace;
    }

    public long nowMicros() {
        return nowMicros;
    }

    /** Reads true time such that no two readings are equal, so that a history keeps the order of its events. */
    public long instantNanos() {
        lastInstantNanos = Math.max(lastInstantNanos + 1, nowMicros * 1_000);
        return lastInstantNanos;
    }

    public void after(long delayMicros, Runnable action) {
        agenda.add(new Due(nowMicros + delayMicros, scheduled++, action));
    }

    public void runFor(long micros) {
        runUntil(() -> false, micros);
    }

    /** Runs until the condition holds or the time is up, and tells whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long limitMicros) {
        long endMicros = nowMicros + limitMicros;
        while (violation == null && !condition.getAsBoolean()) {
            Due next = agenda.peek();
            if (next == null || next.atMicros() > endMicros) {
                nowMicros = endMicros;
                return false;
            }
            nowMicros = agenda.remove().atMicros();
            next.action().run();
            Violation.require(scheduled < MAX_EVENTS, () -> "something spins: the run took " + MAX_EVENTS + " events");
        }
        if (violation != null) {
            throw violation;
        }
        return true;
    }

    /** Ends the run after the current event, also from a callback whose caller would swallow an exception. */
    public void fail(Violation found) {
        if (violation == null) {
            violation = found;
        }
    }

    public void note(Supplier<String> line) {
        if (trace != null) {
            trace.accept("%10.6f %s".formatted(nowMicros / 1e6, line.get()));
        }
    }

    /** Mixes a message and its moment into the fingerprint. */
    public void witness(byte[] message) {
        fingerprint = (fingerprint * 31 + nowMicros) * 31 + Arrays.hashCode(message);
    }

    /** Sums up every message so far. Two runs of one seed must agree on it. */
    public long fingerprint() {
        return fingerprint;
    }

    public long eventCount() {
        return scheduled;
    }
}
