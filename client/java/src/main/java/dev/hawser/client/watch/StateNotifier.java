package dev.hawser.client.watch;

import dev.hawser.ConnectionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Serves one listener to the connection's state. One that falls far behind misses the oldest changes. */
final class StateNotifier extends Notifier {
    private static final int MAX_WAITING = 64;

    private final Consumer<ConnectionState> listener;
    private final Deque<ConnectionState> waiting = new ArrayDeque<>();

    StateNotifier(Executor executor, Consumer<ConnectionState> listener, Consumer<Notifier> onClose) {
        super(executor, onClose);
        this.listener = listener;
    }

    void offer(ConnectionState state) {
        synchronized (this) {
            if (waiting.size() == MAX_WAITING) {
                waiting.removeFirst();
            }
            waiting.add(state);
        }
        wake();
    }

    @Override
    boolean hasNews() {
        return !waiting.isEmpty();
    }

    @Override
    Runnable takeNews() {
        ConnectionState state = waiting.removeFirst();
        return () -> listener.accept(state);
    }
}
