package dev.hawser.server.store.turns;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Times granted turns: it tells which have outlasted what each was allowed, and learns how long a turn usually takes. */
final class TurnTimers {
    /** Works out the usual turn, which is 0 at first, from one more that has ended. */
    interface Estimator {
        double next(double usualMicros, long heldMicros, boolean inTime);
    }

    private record Due(long atMicros, Ticket ticket) {}

    private final Estimator estimator;
    private final Map<Seniority, Due> timed = new HashMap<>();
    private final TreeSet<Due> running =
            new TreeSet<>(Comparator.comparingLong(Due::atMicros).thenComparing(due -> due.ticket.seniority));
    private double usualMicros;

    TurnTimers(Estimator estimator) {
        this.estimator = estimator;
    }

    void start(Ticket ticket, long allowedMicros) {
        var due = new Due(ticket.grantedAtMicros + allowedMicros, ticket);
        timed.put(ticket.seniority, due);
        running.add(due);
    }

    /** Learns from a turn that has ended, if it was timed. */
    void stop(Ticket ticket, long nowMicros) {
        Due due = timed.remove(ticket.seniority);
        if (due != null) {
            running.remove(due);
            usualMicros = estimator.next(usualMicros, nowMicros - ticket.grantedAtMicros, nowMicros < due.atMicros);
        }
    }

    /** Returns a turn whose time is up, each only once, or null. */
    @Nullable
    Ticket takeOverdue(long nowMicros) {
        if (running.isEmpty() || running.first().atMicros > nowMicros) {
            return null;
        }
        return Objects.requireNonNull(running.pollFirst()).ticket;
    }

    boolean isEmpty() {
        return running.isEmpty();
    }

    double usualMicros() {
        return usualMicros;
    }
}
