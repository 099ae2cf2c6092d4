package dev.hawser.server.directory.copy;

import dev.hawser.kernel.runtime.Silence;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Paths;
import dev.hawser.server.peers.ToServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Spares the servers that are only gateways their heartbeats to each other, which would grow with the square of their number. They have no
 * work together, so each hears of the others from one store, its <em>relay</em>, and sends to them by way of that.
 *
 * <p>That holds only while all is well. A gateway <em>watches</em> another directly as soon as the relay has no news of it, or some store
 * misses it. It watches all as soon as its own way to any store is in doubt, since they may then be its way round, and its only source of
 * the directory. Stores watch everybody, and everybody watches them. See {@code journal/decisions/cluster/who-watches-whom.md}.
 *
 * <p>It runs on the control loop.
 */
final class GatewayNews {
    private final Paths paths;
    private final int doubtBeats;
    private final int downBeats;

    /** In a store, the heartbeats to pass on. */
    private final Map<Integer, Dated> heardByGateway = new TreeMap<>();

    private final Map<Integer, Long> relayedAtBeatByGateway = new TreeMap<>();
    private final Map<Integer, Long> askedAtBeatByWatcher = new TreeMap<>();
    private Set<Integer> unwatched = Set.of();
    private Set<Integer> watched = Set.of();
    private int relay;
    private long beats;

    private record Dated(ToServer.Alive heartbeat, long beat) {}

    GatewayNews(Paths paths) {
        this.paths = paths;
        Silence silence = paths.silence();
        // The answer then has one period to come before a way round is needed.
        doubtBeats = (int) (silence.bypassMicros() / silence.heartbeatMicros()) - 1;
        downBeats = (int) (silence.downMicros() / silence.heartbeatMicros());
    }

    /** Decides whom to watch in the period that begins. It takes no directory from a server that has none, or has stopped. */
    void beat(@Nullable Directory directory) {
        beats++;
        unwatched = new TreeSet<>();
        watched = new TreeSet<>();
        relay = 0;
        List<Integer> gateways = gatewaysOf(directory);
        if (directory != null && gateways.contains(paths.self())) {
            List<Integer> stores = directory.layout().wantedStores();
            relay = relayOf(paths.self(), stores);
            Set<Integer> missed = paths.missedBy(stores);
            boolean isInDoubt =
                    missed.contains(paths.self()) || stores.stream().anyMatch(paths.liveness()::isAboutToBeUnheard);
            for (int gateway : gateways) {
                if (gateway != paths.self()) {
                    boolean isRelayed = isWithin(doubtBeats, relayedAtBeatByGateway.get(gateway));
                    (isInDoubt || !isRelayed || missed.contains(gateway) ? watched : unwatched).add(gateway);
                }
            }
        }
        paths.relyOn(relay, unwatched);
    }

    /** Tells whether this gateway must ask that one for its heartbeats. */
    boolean watches(int server) {
        return watched.contains(server);
    }

    /** Tells whether the server gets this one's heartbeats from a store, and wants no others. */
    boolean isSpared(int server) {
        return unwatched.contains(server) && !isWithin(downBeats, askedAtBeatByWatcher.get(server));
    }

    /** Tells whether the server has had no heartbeats from here, and so needs one at once. */
    boolean onWatching(int server) {
        boolean wasSpared = isSpared(server);
        askedAtBeatByWatcher.put(server, beats);
        return wasSpared;
    }

    /** Tells whether what a store has passed on counts as the gateway's heartbeat. It must not hide that a watched one is not heard. */
    boolean takes(int store, ToServer.OthersAlive.Heard news) {
        if (store != relay) {
            return false;
        }
        relayedAtBeatByGateway.put(news.server(), beats - news.missedBeats());
        return unwatched.contains(news.server());
    }

    /** Takes a heartbeat that has come directly. One from another history is not passed on, so that everybody meets that for themselves. */
    void onAlive(int server, ToServer.Alive heartbeat, boolean isOfThisHistory) {
        if (isOfThisHistory) {
            heardByGateway.put(server, new Dated(heartbeat, beats));
        } else {
            heardByGateway.remove(server);
        }
    }

    /** Returns what this server must pass on in this period, by receiver. */
    Map<Integer, ToServer.OthersAlive> toPassOn(@Nullable Directory directory) {
        List<Integer> gateways = gatewaysOf(directory);
        if (directory == null || gateways.contains(paths.self())) {
            return Map.of();
        }
        List<ToServer.OthersAlive.Heard> fresh = new ArrayList<>();
        for (int gateway : gateways) {
            Dated heard = heardByGateway.get(gateway);
            if (heard != null && isWithin(doubtBeats, heard.beat)) {
                fresh.add(new ToServer.OthersAlive.Heard(gateway, (int) (beats - heard.beat - 1), heard.heartbeat));
            }
        }
        var news = new ToServer.OthersAlive(fresh);
        List<Integer> stores = directory.layout().wantedStores();
        Map<Integer, ToServer.OthersAlive> byReceiver = new TreeMap<>();
        gateways.stream()
                .filter(gateway -> relayOf(gateway, stores) == paths.self())
                .forEach(gateway -> byReceiver.put(gateway, news));
        return byReceiver;
    }

    private boolean isWithin(int periods, @Nullable Long beat) {
        return beat != null && beats - beat < periods;
    }

    private static int relayOf(int gateway, List<Integer> stores) {
        return stores.isEmpty() ? 0 : stores.get(gateway % stores.size());
    }

    /** Returns the servers that are only gateways, if there are several, and all servers know of relays. */
    private static List<Integer> gatewaysOf(@Nullable Directory directory) {
        if (directory == null || directory.releases().version() < ToServer.OthersAlive.FIRST_VERSION) {
            return List.of();
        }
        Layout layout = directory.layout();
        List<Integer> gateways = layout.members().stream()
                .filter(server -> !server.member().store())
                .map(ServerEntry::id)
                .toList();
        return gateways.size() > 1 ? gateways : List.of();
    }
}
