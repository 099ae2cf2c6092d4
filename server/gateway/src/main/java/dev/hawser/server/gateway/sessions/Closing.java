package dev.hawser.server.gateway.sessions;

import dev.hawser.kernel.runtime.Silence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Empties a lane whose gateway is about to stop. Processes are given notice a few at a time, so that the other gateways
 * are not flooded with handshakes, and are served as usual until they have found their next gateway.
 */
final class Closing {
    private static final int NOTICES_TICKS = 20;

    private final Silence silence;
    private final long tickMicros;
    private final Map<Long, Long> leavingSinceMicros = new HashMap<>();
    private long elapsedMicros;
    private int noticesPerTick;

    Closing(long tickMicros, Silence silence) {
        this.silence = silence;
        this.tickMicros = tickMicros;
    }

    void tick(List<Connection> connections) {
        if (elapsedMicros == 0) {
            noticesPerTick = 1 + (int) (connections.size() * tickMicros / silence.microsOf(NOTICES_TICKS));
        }
        elapsedMicros += tickMicros;
        int notices = 0;
        for (Connection connection : connections) {
            Session session = connection.session();
            if (session == null) {
                connection.dismiss(Reception.DRAINING);
            } else if (session.isLeaving() || connection.isSilent() || elapsedMicros > silence.moveMicros()) {
                letGo(connection, session);
            } else if (notices < noticesPerTick && session.giveNotice()) {
                notices++;
            }
        }
    }

    private void letGo(Connection connection, Session session) {
        session.leave();
        long sinceMicros = leavingSinceMicros.computeIfAbsent(connection.number(), unused -> elapsedMicros);
        if (!session.hasCommitsInFlight() || elapsedMicros - sinceMicros >= silence.unreachableMicros()) {
            connection.dismiss(Reception.DRAINING);
        }
    }
}
