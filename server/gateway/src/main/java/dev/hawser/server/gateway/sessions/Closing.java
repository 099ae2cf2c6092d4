package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Empties a lane whose gateway is about to stop. Processes are given notice a few at a time, so that the other gateways
 * are not flooded with handshakes, and are served as usual until they have found their next gateway.
 */
final class Closing {
    private static final long NOTICES_MICROS = Micros.ofSeconds(2);

    /** Enough for a gateway that has just started to copy the shares of a full port. */
    private static final long MOVE_PATIENCE_MICROS = Micros.ofSeconds(10);

    private static final long COMMIT_PATIENCE_MICROS = Micros.ofSeconds(2);

    private final long tickMicros;
    private final Map<Long, Long> leavingSinceMicros = new HashMap<>();
    private long elapsedMicros;
    private int noticesPerTick;

    Closing(long tickMicros) {
        this.tickMicros = tickMicros;
    }

    void tick(List<Connection> connections) {
        if (elapsedMicros == 0) {
            noticesPerTick = 1 + (int) (connections.size() * tickMicros / NOTICES_MICROS);
        }
        elapsedMicros += tickMicros;
        int notices = 0;
        for (Connection connection : connections) {
            Session session = connection.session();
            if (session == null) {
                connection.dismiss(Reception.DRAINING);
            } else if (session.isLeaving() || connection.isSilent() || elapsedMicros > MOVE_PATIENCE_MICROS) {
                letGo(connection, session);
            } else if (notices < noticesPerTick && session.giveNotice()) {
                notices++;
            }
        }
    }

    private void letGo(Connection connection, Session session) {
        session.leave();
        long sinceMicros = leavingSinceMicros.computeIfAbsent(connection.number(), unused -> elapsedMicros);
        if (!session.hasCommitsInFlight() || elapsedMicros - sinceMicros >= COMMIT_PATIENCE_MICROS) {
            connection.dismiss(Reception.DRAINING);
        }
    }
}
