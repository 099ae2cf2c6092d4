package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prefetches what the commands that are about to be decided will look at. It only reads, so no rule of the protocol rests on it. */
final class Lookahead {
    private static final int MAX_ITEMS = 48;
    private static final int MAX_KEYS = 512;

    private static final long ALWAYS = -1;
    private static final long NEVER = Long.MAX_VALUE;

    private final GroupState state;
    private final RecentWrites recent;

    // The keys and ids that are looked up in the recent writes, and after which time a write leads on into the share.
    private final int[] slots = new int[MAX_KEYS];
    private final int[] shares = new int[MAX_KEYS];
    private final int[] hashes = new int[MAX_KEYS];
    private final long[] snapshots = new long[MAX_KEYS];
    private final List<TxId> ids = new ArrayList<>();
    private final List<Command.Validate> commands = new ArrayList<>();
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
        for (Iterator<T> next = items.iterator(); next.hasNext() && count < MAX_ITEMS; count++) {
            if (commandOf.apply(next.next()) instanceof Command.Validate validate) {
                commands.add(validate);
            }
        }
        // Attempts that have waited behind others have left the cache themselves.
        long sum = 0;
        for (Command.Validate command : commands) {
            Attempt attempt = command.attempt();
            sum += attempt.id().birth() + (attempt.parts() instanceof PlainParts parts ? parts.load() : 0);
        }
        for (Command.Validate command : commands) {
            sum += command.author().identity().length()
                    + command.author().label().length();
        }
        for (Command.Validate command : commands) {
            sum += command.groups().size() + command.attempt().acknowledgement().highestTime();
        }
        commands.forEach(command -> add(command.attempt()));
        commands.clear();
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

    /** A put or a patch is decided without its object. */
    private void add(Attempt attempt) {
        ids.add(attempt.id());
        add(RecentWrites.hashOf(attempt.id()), 0, 0, NEVER);
        if (attempt.parts() instanceof PlainParts parts) {
            for (int part = 0; part < parts.size(); part++) {
                int share = parts.share(part);
                for (int read = parts.firstRead(part); read < parts.firstWrite(part); read++) {
                    addKey(share, parts.hash(read), attempt.snapshot());
                }
                for (int write = parts.firstWrite(part); write < parts.itemsThrough(part); write++) {
                    addKey(share, parts.hash(write), NEVER);
                    if (parts.isDelete(write) || parts.isReplace(write)) {
                        state.prefetcher.add(share, parts.key(write));
                    }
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
        add(RecentWrites.hashOf(share, hash), share, hash, snapshot);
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
