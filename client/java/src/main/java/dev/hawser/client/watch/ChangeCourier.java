package dev.hawser.client.watch;

import dev.hawser.Changes;
import dev.hawser.Watcher;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Watcher}. However slow that is, this keeps three views and one limited trail: what the watcher saw
 * last, the end of a catch-up that it has yet to see, and the commits since.
 */
final class ChangeCourier extends Courier {
    private final Watcher watcher;
    private @Nullable View seen;
    private @Nullable View caughtUp;
    private @Nullable View newest;
    private Trail trail = new Trail();

    ChangeCourier(Executor executor, Watcher watcher, Consumer<Courier> onClose) {
        super(executor, onClose);
        this.watcher = watcher;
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
        View view = Objects.requireNonNull(caughtUp != null ? caughtUp : newest);
        Changes changes;
        if (caughtUp != null) {
            changes = new CatchUp(seen, view);
            caughtUp = null;
        } else {
            changes = new LoggedChanges(trail, view);
            trail = new Trail();
            newest = null;
        }
        seen = view;
        return () -> watcher.onChanges(view, changes);
    }
}
