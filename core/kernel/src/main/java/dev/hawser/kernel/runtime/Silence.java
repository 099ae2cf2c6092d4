package dev.hawser.kernel.runtime;

/**
 * The timeline of a silence: what servers and processes conclude, and when, about a peer that has stopped answering.
 *
 * <p>Each step is a remedy that must have had its chance before the next, costlier one is tried. So the thresholds all derive from two
 * periods, and periods that would put them out of order are rejected. With the shipped periods:
 *
 * <pre>
 *   0.4 s   a leader that has not announced itself is doubted. If all groups are silent, the gateway suspects itself
 *   0.4 s   a process asks other gateways, or after 1 s if its shares are very large
 *   0.8 s   messages to a server go by way of a third
 *   1.0 s   a connection between servers is made anew, and a leader is doubted whatever it announces
 *   1.5 s   a server is down, and a gateway that hears no group sends its processes away. A process gives up its link
 *   1.75 s  a process that hears no gateway refuses commits
 *   2.0 s   a gateway refuses what needs the group
 * </pre>
 *
 * <p>The other periods and timeouts of servers are multiples of the same tick. So they keep their order whatever the tick is, and the
 * simulation shakes them all by drawing one number.
 *
 * <p>Whoever judges counts its own ticks and not the clock, so that after a pause it does not blame the others.
 *
 * @param tickMicros how often servers ask, announce and acknowledge
 * @param probeMicros how often a process probes its gateway
 */
public record Silence(long tickMicros, long probeMicros) {
    public static final Silence SHIPPED = new Silence(Micros.ofMillis(100), Micros.ofMillis(250));

    public Silence(long tickMicros, long probeMicros) {
        this.tickMicros = tickMicros;
        this.probeMicros = probeMicros;
        require(tickMicros >= 1_000, "a tick must be at least a millisecond");
        require(
                bypassMicros() + 2 * heartbeatMicros() <= Math.min(downMicros(), deadLinkMicros()),
                "a bypass must be in use before anybody gives up");
        require(
                suspectMicros() < redialMicros() && redialMicros() < downMicros(),
                "a fresh connection must come first");
        require(
                downMicros() < refuseMicros() && deadLinkMicros() < refuseMicros(),
                "a process must have left a gateway that is dead or cut off before it refuses commits");
        require(
                refuseMicros() <= unreachableMicros(),
                "a gateway that may be the one that is cut off must refuse nothing while its processes can still move");
        require(2 * probeMicros < downMicros(), "a process must not lose its turns for one late probe");
    }

    /** Returns how long so many of a server's ticks take. */
    public long microsOf(int ticks) {
        return ticks * tickMicros;
    }

    /** Returns how soon a question that costs little to answer is asked again. */
    public long repeatMicros() {
        return 2 * tickMicros;
    }

    /** Returns how soon a request that makes work for its receiver is sent again. */
    public long resendMicros() {
        return 3 * tickMicros;
    }

    public long heartbeatMicros() {
        return 2 * tickMicros;
    }

    public long suspectMicros() {
        return 4 * tickMicros;
    }

    public long bypassMicros() {
        return 8 * tickMicros;
    }

    public long redialMicros() {
        return 10 * tickMicros;
    }

    public long downMicros() {
        return 15 * tickMicros;
    }

    /** An ordinary failover is over by then, so until then requests wait rather than fail. */
    public long unreachableMicros() {
        return 20 * tickMicros;
    }

    /** Returns how long a request is pursued, or a greeting awaited, before it fails. Several failovers fit into that. */
    public long patienceMicros() {
        return 50 * tickMicros;
    }

    /** Returns how long a question may wait in a store's line, and still be answered before its asker gives up. */
    public long worthAnsweringMicros() {
        return patienceMicros() / 2;
    }

    /** Returns when a gateway takes a probe to be held up behind an upload. */
    public long lateProbeMicros() {
        return probeMicros * 3 / 2;
    }

    /** Returns when a process that has had no packet at all asks other gateways. */
    public long lookAroundMicros() {
        return probeMicros * 3 / 2;
    }

    /** Returns the same for a process whose shares another gateway would take long to copy. */
    public long dearLookAroundMicros() {
        return 4 * probeMicros;
    }

    /** Returns when a process on a fast network gives up its link. */
    public long deadLinkMicros() {
        return 6 * probeMicros;
    }

    /** Returns when a process on a fast network refuses commits. */
    public long refuseMicros() {
        return 7 * probeMicros;
    }

    /** Returns how long a process may take to move to another gateway, which may first have to copy all its shares. */
    public long moveMicros() {
        return 40 * probeMicros;
    }

    private void require(boolean inOrder, String rule) {
        if (!inOrder) {
            throw new IllegalArgumentException(
                    "With ticks of %d and probes of %d microseconds, the thresholds of silence are out of order: %s"
                            .formatted(tickMicros, probeMicros, rule));
        }
    }
}
