package dev.hawser.server.store.tables;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.peers.PlainAttempts;
import dev.hawser.server.shares.SharePrefetcher;
import dev.hawser.server.store.ledger.Ledger;
import dev.hawser.server.store.log.Command;
import java.util.Iterator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prefetches what the commands that are about to be decided will look at. It only reads, so no rule of the protocol rests on it. */
public final class Lookahead {
    private static final int MAX_ITEMS = 48;
    private static final int MAX_KEYS = 512;

    private static final long ALWAYS = -1;
    private static final long NEVER = Long.MAX_VALUE;

    private final Ledger ledger;
    private final SharePrefetcher prefetcher;
    private final RecentWrites recent;
    private final PendingWrites pending;
    private final PendingIds ids;

    // The keys that are looked up in the recent writes, and after which time a write leads on into the share.
    private final int[] slots = new int[MAX_KEYS];
    private final int[] shares = new int[MAX_KEYS];
    private final int[] hashes = new int[MAX_KEYS];
    private final long[] snapshots = new long[MAX_KEYS];

    private int keyCount;

    private final long[] origins = new long[Math.max(MAX_ITEMS, PlainAttempts.MAX_ATTEMPTS)];

    @SuppressWarnings("UnusedVariable")
    private long loaded;

    public Lookahead(
            Ledger ledger, SharePrefetcher prefetcher, RecentWrites recent, PendingWrites pending, PendingIds ids) {
        this.pending = pending;
        this.ids = ids;
        this.ledger = ledger;
        this.prefetcher = prefetcher;
        this.recent = recent;
    }

    /** Prefetches for the first few items, and returns for how many it has done so. That is at least one, if there are any. */
    public <T> int prefetch(Iterable<T> items, Function<T, @Nullable Command> commandOf) {
        int count = 0;
        int attemptCount = 0;
        for (Iterator<T> next = items.iterator(); next.hasNext() && count < MAX_ITEMS; count++) {
            if (commandOf.apply(next.next()) instanceof Command.Validate validate) {
                origins[attemptCount++] = validate.attempt().id().origin();
                add(validate.attempt());
            }
        }
        ledger.prefetch(origins, attemptCount);

        run();
        return count;
    }

    public void prefetch(PlainAttempts attempts) {
        for (int attempt = 0; attempt < attempts.size(); attempt++) {
            origins[attempt] = attempts.origin(attempt);
            loaded += ids.load(attempts.origin(attempt), attempts.birth(attempt));
        }
        ledger.prefetch(origins, attempts.size());
        for (int attempt = 0; attempt < attempts.size(); attempt++) {
            for (int part = attempts.firstPart(attempt); part < attempts.partsThrough(attempt); part++) {
                for (int read = attempts.firstRead(part); read < attempts.firstWrite(part); read++) {
                    addKey(attempts.share(part), attempts.hash(read), attempts.snapshot(attempt));
                }
                for (int write = attempts.firstWrite(part); write < attempts.itemsThrough(part); write++) {
                    int kind = attempts.array(attempt)[attempts.writeStart(write)];
                    addKey(
                            attempts.share(part),
                            attempts.hash(write),
                            kind == ChangeCursor.DELETE || kind == Write.REPLACE ? ALWAYS : NEVER);
                }
            }
        }
        run();
    }

    private void run() {
        long sum = 0;
        for (int i = 0; i < keyCount; i++) {
            sum += recent.load(slots[i]) + pending.rows.load(slots[i]);
        }
        for (int i = 0; i < keyCount; i++) {
            if (prefetcher.isFull()) {
                prefetcher.run();
            }
            if (snapshots[i] == ALWAYS || (snapshots[i] != NEVER && recent.timeOf(slots[i]) > snapshots[i])) {
                prefetcher.add(shares[i], hashes[i]);
            }
        }
        loaded += sum;
        keyCount = 0;
        prefetcher.run();
    }

    /** A put or a patch is decided without its object. */
    private void add(Attempt attempt) {

        if (attempt.parts() instanceof PlainParts parts) {
            for (int part = 0; part < parts.size(); part++) {
                int share = parts.share(part);
                for (int read = parts.firstRead(part); read < parts.firstWrite(part); read++) {
                    addKey(share, parts.hash(read), attempt.snapshot());
                }
                for (int write = parts.firstWrite(part); write < parts.itemsThrough(part); write++) {
                    addKey(share, parts.hash(write), parts.isDelete(write) || parts.isReplace(write) ? ALWAYS : NEVER);
                }
            }
            return;
        }
        for (Part part : attempt.parts()) {
            part.reads().forEach(read -> addKey(part.share(), read.from().hashCode(), attempt.snapshot()));
            part.guards().forEach(guard -> addKey(part.share(), guard.key().hashCode(), ALWAYS));
            part.writes().forEach(write -> addKey(part.share(), write.key().hashCode(), ALWAYS));
        }
    }

    private void addKey(int share, int hash, long snapshot) {
        if (keyCount < MAX_KEYS) {
            slots[keyCount] = RecentWrites.hashOf(share, hash);
            shares[keyCount] = share;
            hashes[keyCount] = hash;
            snapshots[keyCount++] = snapshot;
        }
    }
}
