package dev.hawser.server.host.http;

import dev.hawser.Transaction;
import dev.hawser.client.raw.Fetching;
import dev.hawser.client.raw.Raw;
import dev.hawser.client.raw.ReturnedFields;
import dev.hawser.client.raw.RunScope;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One run of a commit's steps. */
final class CommitRun {
    /** Each takes a round trip and a further run, and its object is kept. */
    private static final int MAX_READS = 200;

    final Transaction tx;
    final List<Removals.Taken> taken = new ArrayList<>();
    final List<ReturnedFields> results = new ArrayList<>();

    private final NamedShares shares;
    private final List<Runnable> checks = new ArrayList<>();
    private final AtomicBoolean hasRefutation = new AtomicBoolean();
    private @Nullable RunScope scope;
    private int reads;
    private int queueReads;
    private volatile boolean hasEnded;
    private long staleAt;

    CommitRun(Transaction tx, NamedShares shares) {
        this.tx = tx;
        this.shares = shares;
    }

    ShareWriter share(String name) {
        ShareWriter share = Raw.writer(tx, shares.get(name));
        scope = share.run();
        return share;
    }

    /** Returns an object as the earlier writes have left it. */
    byte @Nullable [] read(ShareWriter share, Key key) {
        if (share.writesTo(key).stream()
                .anyMatch(write -> write instanceof Change.Put || write instanceof Change.Delete)) {
            return share.peek(key);
        }
        countRead(share);
        return share.get(key);
    }

    void countRead(ShareWriter share) {
        requireRoom(share, ++reads <= MAX_READS);
    }

    /** A condition may name all the values that the commit takes, and the queue's end. */
    void countQueueRead(ShareWriter share) {
        requireRoom(share, ++queueReads <= 2 * MAX_READS);
    }

    private static void requireRoom(ShareWriter share, boolean areFewEnough) {
        TypedJson.require(
                areFewEnough && share.base().pages().bytes() <= Reads.MAX_WHOLE_BYTES,
                "a commit may read 200 objects, or 8 MiB of a share, for its queues, its leases and its repeated updates of one entry");
    }

    /** Dooms it, because its caller has read something that is no longer so. */
    void failAsStale(ShareWriter share, Key key) {
        share.failGuard(key);
        staleAt = ((Fetching) tx).snapshotTime();
    }

    /** Returns a time at which the caller's reads were stale, or 0. */
    long staleAt() {
        return staleAt;
    }

    /** Leaves a check until all writes have been made. A run that is doomed needs none. */
    void checkLast(Runnable check) {
        checks.add(check);
    }

    /** Tells whether a test that has failed should have the run repeated. Once it has ended, only the first does. */
    boolean takesRefutation() {
        return !hasEnded || hasRefutation.compareAndSet(false, true);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    boolean isDoomed() {
        return scope != null && scope.hasFalseGuard();
    }

    void check() {
        checks.forEach(Runnable::run);
    }

    void end() {
        hasEnded = true;
    }
}
