package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prefetches what the commands that are about to be decided will look at. It only reads, so no rule of the protocol rests on it. */
final class Lookahead {
    private static final int MAX_KEYS = 256;

    /** No attempt's id is looked up in a share. */
    private static final long NEVER = Long.MAX_VALUE;

    private final GroupState state;
    private final RecentWrites recent;

    // The keys and ids that are looked up in the recent writes, and after which time a write leads on into the share.
    private final int[] slots = new int[MAX_KEYS];
    private final int[] shares = new int[MAX_KEYS];
    private final int[] hashes = new int[MAX_KEYS];
    private final long[] snapshots = new long[MAX_KEYS];
    private final List<TxId> ids = new ArrayList<>();
    private int keyCount;

    @SuppressWarnings("UnusedVariable")
    private long loaded;

    Lookahead(GroupState state, RecentWrites recent) {
        this.state = state;
        this.recent = recent;
    }

    /** Prefetches for the first few items, and returns for how many it has done so. That is at least one, if there are any. */
    <T> int prefetch(Iterable<T> items, Function<T, @Nullable Command> commandOf) {
        int count = 0;
        for (Iterator<T> next = items.iterator(); next.hasNext() && count + keyCount < MAX_KEYS; count++) {
            if (commandOf.apply(next.next()) instanceof Command.Validate validate) {
                add(validate.attempt());
            }
        }
        long sum = 0;
        for (int i = 0; i < keyCount; i++) {
            sum += recent.timeOf(slots[i]) + state.share(shares[i]).horizon();
        }
        for (int i = 0; i < keyCount; i++) {
            if (recent.timeOf(slots[i]) > snapshots[i]) {
                state.prefetcher.add(shares[i], hashes[i]);
            }
        }
        loaded += sum;
        keyCount = 0;
        state.prefetcher.run();
        state.ledger.prefetch(ids);
        ids.clear();
        return count;
    }

    /** A put or a patch is decided without its object, and has mostly been read as well. */
    private void add(Attempt attempt) {
        ids.add(attempt.id());
        add(RecentWrites.hashOf(attempt.id()), 0, 0, NEVER);
        for (Part part : attempt.parts()) {
            int share = part.share();
            for (Span read : part.reads()) {
                if (read instanceof Key key) {
                    add(RecentWrites.hashOf(share, key), share, key.hashCode(), attempt.snapshot());
                }
            }
            for (Guard guard : part.guards()) {
                add(RecentWrites.hashOf(share, guard.key()), share, guard.key().hashCode(), -1);
            }
            for (Write write : part.writes()) {
                boolean isBlind = write instanceof Change.Put || write instanceof Change.Patch;
                if (!isBlind || part.reads().isEmpty()) {
                    add(RecentWrites.hashOf(share, write.key()), share, write.key().hashCode(), isBlind ? NEVER : -1);
                }
            }
        }
    }

    private void add(int slot, int share, int hash, long snapshot) {
        if (keyCount < MAX_KEYS) {
            slots[keyCount] = slot;
            shares[keyCount] = share;
            hashes[keyCount] = hash;
            snapshots[keyCount++] = snapshot;
        }
    }
}
