package dev.hawser.server.host.security;

import java.net.InetAddress;
import java.util.function.BooleanSupplier;

/**
 * Holds back the TLS handshakes of clients that call a server which is still starting. When all stores restart, thousands do, and would take the
 * threads and cores that the election needs, only to be turned away. A few go ahead all the same, with addresses taking turns, since an operator
 * may be among them. Any thread may use it.
 */
final class EarlyClients {
    static final int TICK_MILLIS = 50;

    /** A handshake takes cold code up to 30 ms, so five a second are enough. */
    static final int TICKS_PER_TURN = 4;

    /** A server that takes longer is waiting for something else than its processors. */
    static final int MOST_TICKS = 300;

    /** The beginning of a handshake. */
    interface Caller {
        /** Returns false if the caller has left. */
        boolean tryBegin();
    }

    private final BooleanSupplier isServing;
    private final RoundRobinQueue<InetAddress, Caller> held = new RoundRobinQueue<>();
    private int ticks;
    private boolean hasTurnToSpare = true;
    private boolean isOver;

    EarlyClients(BooleanSupplier isServing) {
        this.isServing = isServing;
    }

    synchronized void add(InetAddress remote, Caller caller) {
        held.add(remote, caller);
        release();
    }

    /** Returns whether further ticks are needed. */
    synchronized boolean tick() {
        isOver = ++ticks >= MOST_TICKS || isServing.getAsBoolean();
        hasTurnToSpare |= ticks % TICKS_PER_TURN == 0;
        release();
        return !isOver;
    }

    private void release() {
        while ((isOver || hasTurnToSpare) && !held.isEmpty()) {
            hasTurnToSpare = !held.remove().tryBegin();
        }
    }
}
