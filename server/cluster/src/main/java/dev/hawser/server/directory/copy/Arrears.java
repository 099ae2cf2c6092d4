package dev.hawser.server.directory.copy;

import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.server.peers.Paths;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/**
 * The versions of the directory that other servers have, and that this one should have had by now. A gateway with arrears may not know of
 * a revocation. Any thread may ask, and the control loop brings the heartbeats.
 *
 * <p>A version that a server has when it is first heard, or heard again after a silence, may be of any age, and is overdue at once. A later
 * one has a second to arrive. A server that is down counts no more, as its version may be out of reach for as long as it is.
 */
public final class Arrears {
    private static final int GRACE_TICKS = 10;

    private final DirectoryCopy copy;
    private final Paths paths;
    private final Map<Integer, Awaited> awaitedByServer = new HashMap<>();
    private final Map<Integer, Bookmark> overdueByServer = new ConcurrentSkipListMap<>();
    private final Map<Integer, Long> heardAtMicrosByServer = new ConcurrentSkipListMap<>();
    private final LongSupplier monotonicMicros;

    private final Map<Integer, Long> newsFromMicrosByServer = new HashMap<>();
    private volatile long beatAtMicros;
    private volatile long awakeFromMicros;

    private record Awaited(Bookmark version, long dueMicros) {}

    Arrears(DirectoryCopy copy, Paths paths, LongSupplier monotonicMicros) {
        this.copy = copy;
        this.paths = paths;
        this.monotonicMicros = monotonicMicros;
        beatAtMicros = monotonicMicros.getAsLong();
        awakeFromMicros = beatAtMicros;
    }

    /** Hears of each of this server's own heartbeats. After a pause, those of the others must have time to arrive. */
    void beat() {
        long nowMicros = monotonicMicros.getAsLong();
        if (isLongAgo(beatAtMicros)) {
            awakeFromMicros = nowMicros + paths.silence().suspectMicros();
        }
        beatAtMicros = nowMicros;
    }

    /** Takes the version in a heartbeat. */
    void hear(int server, Bookmark version) {
        long nowMicros = monotonicMicros.getAsLong();
        Awaited awaited = awaitedByServer.get(server);
        if (!isHeard(server)) {
            // The first heartbeats after a silence may have waited on the way.
            newsFromMicrosByServer.put(server, nowMicros + paths.silence().downMicros());
        }
        if (awaited == null || nowMicros < newsFromMicrosByServer.getOrDefault(server, nowMicros)) {
            awaited = new Awaited(version, nowMicros);
        } else if (copy.holds(awaited.version) || copy.holds(version)) {
            awaited = new Awaited(version, nowMicros + paths.silence().microsOf(GRACE_TICKS));
        }
        awaitedByServer.put(server, awaited);
        if (nowMicros >= awaited.dueMicros && !copy.holds(awaited.version) && !copy.isBeaten(version)) {
            overdueByServer.put(server, awaited.version);
        } else {
            overdueByServer.remove(server);
        }
        heardAtMicrosByServer.put(server, nowMicros);
    }

    /** Tells whether there are any, or may be, as this server has just been paused. */
    public boolean exist() {
        if (isLongAgo(beatAtMicros) || monotonicMicros.getAsLong() < awakeFromMicros) {
            return true;
        }
        return !overdueByServer.isEmpty()
                && overdueByServer.entrySet().stream()
                        .anyMatch(overdue -> isHeard(overdue.getKey()) && !copy.holds(overdue.getValue()));
    }

    /** Tells whether there are none, and the server's versions would show here, directly or by way of a third. */
    public boolean areRuledOutFor(int server) {
        return !exist() && (server == paths.self() || isHeard(server) || paths.hasWayRoundTo(server));
    }

    /** This goes by the clock and not by ticks, as a pause of this server makes its news old too. */
    private boolean isHeard(int server) {
        Long heardAtMicros = heardAtMicrosByServer.get(server);
        return heardAtMicros != null && !isLongAgo(heardAtMicros);
    }

    private boolean isLongAgo(long atMicros) {
        return monotonicMicros.getAsLong() - atMicros >= paths.silence().downMicros();
    }
}
