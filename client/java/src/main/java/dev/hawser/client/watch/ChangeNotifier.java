package dev.hawser.client.watch;

import dev.hawser.Changes;
import dev.hawser.Watcher;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Watcher}. However slow that is, this keeps the view that the watcher saw last, and a few lots of
 * {@link News} of limited size.
 */
final class ChangeNotifier extends Notifier {
    private static final int MAX_LOTS = 8;

    private final Watcher watcher;
    private final BooleanSupplier hasEnded;
    private @Nullable View seen;
    private News news = new News();

    /** What was waiting each time that a share was deleted. It is given first, as later views no longer have that share's last commits. */
    private final Deque<News> beforeDeletions = new ArrayDeque<>(0);

    /** What the watcher last saw of the shares that are unavailable, so that it hears what has been deleted when they are back. */
    private Map<String, ShareCopy> lastSeen = Map.of();

    ChangeNotifier(Executor executor, Watcher watcher, BooleanSupplier hasEnded, Consumer<Notifier> onClose) {
        super(executor, onClose);
        this.watcher = watcher;
        this.hasEnded = hasEnded;
    }

    void start(View view) {
        synchronized (this) {
            news.caughtUp = view;
        }
        wake();
    }

    void offer(View view, Trail travelled) {
        synchronized (this) {
            news.add(view, travelled);
        }
        wake();
    }

    /** Takes a view that differs from the last only in that some shares have been deleted. It is a catch-up if no view had their last commits. */
    void offerDeletion(View view, boolean mayLackCommits) {
        synchronized (this) {
            if (!news.isEmpty() && beforeDeletions.size() < MAX_LOTS) {
                beforeDeletions.add(news);
                news = new News();
            } else if (!news.trail.stretches().isEmpty()) {
                news = new News();
                news.caughtUp = view;
            }
            if (mayLackCommits) {
                news.caughtUp = view;
            }
            news.add(view, new Trail());
        }
        wake();
    }

    @Override
    boolean hasNews() {
        return !beforeDeletions.isEmpty() || !news.isEmpty();
    }

    @Override
    Runnable takeNews() {
        News next = beforeDeletions.isEmpty() ? news : beforeDeletions.element();
        View offered = Objects.requireNonNull(next.caughtUp != null ? next.caughtUp : next.newest);
        // A share that has been closed and opened again is new to the watcher.
        View before = seen == null ? offered.withoutShares() : seen.withoutUnwantedShares();
        // Shares may have been closed while the news waited. This looks last, so it lacks any that another thread
        // closes just now.
        View view = offered.withoutUnwantedShares();
        if (!lastSeen.isEmpty()) {
            lastSeen = lastSeenOf(before.unavailableShares(), before);
        }
        Changes changes;
        boolean matters = true;
        if (next.caughtUp != null) {
            changes = new CatchUp(before, view, lastSeen);
            next.caughtUp = null;
        } else {
            changes = new LoggedChanges(before, next.trail, view);
            matters = next.trail.touchesAShareOf(view)
                    || !changes.deletedShares().isEmpty()
                    || !view.unavailableShares().equals(before.unavailableShares());
            next.trail = new Trail();
            next.newest = null;
        }
        // A lot that begins with a catch-up takes two calls.
        if (next.isEmpty()) {
            beforeDeletions.poll();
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

    /** The end of a catch-up that the watcher has yet to see, and the commits since. */
    private static final class News {
        @Nullable
        View caughtUp;

        @Nullable
        View newest;

        Trail trail = new Trail();

        void add(View view, Trail travelled) {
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

        boolean isEmpty() {
            return caughtUp == null && newest == null;
        }
    }
}
