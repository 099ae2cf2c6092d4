package dev.hawser.client.transaction;

import dev.hawser.ReadContext;
import dev.hawser.ShareNotOpenException;
import dev.hawser.TransactionId;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.raw.OtherForms;
import dev.hawser.client.raw.PartialCopy;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.RunScope;
import dev.hawser.client.raw.RunStopped;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.client.remote.Extracts;
import dev.hawser.client.remote.Fetcher;
import dev.hawser.client.view.ShareHandle;
import dev.hawser.client.view.View;
import dev.hawser.client.view.Views;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.lookup.Selection;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One run of a body: its snapshot, and its private work on each share that it touches. */
final class Draft implements RawTransaction {
    /** Why the library ended a run before the body returned. */
    enum Stop {
        NEWER_SHARE,
        SHARE_UNAVAILABLE,
        IN_DOUBT,
        AWAITS_CHANGE,
        /** It goes on with the same snapshot once a fetch has been answered. */
        AWAITS_FETCH,
        /** What it would fetch has been overwritten since its snapshot. */
        LOST
    }

    record Entry(String share, Key key) {}

    private @Nullable Entry awaitedEntry;

    private final TransactionId id;
    private final int run;
    private final View snapshot;
    private final Views views;
    private final OtherForms otherForms;
    private final Consumer<String> onNewerShare;
    private final int closingsBefore;
    private final Remotes remotes;
    private final Map<String, Touch> touches = new LinkedHashMap<>(4);
    private final RunScope scope;
    private final Thread owner = Thread.currentThread();
    private volatile boolean over;

    /** A view in which nothing that the run has read is overwritten. The loop often has the same one as the body's thread had. */
    private View currentIn;

    /** The time of that view. */
    private long currentAt;

    /** Recorded as well as thrown, so that a body which swallows the signal still cannot commit. */
    private @Nullable Stop stop;

    private @Nullable ShareKey doubtful;
    private @Nullable String unavailableShare;

    /** The key on which the body has been told that it has lost. It may have stopped half way, so the run must never be sent. */
    private @Nullable ShareKey lostOn;

    /** Likewise recorded: the other thread's write is missing, so the rest must not commit. */
    private volatile @Nullable IllegalStateException useByAnotherThread;

    /** Takes whom to tell of a share that is newer than the snapshot, before the body is unwound. */
    Draft(
            TransactionId id,
            int run,
            Views views,
            OtherForms otherForms,
            Remotes remotes,
            IntPredicate speaks,
            Consumer<String> onNewerShare) {
        this.remotes = remotes;
        this.scope = new RunScope(() -> remotes.extracts().assumptions(), this, speaks);
        this.otherForms = otherForms;
        this.onNewerShare = onNewerShare;
        this.id = id;
        this.run = run;
        this.closingsBefore = views.closings();
        this.snapshot = remotes.beginRun(views.latest());
        this.currentIn = snapshot;
        this.currentAt = snapshot.time();
        this.views = views;
    }

    @Override
    public TransactionId id() {
        return id;
    }

    @Override
    public int attempt() {
        return run;
    }

    @Override
    public long snapshotTime() {
        return snapshot.time();
    }

    @Override
    public ReadContext unchecked() {
        return snapshot.unchecked();
    }

