package dev.hawser.server.gateway.affinity;

import dev.hawser.kernel.runtime.Silence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The loads of all gateways, as one of them knows them: its own exactly, and the others' from their heartbeats, plus the processes that
 * it has sent there and that the heartbeats cannot show yet. Any thread may use it.
 */
public final class Loads {
    /** By then a process has started its next session, and that gateway's heartbeat has arrived. */
    private static final int ARRIVAL_TICKS = 4;

    /** A move is remembered until the next review has seen it. */
    private static final int MEMORY_TICKS = 10;

    private final Silence silence;
    private final int self;
    private final AffinitySettings settings;
    private final LongSupplier nowMicros;
    private final Map<Integer, Long> readySinceMicros = new HashMap<>();
    private final Set<Move> moves = new HashSet<>();
    private final Slowness slowness;
    private List<GatewayLoad> heard = List.of();
    private int ownLoad;

    /** A process that has been referred to another gateway. Its load counts there, and no longer here. */
    public static final class Move {
        private final GatewayLoad to;
        private final int load;
        private final boolean isNew;
        private boolean hasLeft;
        private long leftAtMicros;

        private Move(GatewayLoad to, int load, boolean isNew) {
            this.to = to;
            this.load = load;
            this.isNew = isNew;
        }

        public String address() {
            return to.address();
        }
    }

    public Loads(int self, AffinitySettings settings, LongSupplier nowMicros, Silence silence) {
        this.silence = silence;
        this.self = self;
        this.settings = settings;
        this.nowMicros = nowMicros;
        slowness = new Slowness(self, settings.steadyMicros());
    }

    /** Takes the latest news of all the cluster's gateways, by server. */
    public synchronized void hear(List<GatewayLoad> gateways) {
        long now = nowMicros.getAsLong();
        heard = gateways;
        slowness.review(gateways, now);
        List<Integer> ready = gateways.stream()
                .filter(GatewayLoad::isReady)
                .map(GatewayLoad::server)
                .toList();
        readySinceMicros.keySet().retainAll(ready);
        ready.forEach(server -> readySinceMicros.putIfAbsent(server, now));
        moves.removeIf(move -> move.hasLeft && now - move.leftAtMicros >= silence.microsOf(MEMORY_TICKS));
    }

    /** Returns the load of all this gateway's processes, for its heartbeat. */
    public synchronized int ownLoad() {
        return ownLoad;
    }

    /** Tells whether a process's shares, which take so much of the heap, are too large for another gateway to copy in good time. */
    public boolean isDearToMove(long bytes) {
        return bytes > settings.dearBytes();
    }

    /** Tells whether this gateway takes no processes, and refers all that it has, as it is {@linkplain Slowness slow}. */
    public synchronized boolean isSlow() {
        return slowness.isSlow();
    }

    public synchronized void addOwnLoad(int change) {
        ownLoad += change;
    }

    /** Returns the gateways as they will be once the processes that are on their way have arrived. */
    public synchronized Ring ring(Set<String> usable) {
        Map<Integer, Integer> arriving = new HashMap<>();
        int staying = ownLoad;
        for (Move move : moves) {
            boolean hasArrived =
                    move.hasLeft && nowMicros.getAsLong() - move.leftAtMicros >= silence.microsOf(ARRIVAL_TICKS);
            arriving.merge(move.to.server(), hasArrived ? 0 : move.load, Integer::sum);
            staying -= move.hasLeft ? 0 : move.load;
        }
        List<GatewayLoad> gateways = new ArrayList<>();
        for (GatewayLoad gateway : heard) {
            gateways.add(gateway.server() == self ? gateway.withLoad(staying) : gateway);
        }
        return new Ring(gateways, arriving, usable, self, settings.tolerance());
    }

    /**
     * Begins a move if the process should be elsewhere, and else returns null. The move must be ended or cancelled.
     *
     * @param isNew whether the process is asking for its first shares, and so loses nothing by moving
     */
    public synchronized @Nullable Move beginMove(Ring ring, Footprint process, boolean isNew) {
        if (settings.steadyMicros() == Long.MAX_VALUE) {
            return null;
        }
        Ring.Occasion review =
                moves.stream().allMatch(move -> move.isNew) ? Ring.Occasion.REVIEW : Ring.Occasion.EVENING_OUT;
        IntPredicate mayTake = isNew ? server -> true : this::mayTakeWorkingProcess;
        GatewayLoad to = isSlow()
                ? ring.refuge(process, mayTake)
                : ring.choose(process, mayTake, isNew ? Ring.Occasion.FIRST_OPEN : review);
        if (to == null) {
            return null;
        }
        var move = new Move(to, process.load(), isNew);
        moves.add(move);
        return move;
    }

    /** Returns the addresses of the move's gateway, and of those that would do about as well for a process that cannot choose. */
    public synchronized List<String> alike(Move move) {
        int mostLoad = isSlow() ? Integer.MAX_VALUE : (ownLoad + move.to.load()) / 2;
        return heard.stream()
                .filter(gateway -> gateway.server() == move.to.server()
                        || (gateway.server() != self
                                && gateway.isStore() == move.to.isStore()
                                && gateway.load() < mostLoad
                                && mayTakeWorkingProcess(gateway.server())))
                .map(GatewayLoad::address)
                .toList();
    }

    /** Notes that the process has gone. */
    public synchronized void end(Move move) {
        move.hasLeft = true;
        move.leftAtMicros = nowMicros.getAsLong();
    }

    /** Notes that the process stays. */
    public synchronized void cancel(Move move) {
        moves.remove(move);
    }

    /** Tells whether another working process may be referred. Other gateways cannot see who is on the way, so it is only a small part, unless this one is slow. */
    public synchronized boolean hasRoomForMove() {
        IntSummaryStatistics moving = moves.stream()
                .filter(move -> !move.isNew && !move.hasLeft)
                .mapToInt(move -> move.load)
                .summaryStatistics();
        int mostLoad = heard.stream().mapToInt(GatewayLoad::load).max().orElse(0);
        return isSlow()
                || (moving.getCount() < settings.movesAtOnce() && moving.getSum() <= settings.tolerance() * mostLoad);
    }

    /** A gateway that has just started may still be taking its leads back, or may fail again. */
    private boolean mayTakeWorkingProcess(int server) {
        Long sinceMicros = readySinceMicros.get(server);
        return sinceMicros != null && nowMicros.getAsLong() - sinceMicros >= settings.steadyMicros();
    }
}
