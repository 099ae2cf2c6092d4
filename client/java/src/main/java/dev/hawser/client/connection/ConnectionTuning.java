package dev.hawser.client.connection;

import dev.hawser.kernel.runtime.Micros;
import dev.hawser.kernel.runtime.Silence;

/**
 * The numbers by which a process judges its gateway and looks for another. Most are counts of ticks and not times, so that a process
 * that was itself paused finds that one tick has passed, and reads what has arrived before it blames anybody.
 *
 * @param tickMicros how often a gateway is probed
 * @param suspectMicros after so long without any packet, other gateways are asked
 * @param deadTicks a session with no sign of life for this long is dropped. Commits are refused one tick later
 * @param roundTripsToDial one each for TCP, TLS, the upgrade to a WebSocket and the hello, and one to spare
 * @param candidatesAtOnce the next gateway may be as silent as the present one, so up to this many are asked, a tick apart
 * @param prepareTicks how long a candidate may take to copy the shares, and how long after a false alarm none is raised
 * @param firstHopTicks how long some share must be out of the gateway's reach before another gateway is asked
 * @param longestHopTicks that wait grows to this, and shrinks again after as long without trouble
 * @param referralRestMicros how long after it has followed a referral a process declines others
 * @param freeReferrals how many referrals it follows without that rest, while it has no shares
 * @param firstRedialMicros the longest pause before another gateway is dialled. It doubles with each pass over the addresses
 * @param longestRedialMicros what that doubles to
 * @param settledTicks a session that lasts this long shows that the trouble is over, and a tick that is this late shows a pause
 */
public record ConnectionTuning(
        long tickMicros,
        long suspectMicros,
        int deadTicks,
        int roundTripsToDial,
        int candidatesAtOnce,
        int prepareTicks,
        int firstHopTicks,
        int longestHopTicks,
        long referralRestMicros,
        int freeReferrals,
        long firstRedialMicros,
        long longestRedialMicros,
        int settledTicks) {

    public static final ConnectionTuning DEFAULT = new ConnectionTuning(
            /* tickMicros= */ Silence.SHIPPED.probeMicros(),
            /* suspectMicros= */ 2 * Silence.SHIPPED.probeMicros(),
            /* deadTicks= */ (int) (Silence.SHIPPED.deadLinkMicros() / Silence.SHIPPED.probeMicros()),
            /* roundTripsToDial= */ 5,
            /* candidatesAtOnce= */ 3,
            /* prepareTicks= */ 40,
            /* firstHopTicks= */ 8,
            /* longestHopTicks= */ 120,
            /* referralRestMicros= */ Micros.ofSeconds(60),
            /* freeReferrals= */ 3,
            /* firstRedialMicros= */ Micros.ofMillis(40),
            /* longestRedialMicros= */ Micros.ofSeconds(1),
            /* settledTicks= */ 4);

    public ConnectionTuning {
        if (tickMicros >= suspectMicros || suspectMicros + candidatesAtOnce * tickMicros > deadTicks * tickMicros) {
            throw new IllegalArgumentException(
                    "A gateway must have been probed before it is suspected, and the others asked before it is dropped.");
        }
    }

    /** Returns how much longer than on a fast network it takes to be welcomed. */
    int dialTicks(long roundTripMicros) {
        return (int) (roundTripsToDial * roundTripMicros / tickMicros);
    }
}
