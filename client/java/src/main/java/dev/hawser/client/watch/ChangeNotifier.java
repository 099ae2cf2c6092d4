package dev.hawser.client.watch;

import dev.hawser.Changes;
import dev.hawser.Watcher;
import dev.hawser.client.collections.LiveQuery;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Watcher}. However slow that is, this keeps three views and one limited trail: what the watcher saw
 * last, the end of a catch-up that it has yet to see, and the commits since.
 */
final class ChangeNotifier extends Notifier {
    private final Watcher watcher;
    private final BooleanSupplier hasEnded;
    private @Nullable View seen;
    private @Nullable View caughtUp;
    private @Nullable View newest;
    private Trail trail = new Trail();

    /** What the watcher last saw of the shares that are unavailable, so that it hears what has been deleted when they are back. */
    private Map<String, ShareCopy> lastSeen = Map.of();

    ChangeNotifier(Executor executor, Watcher watcher, BooleanSupplier hasEnded, Consumer<Notifier> onClose) {
        super(executor, onClose);
        this.watcher = watcher;
        this.hasEnded = hasEnded;
    }

    void start(View view) {
        synchronized (this) {
            caughtUp = view;
        }
        wake();
    }

    void offer(View view, Trail travelled) {
        synchronized (this) {
            // Only what has waited counts against the limit, so that even the largest commit is given as one.
            trail.limit();
            trail.addAll(travelled);
            newest = view;
            if (trail.isBroken()) {
                caughtUp = view;
                newest = null;
                trail = new Trail();
            }
        }
        wake();
    }

    @Override
    boolean hasNews() {
        return caughtUp != null || newest != null;
    }

    @Override
    Runnable takeNews() {
        // Shares may have been closed while the news waited for the executor.
        View view = Objects.requireNonNull(caughtUp != null ? caughtUp : newest).withoutClosedShares();
        View before = seen == null ? view.withoutShares() : seen;
        Changes changes;
        boolean matters = true;
        if (caughtUp != null) {
            changes = new CatchUp(before, view, lastSeen);
            caughtUp = null;
        } else {
            changes = new LoggedChanges(before, trail, view);
            // A live query may have asked whether a share is held, so to it a closing is a change.
            matters = trail.touchesAShareOf(view)
                    || watcher instanceof LiveQuery
                    || !view.unavailableShares().equals(before.unavailableShares());
            trail = new Trail();
            newest = null;
        }
        if (!matters || hasEnded.getAsBoolean()) {
            return () -> {};
        }
        seen = view;
        lastSeen = view.isWhole() ? Map.of() : lastSeenOf(view.unavailableShares(), before);
        return () -> watcher.onChanges(view, changes);
    }

    private Map<String, ShareCopy> lastSeenOf(List<String> shares, View before) {
        Map<String, ShareCopy> copies = new HashMap<>();
        for (String share : shares) {
            ShareCopy copy = before.holds(share) ? before.find(share) : lastSeen.get(share);
            if (copy != null) {
                copies.put(share, copy);
            }
        }
        return copies;
    }
}
