package dev.hawser.client.transaction;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a run writes, as the {@link WriteOrder} needs it: the hashes of entries, and of the fields that updates name, each with a mode. */
final class WriteMarks {
    static final WriteMarks NONE = new WriteMarks();

    private static final Mode[] MODES = Mode.values();
    private static final int MODE_BITS = 7;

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

    // The loop reads these twice for each call, and another core has written them. So they are an open table in one
    // array. A slot has a hash, whose lowest bits give way to the mode's number from 1, or is 0.
    private long[] slots = new long[4];
    private int size;

    /** Returns what holds the marks, for prefetching. */
    Object table() {
        return slots;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Returns the first slot from this one on that has a mark, or -1. */
    int next(int from) {
        for (int slot = from; size > 0 && slot < slots.length; slot++) {
            if (slots[slot] != 0) {
                return slot;
            }
        }
        return -1;
    }

    long hashAt(int slot) {
        return slots[slot] & ~MODE_BITS;
    }

    Mode modeAt(int slot) {
        return MODES[(int) (slots[slot] & MODE_BITS) - 1];
    }

    @Nullable
    Mode modeOf(long hash) {
        int slot = slotOf(hash);
        return slots[slot] == 0 ? null : modeAt(slot);
    }

    boolean hasAllOf(WriteMarks other) {
        for (int slot = other.next(0); slot >= 0; slot = other.next(slot + 1)) {
            if (modeOf(other.hashAt(slot)) == null) {
                return false;
            }
        }
        return true;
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

    /** Returns these marks and one for an entry that a run could not read yet, and may be about to write. */
    WriteMarks withAwaited(String share, Key key) {
        var more = alsoIn(this);
        more.mark(hashOf(share, key), Mode.ALONE);
        return more;
    }

    WriteMarks alsoIn(WriteMarks other) {
        var common = new WriteMarks();
        for (int slot = next(0); slot >= 0; slot = next(slot + 1)) {
            if (other.modeOf(hashAt(slot)) != null) {
                common.mark(hashAt(slot), modeAt(slot));
            }
        }
        return common;
    }

    private void markFields(long entry, Write update) {
        for (var fields = new ByteReader(update.carriedFields()); fields.hasMore(); fields.skipBytes()) {
            mark(mix(entry + 1, fields.readBytes()), Mode.OVERWRITES);
        }
        if (update instanceof Write.Compute compute) {
            for (Program.Field field : Program.decode(compute.program()).fields()) {
                long hash = mix(entry + 1, field.name());
                if (modeOf(hash) == null) {
                    mark(hash, Mode.COMMUTES);
                }
            }
        }
    }

    private void mark(long hash, Mode mode) {
        int slot = slotOf(hash);
        Mode former = slots[slot] == 0 ? null : modeAt(slot);
        slots[slot] = hash | ((former == null || former == mode ? mode : Mode.ALONE).ordinal() + 1);
        if (former == null && 4 * ++size > 3 * slots.length) {
            long[] marks = slots;
            slots = new long[2 * marks.length];
            for (long mark : marks) {
                if (mark != 0) {
                    slots[slotOf(mark & ~MODE_BITS)] = mark;
                }
            }
        }
    }

    /** Returns the slot that has the hash, or the free one that would take it. */
    private int slotOf(long hash) {
        int mask = slots.length - 1;
        int slot = (int) (hash >>> 32) & mask;
        while (slots[slot] != 0 && hashAt(slot) != hash) {
            slot = (slot + 1) & mask;
        }
        return slot;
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
        return mixed & ~MODE_BITS;
    }
}
