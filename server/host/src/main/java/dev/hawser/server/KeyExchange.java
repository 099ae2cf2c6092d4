package dev.hawser.server;

import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.gateway.access.SharedKeys;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gets the latest keys for tokens from the other gateways while this one cannot fetch them, so that a withdrawal that one has seen holds at
 * all. It asks each until that has answered, and besides one at random. Keys travel with their age, so no clocks are compared. It runs on the
 * control loop.
 */
final class KeyExchange {
    private static final int ASK_TICKS = 5;

    /** So long may a gateway that is down keep one that has started from serving. */
    private static final int PATIENCE_TICKS = 30;

    private final Control control;
    private final Courier courier;
    private final @Nullable SharedKeys keys;

    /** The gateways that have answered since this one's fetches began to fail. */
    private final Set<Integer> heard = new HashSet<>();

    private int ticks;
    private int ticksInTouch;

    KeyExchange(Control control, Courier courier, @Nullable SharedKeys keys) {
        this.control = control;
        this.courier = courier;
        this.keys = keys;
    }

    /** Only time in which the gateway could serve counts towards its patience, as its connections may not be up before. */
    void tick(boolean isInTouch) {
        Directory directory = control.copy().latest();
        if (keys == null || directory == null || !keys.lacksNews()) {
            heard.clear();
            return;
        }
        boolean mayAsk = directory.releases().version() >= ToServer.AskKeys.FIRST_VERSION;
        List<Integer> others = directory.layout().members().stream()
                .filter(server -> mayAsk && server.member().gateway() && server.id() != control.self())
                .map(ServerEntry::id)
                .toList();
        if (isInTouch && (heard.containsAll(others) || ++ticksInTouch > PATIENCE_TICKS)) {
            keys.onOthersHeard();
        }
        if (!others.isEmpty() && ticks++ % ASK_TICKS == 0) {
            int drawn = others.get(control.loop().random().nextInt(others.size()));
            var ask = new ToServer.AskKeys(control.loop().nowMicros());
            others.stream()
                    .filter(server -> server == drawn || !heard.contains(server))
                    .forEach(server -> courier.send(Mailbox.ofServer(server), ask));
        }
    }

    void onAsk(int from, ToServer.AskKeys ask) {
        SharedKeys.Fetched own = keys == null ? null : keys.latest();
        courier.send(
                Mailbox.ofServer(from),
                own == null
                        ? new ToServer.Keys(ask.atMicros(), "", "", 0, false)
                        : new ToServer.Keys(ask.atMicros(), own.source(), own.keys(), own.ageMicros(), own.isSaved()));
    }

    /** The whole round trip is added to their age, so that keys never grow younger by being passed round. */
    void onKeys(int from, ToServer.Keys answer) {
        long tripMicros = control.loop().nowMicros() - answer.askedAtMicros();
        if (keys != null && tripMicros >= 0) {
            keys.offer(new SharedKeys.Fetched(
                    answer.source(), answer.keys(), answer.ageMicros() + tripMicros, answer.isSaved()));
            heard.add(from);
        }
    }
}
