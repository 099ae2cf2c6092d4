package dev.hawser.simulation.world;

import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of one file: as they are read back, and as they would survive a power cut. */
final class Content {
    private static final int SECTOR_BYTES = 512;

    final long birthMillis;
    boolean failsNextSync;
    boolean failsNextWrite;
    private Image cached;
    private final Image durable;
    private final List<Edit> unsynced = new ArrayList<>();

    /** A write, or with no bytes, a truncation. */
    private record Edit(int position, byte @Nullable [] bytes) {}

    Content(long birthMillis) {
        this(new Image(), birthMillis);
    }

    private Content(Image durable, long birthMillis) {
        this.birthMillis = birthMillis;
        this.durable = durable;
        this.cached = durable.copy();
    }

    Content durableCopy(long birthMillis) {
        return new Content(durable.copy(), birthMillis);
    }

    int size() {
        return cached.size;
    }

    void read(long position, ByteBuffer into) throws EOFException {
        if (position + into.remaining() > cached.size) {
            throw new EOFException();
        }
        into.put(cached.bytes, (int) position, into.remaining());
    }

    void write(long position, ByteBuffer from) {
        byte[] bytes = new byte[from.remaining()];
        from.get(bytes);
        edit(new Edit(Math.toIntExact(position), bytes));
    }

    void truncate(long size) {
        edit(new Edit(Math.toIntExact(size), null));
    }

    void sync() {
        unsynced.forEach(durable::apply);
        unsynced.clear();
    }

    /** Does what Linux does when a sync fails: the writes can still be read, but no later sync makes them durable. */
    void failSync() {
        unsynced.removeIf(edit -> edit.bytes() != null);
    }

    /** Cuts off the later half of the bytes in use, as a copy that ran out of room would. */
    void cutShort() {
        sync();
        durable.apply(new Edit(bytesInUse() / 2, null));
        cached = durable.copy();
    }

    private int bytesInUse() {
        int used = durable.size;
        while (used > 0 && durable.bytes[used - 1] == 0) {
            used--;
        }
        return used;
    }

    /** Keeps none, all or any sectors of what was not synced, and may cut a write short within a sector. */
    void losePower(Dice dice) {
        double kept = dice.oneOf(0, 0, 50, 90, 100) / 100.0;
        for (Edit edit : unsynced) {
            byte[] bytes = edit.bytes();
            if (bytes == null) {
                if (dice.chance(kept)) {
                    durable.apply(edit);
                }
                continue;
            }
            int length = dice.chance(0.3) ? dice.between(0, bytes.length) : bytes.length;
            for (int start = 0; start < length; ) {
                int end = Math.min(length, start + SECTOR_BYTES - (edit.position() + start) % SECTOR_BYTES);
                if (dice.chance(kept)) {
                    durable.apply(new Edit(edit.position() + start, Arrays.copyOfRange(bytes, start, end)));
                }
                start = end;
            }
        }
        unsynced.clear();
        cached = durable.copy();
    }

    /** Flips a bit among the bytes in use, or zeroes a run of them. */
    void corrupt(Dice dice) {
        sync();
        int used = bytesInUse();
        if (used > 0) {
            int position = dice.between(0, used - 1);
            if (dice.chance(0.5)) {
                durable.bytes[position] ^= (byte) (1 << dice.between(0, 7));
            } else {
                Arrays.fill(durable.bytes, position, Math.min(used, position + SECTOR_BYTES), (byte) 0);
            }
            cached = durable.copy();
        }
    }

    private void edit(Edit edit) {
        cached.apply(edit);
        unsynced.add(edit);
    }

    private static final class Image {
        byte[] bytes = {};
        int size;

        void apply(Edit edit) {
            byte[] written = edit.bytes();
            if (written == null) {
                Arrays.fill(bytes, Math.min(size, edit.position()), size, (byte) 0);
                size = Math.min(size, edit.position());
                return;
            }
            size = Math.max(size, edit.position() + written.length);
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length * 2));
            }
            System.arraycopy(written, 0, bytes, edit.position(), written.length);
        }

        Image copy() {
            var copy = new Image();
            copy.bytes = Arrays.copyOf(bytes, size);
            copy.size = size;
            return copy;
        }
    }
}
