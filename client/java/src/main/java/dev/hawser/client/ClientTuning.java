package dev.hawser.client;

import dev.hawser.client.connection.ConnectionTuning;
import dev.hawser.kernel.runtime.Micros;

/**
 * The numbers that the client is tuned by. They decide only when work waits, runs again or is refused. No value
 * that the constructor accepts can make an answer wrong, and the simulation draws them at random to show that.
 *
 * @param sweepMicros how often calls in progress are looked at, for deadlines and for attempts to repeat
 * @param queueingMicros how long attempts may queue in the cluster, beyond twice the time that they take on an idle one
 * @param staleViewMicros how long a view may go without news before it counts as stale. A healthy one has news four times a second
 * @param slowSpellMicros how long the cluster may be slow before that is believed to be its capacity. A server that takes over is
 *     up to speed sooner, and whoever waits it out still has a third of the usual deadline
 * @param resendMicros how long an attempt goes unanswered before it is sent again
 * @param leastInFlight so many attempts may always be in flight, and a queue of so many calls refuses nothing
 * @param mostInFlight just under what a gateway takes from one session by default, so that a burst waits here and is not refused
 * @param hotKeys so many calls may await turns merely because some hot keys are behind, which holding back would not cure
 * @param busyCalls with so many calls in progress, their threads are woken together and not one by one
 * @param triesInProcess how often a call may lose to its own process on a key that it writes, before it asks for a turn
 * @param fewTries how often a call tries what seldom helps: waiting for a key that it only reads, a turn on a key in doubt, or
 *     the next frame for a turn that is held back
 * @param cheapBodyMicros a slower body is too likely to lose again, and too dear to run again without a turn
 * @param rerunsPerCommit how many of the calls that wait for any free key in a share run again, when a call frees some
 * @param mostClaims how many keys and ranges a first turn claims at most. It doubles with each turn that the call loses
 * @param limitMinimum the part of the best recent rate that the limit always carries. Below 1, some attempts are quick whenever the delay
 *     is only a queue
 * @param limitGrowth by what part the limit grows in an interval. The cost of a wider limit shows a second later, so a large step overshoots
 * @param mostForTurns the part of the limit that calls may take up while they await turns. The rest is for new work
 * @param connection how gateways are judged and chosen
 */
public record ClientTuning(
        long sweepMicros,
        long queueingMicros,
        long staleViewMicros,
        long slowSpellMicros,
        long resendMicros,
        int leastInFlight,
        int mostInFlight,
        int hotKeys,
        int busyCalls,
        int triesInProcess,
        int fewTries,
        long cheapBodyMicros,
        int rerunsPerCommit,
        int mostClaims,
        double limitMinimum,
        double limitGrowth,
        double mostForTurns,
        ConnectionTuning connection) {

    public static final ClientTuning DEFAULT = new ClientTuning(
            /* sweepMicros= */ Micros.ofMillis(50),
            /* queueingMicros= */ Micros.ofMillis(120),
            /* staleViewMicros= */ Micros.ofSeconds(1),
            /* slowSpellMicros= */ Micros.ofMillis(6_500),
            /* resendMicros= */ Micros.ofSeconds(2),
            /* leastInFlight= */ 4,
            /* mostInFlight= */ 8_000,
            /* hotKeys= */ 100,
            /* busyCalls= */ 64,
            /* triesInProcess= */ 64,
            /* fewTries= */ 4,
            /* cheapBodyMicros= */ Micros.ofMillis(20),
            /* rerunsPerCommit= */ 2,
            /* mostClaims= */ 16_384,
            /* limitMinimum= */ 0.9,
            /* limitGrowth= */ 1.0 / 32,
            /* mostForTurns= */ 0.75,
            ConnectionTuning.DEFAULT);

    public ClientTuning {
        requireBelow(0, sweepMicros, "sweeps must take a pause");
        requireBelow(sweepMicros, resendMicros, "a sweep must come sooner than a resend, which it starts");
        requireBelow(0, queueingMicros, "some queueing must be allowed");
        requireBelow(queueingMicros, staleViewMicros, "the queueing that is allowed must not make a view stale");
        requireBelow(sweepMicros, staleViewMicros, "a sweep must come sooner than a stale view, which it notices");
        requireBelow(
                staleViewMicros,
                slowSpellMicros,
                "a stale view must hold calls back before it is believed and refuses them");
        requireBelow(0, leastInFlight, "some attempt must be allowed in flight");
        requireBelow(leastInFlight - 1L, mostInFlight, "the least in flight must not be above the most");
    }

    /** Returns how long a rerun may keep the process's other calls waiting in line. */
    public long slowRunMicros() {
        return 5 * sweepMicros;
    }

    /** Returns how long a request for a turn must wait to show that its queue is slow. Chance seldom makes one wait so long. */
    public long slowQueueMicros() {
        return staleViewMicros / 2;
    }

    /** Returns how overdue a probe must be for new calls to wait. What a crowd sends in that time can take a slow gateway ten times as long. */
    public long overdueProbeMicros() {
        return staleViewMicros / 4;
    }

    /** Returns the least time that an attempt is allowed for its answer. A deadline is noticed up to a sweep late. */
    public long leastAnswerMicros() {
        return 2 * sweepMicros;
    }

    /** Returns how soon an attempt is sent again after the refusal of one copy, when another may have got through. */
    public long resendAfterRefusalMicros() {
        return resendMicros / 8;
    }

    private static void requireBelow(long lower, long higher, String rule) {
        if (lower >= higher) {
            throw new IllegalArgumentException(
                    "The client's tuning is out of order: " + rule + " (" + lower + " and " + higher + ").");
        }
    }
}
