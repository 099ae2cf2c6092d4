package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;

/**
 * The numbers by which a process judges its gateway and looks for another. Most are counts of ticks and not times, so that a process
 * that was itself paused finds that one tick has passed, and reads what has arrived before it blames anybody.
 *
 * @param silence gives the tick, which is how often a gateway is probed, and the thresholds that servers must agree with
 * @param roundTripsToDial one each for TCP, TLS, the upgrade to a WebSocket and the hello, and one to spare
 * @param candidatesAtOnce the next gateway may be as silent as the present one, so up to this many are asked, a tick apart
 * @param firstHopTicks how long some share must be out of the gateway's reach before another gateway is asked
 * @param referralRestMicros how long after it has followed a referral a process declines others
 * @param freeReferrals how many referrals it follows without that rest, while it has no shares
 * @param firstRedialMicros the longest pause before another gateway is dialled. It doubles with each pass over the addresses
 */
public record ConnectionTuning(
        Silence silence,
        int roundTripsToDial,
        int candidatesAtOnce,
        int firstHopTicks,
        long referralRestMicros,
        int freeReferrals,
        long firstRedialMicros) {

    public static final ConnectionTuning DEFAULT = new ConnectionTuning(
            Silence.SHIPPED,
            /* roundTripsToDial= */ 5,
            /* candidatesAtOnce= */ 3,
            /* firstHopTicks= */ 8,
            /* referralRestMicros= */ Micros.ofSeconds(60),
            /* freeReferrals= */ 3,
            /* firstRedialMicros= */ Micros.ofMillis(40));

    public ConnectionTuning {
        if (candidatesAtOnce < 1
                || silence.lookAroundMicros() + candidatesAtOnce * silence.probeMicros() > silence.deadLinkMicros()) {
            throw new IllegalArgumentException("Other gateways must have been asked before a silent one is dropped.");
        }
        if (firstRedialMicros <= 0) {
            throw new IllegalArgumentException("A process must pause before it dials again.");
        }
    }

    public long tickMicros() {
        return silence.probeMicros();
    }

    /** A session with no sign of life for this long is dropped. Commits are refused one tick later. */
    public int deadTicks() {
        return (int) (silence.deadLinkMicros() / tickMicros());
    }

    /** Returns how long a candidate may take to copy the shares, and how long after a false alarm none is raised. */
    int prepareTicks() {
        return (int) (silence.moveMicros() / tickMicros());
    }

    /** The wait before another gateway is asked grows to this, and shrinks again after as long without trouble. */
    int longestHopTicks() {
        return 15 * firstHopTicks;
    }

    /** A session that lasts this long shows that the trouble is over, and a tick that is this late shows a pause. */
    int settledTicks() {
        return deadTicks() * 2 / 3;
    }

    long longestRedialMicros() {
        return settledTicks() * tickMicros();
    }

    /**
     * Returns how much longer than on a fast network it takes to be welcomed. A long round trip is more often a queue or a pause than a
     * distance, so it is believed only up to a bound.
     */
    int dialTicks(long roundTripMicros, boolean lastDialWasUnanswered) {
        long mostTicks = (lastDialWasUnanswered ? 4L : 2L) * deadTicks();
        return (int) Math.min(roundTripsToDial * roundTripMicros / tickMicros(), mostTicks);
    }
}
