package dev.hawser.client.watch;

import dev.hawser.ConnectionState;
import dev.hawser.Subscription;
import dev.hawser.Watcher;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** All of a client's subscriptions. They start on the loop, so that none misses or repeats what happens meanwhile. */
public final class Watchers {
    private final Inbox inbox;
    private final List<ChangeCourier> ofChanges = new ArrayList<>();
    private final List<StateCourier> ofState = new ArrayList<>();
    private volatile boolean changesEnded;

    public Watchers(Inbox inbox) {
        this.inbox = inbox;
    }

    /** Any thread may call it. */
    public Subscription watch(Executor executor, Watcher watcher, Supplier<View> latest) {
        var courier = new ChangeCourier(executor, watcher, () -> changesEnded, this::onClose);
        inbox.post(() -> {
            ofChanges.add(courier);
            courier.start(latest.get());
        });
        return courier;
    }

    /** Any thread may call it. */
    public Subscription watchState(
            Executor executor, Consumer<ConnectionState> listener, Supplier<ConnectionState> current) {
        var courier = new StateCourier(executor, listener, this::onClose);
        boolean taken = inbox.post(() -> {
            ofState.add(courier);
            courier.offer(current.get());
        });
        if (!taken) {
            courier.offer(ConnectionState.CLOSED);
        }
        return courier;
    }

    /** Lets no further call to a watcher of changes begin. Any thread may call it. */
    public void endChanges() {
        changesEnded = true;
    }

    public void onView(View view, Trail trail) {
        for (ChangeCourier courier : ofChanges) {
            courier.offer(view, trail);
        }
    }

    public void onState(ConnectionState state) {
        for (StateCourier courier : ofState) {
            courier.offer(state);
        }
    }

    private void onClose(Courier closed) {
        inbox.post(() -> {
            ofChanges.remove(closed);
            ofState.remove(closed);
        });
    }
}
