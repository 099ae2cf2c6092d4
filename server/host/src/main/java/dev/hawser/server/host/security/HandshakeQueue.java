package dev.hawser.server.host.security;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The steps of TLS handshakes that wait for a thread. When all stores restart, the few handshakes that an election needs must not wait behind
 * thousands of others. So addresses take turns. But a handshake between servers has about ten steps, and must not wait for ten turns: one
 * that has begun goes on at once, as does one that this server has dialled. Any thread may use it.
 */
final class HandshakeQueue {
    /** A connection that has had so many steps takes turns again, so nobody can starve the others with one that never ends. */
    static final int MAX_PROMPT_STEPS = 12;

    private final RoundRobinQueue<InetAddress, Runnable> inTurn = new RoundRobinQueue<>();
    private final Queue<Runnable> prompt = new ArrayDeque<>();

    /** Takes a step, and how many its connection has had. Dialling counts as one. */
    synchronized void add(InetAddress remote, long stepsBefore, Runnable step) {
        if (stepsBefore > 0 && stepsBefore <= MAX_PROMPT_STEPS) {
            prompt.add(step);
        } else {
            inTurn.add(remote, step);
        }
    }

    synchronized Runnable remove() {
        return prompt.isEmpty() ? inTurn.remove() : prompt.remove();
    }
}
