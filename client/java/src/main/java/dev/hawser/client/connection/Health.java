package dev.hawser.client.connection;

import dev.hawser.ConnectionState;
import dev.hawser.kernel.runtime.Loop;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides the {@link ConnectionState}. It follows how long no gateway has answered, not whether a link is up. A process
 * whose gateway dies is therefore never shown as disconnected if the next one answers in time.
 */
final class Health {
    /** A tick is late if it has taken this fraction longer. No nap or fold makes it so, but a host that keeps stopping the process does. */
    private static final int LATE_FRACTION = 16;

    private static final int RECENT_TICKS_MASK = 0b1111;

    private final Loop loop;
    private final Consumer<ConnectionState> onChange;
    private final ConnectionTuning tuning;
    private final Probes probes;
    private int silentTicks = Integer.MAX_VALUE;
    private @Nullable Moment tickedAt;
    private int wakingTicksLeft;

    /** Has a bit for each tick that was late, the lowest for the last. */
    private int lateTicks;

    private boolean hasLastChance;
    private Set<Integer> unavailable = Set.of();
    private volatile ConnectionState state = ConnectionState.DISCONNECTED;

    Health(Loop loop, ConnectionTuning tuning, Probes probes, Consumer<ConnectionState> onChange) {
        this.tuning = tuning;
        this.probes = probes;
        this.loop = loop;
        this.onChange = onChange;
    }

    /** Any thread may call it. */
    ConnectionState state() {
        return state;
    }

    boolean isAnswering() {
        return state == ConnectionState.CONNECTED || state == ConnectionState.DEGRADED;
    }

    /**
     * Tells whether the process has just been paused. What it knows of the gateways is then old, and no reason to refuse a commit. A call
     * can reach the loop ahead of the first tick, so an overdue tick counts too.
     */
    boolean hasJustWoken() {
        return wakingTicksLeft > 0 || isTickOverdue(Moment.now(loop));
    }

    private boolean isTickOverdue(Moment now) {
        return tickedAt != null && tickedAt.microsUntil(now) > tuning.settledTicks() * tuning.tickMicros();
    }

    /** Tells whether the process keeps having to wait for a processor. One pause, however long, does not show that. */
    boolean isShortOfTime() {
        return Integer.bitCount(lateTicks & RECENT_TICKS_MASK) > 1;
    }

    int unavailableShares() {
        return unavailable.size();
    }

    Set<Integer> unavailable() {
        return unavailable;
    }

    boolean reachesAllShares() {
        return unavailable.isEmpty();
    }

    boolean isUnavailable(int share) {
        return !unavailable.isEmpty() && unavailable.contains(share) && !hasJustWoken();
    }

    /** Counts a tick, and tells whether it is the first after a pause. */
    boolean tickAndWasPaused() {
        silentTicks = silentTicks < disconnectedTicks() ? silentTicks + 1 : Integer.MAX_VALUE;
        Moment now = Moment.now(loop);
        boolean wasPaused = isTickOverdue(now);
        wakingTicksLeft = wasPaused ? disconnectedTicks() - 1 : Math.max(0, wakingTicksLeft - 1);
        boolean isLate = tickedAt != null
                && now.monotonicMicros() - tickedAt.monotonicMicros() - tuning.tickMicros()
                        > tuning.tickMicros() / LATE_FRACTION;
        lateTicks = lateTicks << 1 | (isLate ? 1 : 0);
        tickedAt = now;
        return wasPaused;
    }

    /** It leaves a tick to reach the next gateway after the last was dropped, and more to a distant process. */
    private int disconnectedTicks() {
        return tuning.deadTicks() + 1 + tuning.dialTicks(probes.roundTripMicros(), false);
    }

    /** Says yes once in each silence, from two ticks before commits would be refused on a fast network. */
    boolean takeLastChance() {
        boolean isDue = hasLastChance && silentTicks >= tuning.deadTicks() - 1;
        hasLastChance &= !isDue;
        return isDue;
    }

    void onSignOfLife() {
        silentTicks = 0;
        hasLastChance = true;
    }

    void onPulse(List<Integer> unavailableShares) {
        unavailable = Set.copyOf(unavailableShares);
        review();
    }

    void review() {
        if (silentTicks >= disconnectedTicks()) {
            enter(ConnectionState.DISCONNECTED);
        } else {
            enter(reachesAllShares() ? ConnectionState.CONNECTED : ConnectionState.DEGRADED);
        }
    }

    void close() {
        enter(ConnectionState.CLOSED);
    }

    private void enter(ConnectionState next) {
        if (state != next && state != ConnectionState.CLOSED) {
            state = next;
            onChange.accept(next);
        }
    }
}
