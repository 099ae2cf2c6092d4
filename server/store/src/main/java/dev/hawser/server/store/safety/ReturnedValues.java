package dev.hawser.server.store.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.server.peers.AttemptId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the computed updates of prepared and committed attempts have returned, for whoever asks for the outcome again.
 *
 * <p>It lies beside the ledger, so that other commits pay nothing for it. The ledger does not say when it forgets an outcome. So each
 * addition looks at a few of the oldest entries, and drops those that nobody can ask for any more.
 */
final class ReturnedValues {
    private static final int BYTES_PER_ENTRY = 176;
    private static final int SWEPT_PER_ADDITION = 2;
    private static final int SWEPT_PER_FLOOR = 16_384;

    private record Entry(AttemptId name, Returned values) {}

    private final GroupState state;

    /** Of the attempts with one id and number, a group passes only one. So these keys need no digest. */
    private final Map<AttemptId, Returned> byName = new HashMap<>();

    /** An attempt across groups may have two: one with this group's values, and then one with the others'. */
    private final Deque<Entry> entries = new ArrayDeque<>();

    private long heldBytes;

    ReturnedValues(GroupState state) {
        this.state = state;
    }

    Returned of(TxId id, int attempt) {
        return byName.isEmpty() ? Returned.NONE : byName.getOrDefault(new AttemptId(id, attempt), Returned.NONE);
    }

    /** Takes values of an attempt that is prepared or has committed. */
    void add(AttemptId attempt, Returned values) {
        if (!values.isEmpty()) {
            sweep(SWEPT_PER_ADDITION);
            put(new Entry(new AttemptId(attempt.id(), attempt.number()), values));
        }
    }

    void onFloorsRaised() {
        sweep(SWEPT_PER_FLOOR);
    }

    long heldBytes() {
        return heldBytes;
    }

    private void put(Entry entry) {
        entries.add(entry);
        byName.merge(entry.name, entry.values, Returned::plus);
        heldBytes += bytesOf(entry);
    }

    private void sweep(int count) {
        for (int left = Math.min(count, entries.size()); left > 0; left--) {
            Entry oldest = entries.remove();
            TxId id = oldest.name.id();
            if (state.ledger.hasExpired(id)
                    && state.ledger.commitTimeOf(id) == 0
                    && !state.undecided.hasAttemptOf(id)) {
                byName.remove(oldest.name);
                heldBytes -= bytesOf(oldest);
            } else {
                entries.add(oldest);
            }
        }
    }

    private static long bytesOf(Entry entry) {
        return BYTES_PER_ENTRY + 2L * entry.values.sizeBytes();
    }

    /** Freezes it. Any thread may then encode it. */
    Iterator<byte[]> chunks(int chunkBytes) {
        Deque<Entry> frozen = new ArrayDeque<>(entries);
        return Stream.generate(() -> {
                    var out = new ByteWriter();
                    while (!frozen.isEmpty() && out.size() < chunkBytes) {
                        Entry entry = frozen.remove();
                        entry.name.write(out);
                        entry.values.write(out);
                    }
                    return out.toArray();
                })
                .takeWhile(chunk -> chunk.length > 0)
                .iterator();
    }

    /** Adds a chunk that {@link #chunks} made. */
    void load(ByteReader chunk) {
        while (chunk.hasMore()) {
            put(new Entry(AttemptId.read(chunk), Returned.read(chunk)));
        }
    }
}
