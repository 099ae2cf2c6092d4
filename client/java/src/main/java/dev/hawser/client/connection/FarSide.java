package dev.hawser.client.connection;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Repeats the words on leases to the gateways that the main one does not hear. If the servers are split, only those can reach some of the
 * leaders, while a move to one would cost the process its other shares and leases. Nothing that they say is used.
 */
final class FarSide implements Session.Listener {
    private final Connection connection;
    private final Map<String, Session> sessions = new TreeMap<>();
    private final Set<String> dialledSinceTick = new HashSet<>();
    private List<String> gateways = List.of();

    FarSide(Connection connection) {
        this.connection = connection;
    }

    void setGateways(List<String> named) {
        gateways = named;
        for (Session session : List.copyOf(sessions.values())) {
            if (!named.contains(session.address())) {
                drop(session);
            }
        }
    }

    /** A word that finds no session starts one for the next. So a process without leases starts none. */
    void repeat(ToGateway.KeepLease word) {
        for (String address : gateways) {
            Session session = sessions.get(address);
            if (session == null && dialledSinceTick.add(address)) {
                sessions.put(
                        address,
                        connection.dial(
                                address,
                                connection.emptyHello(),
                                2 * connection.tuning().deadTicks(),
                                this));
            } else if (session != null && session.isWelcomed()) {
                session.send(word.encode());
            }
        }
    }

    void tick() {
        dialledSinceTick.clear();
        for (Session session : List.copyOf(sessions.values())) {
            if (session.tickAndIsDead()) {
                drop(session);
            } else if (session.isWelcomed()) {
                session.renew(connection.token());
                session.giveReceipt();
                session.send(new ToGateway.Probe(session.ageTicks()).encode());
            }
        }
    }

    @Override
    public void onMessage(Session from, ToProcess message) {
        if (message instanceof ToProcess.Goodbye || message instanceof ToProcess.Closing) {
            drop(from);
        }
    }

    @Override
    public void onLost(Session lost, String why) {
        drop(lost);
    }

    private void drop(Session session) {
        session.close();
        sessions.remove(session.address());
    }
}
