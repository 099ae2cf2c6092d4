package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;
import java.util.random.RandomGenerator;

/** Counts the sessions that have failed in a row. With each pass over the gateways, dialling gets slower and more patient. */
final class Backoff {
    private static final int MAX_WELCOME_TICKS = 12;
    private static final int MAX_DOUBLINGS = 10;
    private static final long FIRST_REDIAL_MICROS = Micros.ofMillis(40);
    private static final long MAX_REDIAL_MICROS = Micros.ofSeconds(1);

    private int failedSessions;

    /** Returns how long the next session may wait for its welcome. */
    int patienceTicks(int gateways) {
        return Math.min(Session.DEAD_LINK_TICKS + failedSessions / gateways, MAX_WELCOME_TICKS);
    }

    /** Counts a failure, and returns how long to wait. That is random, so that a gateway's processes do not return as one. */
    long failAndDrawMicros(int gateways, RandomGenerator random) {
        int failedPasses = Math.min(failedSessions++ / gateways, MAX_DOUBLINGS);
        return random.nextLong(Math.min(FIRST_REDIAL_MICROS << failedPasses, MAX_REDIAL_MICROS));
    }

    void reset() {
        failedSessions = 0;
    }
}
