package dev.hawser.client.transaction;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a run writes, as the {@link WriteOrder} needs it: the hashes of entries, and of the fields that updates name, each with a mode. */
record WriteMarks(Map<Long, Mode> byHash) {
    static final WriteMarks NONE = new WriteMarks(Map.of());

    private static final long FACTOR = 0x9E3779B97F4A7C15L;

    /** How a call writes an entry or a field. Calls with different modes never pass each other. */
    enum Mode {
        /** It adds or computes. On an entry, it also stands for an update, whose fields have marks of their own. */
        COMMUTES,
        /** It leaves nothing of what was there. */
        OVERWRITES,
        /** It sets fields on a condition, which must be judged after the earlier updates of any field. */
        GUARDED,
        /** It has read the entry, so it can only go alone. */
        ALONE
    }

    WriteMarks() {
        this(new HashMap<>());
    }

    void add(Draft.Touch touch, Part part) {
        Set<Key> guarded = part.guards().isEmpty()
                ? Set.of()
                : part.guards().stream()
                        .filter(Guard.Matches.class::isInstance)
                        .map(Guard::key)
                        .collect(Collectors.toSet());
        for (Write write : part.writes()) {
            if (write.changesAnOrder()) {
                continue;
            }
            long entry = hashOf(touch.share.name(), write.key());
            if (touch.writer.hasRead(write.key())) {
                mark(entry, Mode.ALONE);
            } else if (write instanceof Write.PatchIfPresent || write instanceof Write.Compute) {
                boolean sets = write.carriedFields().length > 0;
                mark(entry, sets && guarded.contains(write.key()) ? Mode.GUARDED : Mode.COMMUTES);
                markFields(entry, write);
            } else {
                mark(entry, write instanceof Change.Add ? Mode.COMMUTES : Mode.OVERWRITES);
            }
        }
    }

    /** Returns these marks and one for an entry that a run is fetching, and so may be about to write. */
    WriteMarks withFetched(String share, Key key) {
        var more = new WriteMarks(new HashMap<>(byHash));
        more.mark(hashOf(share, key), Mode.ALONE);
        return more;
    }

    WriteMarks alsoIn(WriteMarks other) {
        var common = new WriteMarks(new HashMap<>(byHash));
        common.byHash.keySet().retainAll(other.byHash.keySet());
        return common;
    }

    private void markFields(long entry, Write update) {
        for (var fields = new ByteReader(update.carriedFields()); fields.hasMore(); fields.skipBytes()) {
            mark(mix(entry + 1, fields.readBytes()), Mode.OVERWRITES);
        }
        if (update instanceof Write.Compute compute) {
            for (Program.Field field : Program.decode(compute.program()).fields()) {
                byHash.putIfAbsent(mix(entry + 1, field.name()), Mode.COMMUTES);
            }
        }
    }

    private void mark(long hash, Mode mode) {
        byHash.merge(hash, mode, (first, second) -> first == second ? first : Mode.ALONE);
    }

    /** It goes by the share's name, since the id of one that is not open may be unknown. */
    private static long hashOf(String share, Key key) {
        return mix(share.hashCode() * FACTOR, key.bytes());
    }

    private static long mix(long start, byte[] bytes) {
        long mixed = start;
        for (byte next : bytes) {
            mixed = (Long.rotateLeft(mixed, 23) + next) * FACTOR;
        }
        return mixed;
    }
}
