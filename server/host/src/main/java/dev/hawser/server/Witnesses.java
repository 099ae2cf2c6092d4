package dev.hawser.server;

import dev.hawser.replication.ReplicaHost;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a volume that was rolled back in a cluster with one replica, where no other voter would. Each store keeps
 * telling the other servers how far its log has got. After a start it asks what they remember, and starts its replicas
 * only when all have answered, or it has waited for a while. It runs on the control loop.
 */
final class Witnesses {
    private static final Logger LOG = LoggerFactory.getLogger(Witnesses.class);

    private final Control control;
    private final Courier courier;
    private final @Nullable ReplicaHost host;
    private final long run;
    private final long flushesAtStart;
    private final Map<Integer, Heard> heardByStore = new TreeMap<>();
    private final Set<Integer> answered = new TreeSet<>();
    private long waitedMicros;
    private boolean rolledBack;
    private boolean mayStart;

    private record Heard(long run, long flushes, long earlierFlushes) {}

    /** A server that is no store has no host, and is only a witness. */
    Witnesses(Control control, Courier courier, @Nullable ReplicaHost host, long run) {
        this.control = control;
        this.courier = courier;
        this.host = host;
        this.run = run;
        flushesAtStart = host == null ? 0 : host.syncedFlushes();
    }

    boolean mayStartReplicas() {
        Directory directory = control.copy().saved();
        if (!mayStart && !rolledBack && directory != null) {
            mayStart = directory.layout().replicas() > 1
                    || flushesAtStart == 0
                    || answered.containsAll(othersIn(directory))
                    || waitedMicros > control.paths().silence().redialMicros();
        }
        return mayStart;
    }

    void tick() {
        Directory directory = control.copy().latest();
        if (host == null || directory == null || directory.layout().replicas() > 1) {
            return;
        }
        waitedMicros += control.paths().silence().tickMicros();
        // Until then the others must keep what they remember, in case this server crashes before it has taken note.
        long flushes = mayStart ? host.syncedFlushes() : 0;
        for (int server : othersIn(directory)) {
            boolean asks = flushesAtStart > 0 && !rolledBack && !answered.contains(server);
            courier.send(Mailbox.ofServer(server), new ToServer.Flushed(run, flushes, asks));
        }
    }

    void onFlushed(int store, ToServer.Flushed news) {
        Heard known = heardByStore.getOrDefault(store, new Heard(0, 0, 0));
        long earlierFlushes = known.run() == news.run() ? known.earlierFlushes() : known.flushes();
        if (news.flushes() > 0) {
            heardByStore.put(store, new Heard(news.run(), news.flushes(), earlierFlushes));
        }
        if (news.asks()) {
            courier.send(Mailbox.ofServer(store), new ToServer.Remembered(news.run(), earlierFlushes));
        }
    }

    void onRemembered(int witness, ToServer.Remembered answer) {
        if (host == null || answer.run() != run || rolledBack || !answered.add(witness)) {
            return;
        }
        if (answer.flushes() > flushesAtStart) {
            rolledBack = true;
            distrust(host, "it was rolled back, as server " + witness + " has heard of later writes to it");
        }
    }

    private void distrust(ReplicaHost replicas, String reason) {
        LOG.error("This server's disk has lost data: {}. Its groups stay stopped: see 'hawser status'.", reason);
        boolean late = mayStart;
        replicas.markIncomplete(() -> {
            if (late) {
                replicas.fail(new IOException(reason));
            } else {
                control.loop().execute(() -> mayStart = true);
            }
        });
    }

    private List<Integer> othersIn(Directory directory) {
        return directory.layout().members().stream()
                .map(ServerEntry::id)
                .filter(server -> server != control.self())
                .toList();
    }
}
