package dev.hawser.client.collections;

import dev.hawser.Changes;
import dev.hawser.InDoubtException;
import dev.hawser.Share;
import dev.hawser.Snapshot;
import dev.hawser.Watcher;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareReader;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.values.CollectionKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A watcher that runs a block again only if something that it read has changed. It compares the copies that the block
 * read with the new ones, and so does not care whether it is told of single commits or of a catch-up.
 */
public final class LiveQuery<T extends @Nullable Object> implements Watcher {
    private final Function<Snapshot, T> query;
    private final Consumer<? super @Nullable T> listener;

    /** Calls come one at a time, and each sees what the last one did. */
    private @Nullable Recording lastRun;

    private boolean listenerHasResult;

    public LiveQuery(Function<Snapshot, T> query, Consumer<? super @Nullable T> listener) {
        this.query = query;
        this.listener = listener;
    }

    @Override
    public void onChanges(Snapshot snapshot, Changes changes) {
        RawSnapshot raw = (RawSnapshot) snapshot;
        if (lastRun == null || lastRun.differsFrom(raw)) {
            // Kept even if the block throws, so that it runs again when the cause has changed, and not before.
            lastRun = new Recording(raw);
            run(lastRun);
        } else {
            lastRun = lastRun.movedTo(raw);
        }
    }

    /** A run that throws withdraws the last result. That would be shown beside newer ones, and something that has moved could be in both. */
    private void run(Recording recording) {
        T result;
        try {
            result = query.apply(recording);
        } catch (Throwable failure) {
            recording.stop();
            withdrawResult(failure);
            throw failure;
        }
        recording.stop();
        listenerHasResult = true;
        listener.accept(result);
    }

    /** A listener that takes no null must not hide why it was given one. */
    private void withdrawResult(Throwable cause) {
        if (listenerHasResult) {
            listenerHasResult = false;
            try {
                listener.accept(null);
            } catch (RuntimeException refusal) {
                cause.addSuppressed(refusal);
            }
        }
    }

    /** A read tells all three apart, the last two by what it throws. */
    private enum Standing {
        HELD,
        UNAVAILABLE,
        NOT_OPEN;

        static Standing of(String share, RawSnapshot snapshot) {
            if (snapshot.holds(share)) {
                return HELD;
            }
            return snapshot.unavailableShares().contains(share) ? UNAVAILABLE : NOT_OPEN;
        }
    }

    /** A snapshot that notes what is read from it during the block. If it is kept for longer, it is an ordinary one. */
    private static final class Recording implements RawSnapshot {
        private final RawSnapshot snapshot;
        private final Map<String, Standing> standings = new HashMap<>();
        private final Map<String, ShareWriter> readsByShare = new HashMap<>();
        private final Thread owner = Thread.currentThread();
        private volatile boolean listedShares;
        private volatile boolean stopped;

        /** Reads on other threads, as in a parallel stream, are not noted. The block then depends on everything. */
        private volatile boolean readElsewhere;

        Recording(RawSnapshot snapshot) {
            this.snapshot = snapshot;
        }

        @Override
        public ShareReader reader(String share) {
            if (!isNoting() || !holds(share)) {
                return snapshot.reader(share);
            }
            return readsByShare.computeIfAbsent(
                    share,
                    name -> new ShareWriter(copyOf(snapshot, name), key -> {
                        throw new InDoubtException(name, CollectionKey.describe(key));
                    }));
        }

        @Override
        public boolean holds(String share) {
            return isNoting() ? note(share) == Standing.HELD : snapshot.holds(share);
        }

        @Override
        public List<String> shares() {
            if (!stopped) {
                listedShares = true;
            }
            return snapshot.shares();
        }

        @Override
        public List<String> unavailableShares() {
            if (!stopped) {
                listedShares = true;
            }
            return snapshot.unavailableShares();
        }

        @Override
        public Share share(String name) {
            if (isNoting()) {
                note(name);
            }
            return snapshot.share(name);
        }

        @Override
        public long time() {
            return snapshot.time();
        }

        @Override
        public Duration age() {
            return snapshot.age();
        }

        private Standing note(String share) {
            return standings.computeIfAbsent(share, name -> Standing.of(name, snapshot));
        }

        private boolean isNoting() {
            if (!stopped && !owner.equals(Thread.currentThread())) {
                readElsewhere = true;
                return false;
            }
            return !stopped;
        }

        void stop() {
            stopped = true;
        }

        boolean differsFrom(RawSnapshot later) {
            return readElsewhere
                    || (listedShares && !listsTheSameShares(later))
                    || standings.entrySet().stream()
                            .anyMatch(noted -> Standing.of(noted.getKey(), later) != noted.getValue())
                    || readsByShare.values().stream()
                            .anyMatch(reads ->
                                    differs(reads, copyOf(later, reads.base().name())));
        }

        /** Returns the same reads on a snapshot that does not differ. Left behind, they would keep an old copy of every share alive. */
        Recording movedTo(RawSnapshot later) {
            var moved = new Recording(later);
            moved.stopped = true;
            moved.listedShares = listedShares;
            moved.standings.putAll(standings);
            readsByShare.forEach((share, reads) -> moved.readsByShare.put(share, reads.readsOn(copyOf(later, share))));
            return moved;
        }

        private boolean listsTheSameShares(Snapshot later) {
            return later.shares().equals(snapshot.shares())
                    && later.unavailableShares().equals(snapshot.unavailableShares());
        }

        private static boolean differs(ShareWriter reads, ShareCopy later) {
            return !later.equals(reads.base())
                    && (later.generation() != reads.base().generation()
                            || reads.firstChangedRead(later) != null
                            || reads.hasOtherDoubtsIn(later));
        }

        private static ShareCopy copyOf(RawSnapshot snapshot, String share) {
            ShareReader reader = snapshot.reader(share);
            return reader instanceof ShareCopy copy
                    ? copy
                    : ShareCopy.of(share, reader.base().generation(), reader.pages());
        }
    }
}
