package dev.hawser.client.watch;

import dev.hawser.ConnectionState;
import dev.hawser.Snapshot;
import dev.hawser.Subscription;
import dev.hawser.Watcher;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All of a client's subscriptions. They start on the loop, so that none misses or repeats what happens meanwhile. */
public final class Watchers {
    private final Inbox inbox;
    private final List<ChangeNotifier> ofChanges = new ArrayList<>();
    private final List<Runnable> starts = new ArrayList<>();
    private final BooleanSupplier isDroppingRanges;
    private final List<StateNotifier> ofState = new ArrayList<>();
    private final LiveQueries queries;
    private volatile boolean changesEnded;

    public Watchers(Inbox inbox, BooleanSupplier isDroppingRanges) {
        this.isDroppingRanges = isDroppingRanges;
        this.inbox = inbox;
        queries = new LiveQueries(inbox, () -> changesEnded);
    }

    /** Any thread may call it. */
    public Subscription watch(Executor executor, Watcher watcher, Supplier<View> latest) {
        var notifier = new ChangeNotifier(executor, watcher, () -> changesEnded, this::onClose);
        inbox.post(() -> {
            starts.add(() -> {
                if (!notifier.isClosed()) {
                    ofChanges.add(notifier);
                    notifier.start(latest.get());
                }
            });
            startThoseWaiting();
        });
        return notifier;
    }

    /** A watcher must not be given keys that are on their way out of the copy, as it would never hear of their changes. */
    private void startThoseWaiting() {
        while (!starts.isEmpty() && !isDroppingRanges.getAsBoolean()) {
            starts.remove(0).run();
        }
    }

    public boolean haveAnyOfChanges() {
        return !ofChanges.isEmpty() || !starts.isEmpty();
    }

    /** Any thread may call it. */
    public <T extends @Nullable Object> Subscription liveQuery(
            Executor executor,
            Function<Snapshot, T> block,
            Consumer<? super @Nullable T> listener,
            Supplier<View> latest) {
        var query = new LiveQuery<T>(queries, executor, block, listener);
        inbox.post(() -> queries.start(query, latest.get()));
        return query;
    }

    /** Any thread may call it. */
    public Subscription watchState(
            Executor executor, Consumer<ConnectionState> listener, Supplier<ConnectionState> current) {
        var notifier = new StateNotifier(executor, listener, this::onClose);
        boolean taken = inbox.post(() -> {
            ofState.add(notifier);
            notifier.offer(current.get());
        });
        if (!taken) {
            notifier.offer(ConnectionState.CLOSED);
        }
        return notifier;
    }

    /** Lets no further call to a watcher of changes begin. Any thread may call it. */
    public void endChanges() {
        changesEnded = true;
    }

    public void onView(View view, Trail trail) {
        queries.onView(view, trail);
        for (ChangeNotifier notifier : ofChanges) {
            notifier.offer(view, trail);
        }
        startThoseWaiting();
    }

    public void onSharesDeleted(View view, boolean mayLackCommits) {
        queries.onView(view, new Trail());
        for (ChangeNotifier courier : ofChanges) {
            courier.offerDeletion(view, mayLackCommits);
        }
    }

    public void onState(ConnectionState state) {
        for (StateNotifier notifier : ofState) {
            notifier.offer(state);
        }
    }

    /** Starts those that can now start, and sets out again with the news that an executor has rejected. */
    public void onTick() {
        startThoseWaiting();
        ofChanges.forEach(Notifier::wake);
        ofState.forEach(Notifier::wake);
        queries.retryRejected();
    }

    private void onClose(Notifier closed) {
        inbox.post(() -> {
            ofChanges.remove(closed);
            ofState.remove(closed);
        });
    }
}
