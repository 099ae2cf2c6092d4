package dev.hawser.client.connection;

import dev.hawser.ConnectionState;
import dev.hawser.kernel.runtime.Loop;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides the {@link ConnectionState}. It follows how long no gateway has answered, not whether a link is up. A process
 * whose gateway dies is therefore never shown as disconnected if the next one answers in time.
 */
final class Health {
    /** Commits are refused after this long: 1.75 s, which leaves a tick to reach the next gateway. */
    private static final int DISCONNECTED_TICKS = Session.DEAD_LINK_TICKS + 1;

    private final Loop loop;
    private final Consumer<ConnectionState> onChange;
    private final Waking waking = new Waking(DISCONNECTED_TICKS - 1);
    private int silentTicks = DISCONNECTED_TICKS;
    private Set<Integer> unavailable = Set.of();
    private volatile ConnectionState state = ConnectionState.DISCONNECTED;

    Health(Loop loop, Consumer<ConnectionState> onChange) {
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

    boolean hasJustWoken() {
        return waking.isRecent(Moment.now(loop));
    }

    boolean reachesAllShares() {
        return unavailable.isEmpty();
    }

    boolean isUnavailable(int share) {
        return !unavailable.isEmpty() && unavailable.contains(share) && !hasJustWoken();
    }

    /** Counts a tick, and tells whether it is the first after a pause. */
    boolean tickAndWasPaused() {
        silentTicks = Math.min(silentTicks + 1, DISCONNECTED_TICKS);
        return waking.tickAndWasPaused(Moment.now(loop));
    }

    void onSignOfLife() {
        silentTicks = 0;
    }

    void onPulse(List<Integer> unavailableShares) {
        unavailable = Set.copyOf(unavailableShares);
        review();
    }

    void review() {
        if (silentTicks >= DISCONNECTED_TICKS) {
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