    @Override
    public boolean hasLost() {
        requireRunning();
        if (lostOn == null) {
            lostOn = overwrittenIn(views.latest());
            // The body may read more, which has not been compared with this view.
            touches.values().forEach(touch -> touch.unchangedIn = touch.writer.base());
            currentIn = snapshot;
            currentAt = snapshot.time();
        }
        return lostOn != null;
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // It never returns.
    public <T extends @Nullable Object> T awaitChange() {
        requireRunning();
        throw stop(Stop.AWAITS_CHANGE);
    }

    @Override
    public ShareWriter writer(String share) {
        requireRunning();
        Touch touch = touches.get(share);
        if (touch == null) {
            touch = touch(share);
            touch.writer.expect(otherForms);
            touches.put(share, touch);
        }
        return touch.writer;
    }

    @Override
    public ShareWriter remote(ShareIdentity share) {
        requireRunning();
        String name = share.name();
        boolean isOpen = snapshot.holds(name) && !snapshot.handle(name).isClosed();
        if (!isOpen && !touches.containsKey(name) && !snapshot.isUnavailable(name)) {
            var source = new Source(share);
            ShareHandle handle;
            while ((handle = remotes.extracts().handleOf(share)) == null) {
                source.fetch(Fetcher.NOTHING);
            }
            var writer = new ShareWriter(remotes.extracts().copyOf(share), source, scope);
            writer.expect(otherForms);
            touches.put(name, new Touch(handle, writer));
        }
        return writer(name);
    }

    void end() {
        over = true;
    }

    @Nullable
    Stop stop() {
        return stop;
    }

    @Nullable
    IllegalStateException useByAnotherThread() {
        return useByAnotherThread;
    }

    /** Returns the key in doubt that stopped the run. */
    ShareKey doubtful() {
        return Objects.requireNonNull(doubtful);
    }

    /** Returns the name of the unavailable share that stopped the run. */
    String unavailableShare() {
        return Objects.requireNonNull(unavailableShare);
    }

    @Nullable
    ShareKey lostOn() {
        return lostOn;
    }

    /** Returns what a run that awaits a fetch must wait for. */
    CompletableFuture<Void> suspend() {
        return remotes.suspend(snapshot);
    }

    /** Returns the entry for whose fetch the run has ended, or null if it has asked for a range. */
    @Nullable
    Entry awaitedEntry() {
        return awaitedEntry;
    }

    RunScope scope() {
        return scope;
    }

    Collection<Touch> touches() {
        return touches.values();
    }

    /** Returns a share that the run used and that has been closed since, or null. */
    @Nullable
    ShareHandle closedShare() {
        if (views.closings() == closingsBefore) {
            return null;
        }
        for (Touch touch : touches.values()) {
            if (touch.share.isClosed()) {
                return touch.share;
            }
        }
        return null;
    }

    /** Returns a key that the run read and that has another value in the view, or null. */
    @Nullable
    ShareKey overwrittenIn(View view) {
        if (view.equals(currentIn)) {
            return null;
        }
        for (Touch touch : touches.values()) {
            ShareCopy copy = view.find(touch.share.name());
            if (copy != null && !copy.equals(touch.unchangedIn)) {
                Key key = touch.writer.firstChangedRead(copy);
                if (key != null) {
                    return new ShareKey(touch.share, key);
                }
                touch.unchangedIn = copy;
            }
        }
        currentIn = view;
        currentAt = view.time();
        return null;
    }

    long currentAt() {
        return currentAt;
    }

    boolean isOutdatedIn(View view) {
        return closedShare() != null
                || overwrittenIn(view) != null
                || hasOtherRangesIn(view)
                || (!view.isWhole() && touches.keySet().stream().anyMatch(view::isUnavailable));
    }

    private boolean hasOtherRangesIn(View view) {
        for (Touch touch : touches.values()) {
            ShareCopy copy = view.find(touch.share.name());
            if (copy != null && touch.writer.hasOtherRangesIn(copy)) {
                return true;
            }
        }
        return false;
    }

    /** Tells whether the run read a share that is not open, so that no view would show a change to it. */
    boolean hasReadRemotely() {
        return touches.values().stream()
                .anyMatch(touch ->
                        touch.share.isRemote() && !touch.writer.spansRead().isEmpty());
    }

    boolean isSnapshotFreshAfter(Moment moment) {
        return snapshot.isFreshAfter(moment);
    }

    /** Tells whether the view has a doubt on something that the run read. */
    boolean isInDoubtIn(View view) {
        return touches.values().stream().anyMatch(touch -> {
            ShareCopy copy = view.find(touch.share.name());
            return copy != null && touch.writer.firstDoubtfulRead(copy) != null;
        });
    }

    private Touch touch(String share) {
        ShareCopy copy = snapshot.find(share);
        if (copy == null || snapshot.handle(share).isClosed()) {
            View latest = views.latest();
            if (latest.holds(share)) {
                onNewerShare.accept(share);
                throw stop(Stop.NEWER_SHARE);
            }
            if (latest.isUnavailable(share)) {
                unavailableShare = share;
                throw stop(Stop.SHARE_UNAVAILABLE);
            }
            throw new ShareNotOpenException(share);
        }
        ShareHandle handle = snapshot.handle(share);
        Consumer<Key> onDoubt = key -> {
            doubtful = new ShareKey(handle, key);
            throw stop(Stop.IN_DOUBT);
        };
        return new Touch(handle, new ShareWriter(copy, onDoubt, scope));
    }

    private Error stop(Stop why) {
        stop = stop == null ? why : stop;
        return new RunStopped();
    }

    private void requireRunning() {
        if (over) {
            throw new IllegalStateException(
                    "This transaction's body has returned. Use a transaction only inside its body.");
        }
        if (!owner.equals(Thread.currentThread())) {
            var misuse = new IllegalStateException("Transaction " + id + " was used by another thread than its body's, "
                    + "as in a parallel stream. Nothing of it is committed. Compute in parallel if you like, but read and "
                    + "write on the body's own thread.");
            useByAnotherThread = misuse;
            throw misuse;
        }
    }

    private final class Source implements PartialCopy.Source {
        private final ShareIdentity share;

        Source(ShareIdentity share) {
            this.share = share;
        }

        @Override
        public void fetch(Selection selection) {
            if (stop != null || remotes.extracts().fetch(share, selection) == Extracts.Result.AWAITED) {
                if (stop == null && selection.limit() == 1) {
                    awaitedEntry = new Entry(share.name(), selection.range().from());
                }
                throw stop(Stop.AWAITS_FETCH);
            }
            var stale = remotes.extracts().staleIn(share);
            if (!stale.isEmpty()) {
                Touch touch = Objects.requireNonNull(touches.get(share.name()));
                stale.forEach(touch.writer::loseOn);
                lostOn = new ShareKey(touch.share, stale.get(0).from());
                throw stop(Stop.LOST);
            }
        }
    }

    /** The run's work on one share. */
    static final class Touch {
        final ShareHandle share;
        final ShareWriter writer;
        private ShareCopy unchangedIn;

        Touch(ShareHandle share, ShareWriter writer) {
            this.share = share;
            this.writer = writer;
            unchangedIn = writer.base();
        }
    }
}
