package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteWriter;
import java.util.Arrays;
import java.util.Objects;

/** One object, or its absence, while encoded changes are made to it. It can be used again, and then allocates nothing. */
public final class Workpiece {
    private final FieldWalk old = new FieldWalk();
    private final FieldWalk fresh = new FieldWalk();

    /** Patches are merged into these two in turn. */
    private ByteWriter merged = new ByteWriter();

    private ByteWriter spare = new ByteWriter();
    private byte[] array = Fields.NONE;
    private int start;
    private int end;
    private boolean present;

    public void setAbsent() {
        set(Fields.NONE, 0, 0);
        present = false;
    }

    /** Starts from the object in a part of an array, which only {@link #tryInPlace} changes. */
    public void set(byte[] source, int from, int to) {
        array = source;
        start = from;
        end = to;
        present = true;
    }

    public void apply(ChangeCursor change) {
        switch (change.kind()) {
            case ChangeCursor.PUT -> set(change.array(), change.dataStart(), change.end());
            case ChangeCursor.DELETE -> setAbsent();
            case ChangeCursor.PATCH -> patch(change);
            default -> {
                byte[] counter = change.decode().applyTo(present ? Arrays.copyOfRange(array, start, end) : null);
                set(Objects.requireNonNull(counter), 0, counter.length);
            }
        }
    }

    /**
     * Makes a patch in the very array that was {@linkplain #set given}, if it only replaces values by others of their lengths, and tells
     * whether it has. If not, it may have replaced some, and {@link #apply} still gives the right object.
     */
    public boolean tryInPlace(ChangeCursor change) {
        if (change.kind() != ChangeCursor.PATCH) {
            return false;
        }
        old.startOn(array, start, end);
        for (fresh.startOn(change.array(), change.dataStart(), change.end()); fresh.present; fresh.advance()) {
            int length = fresh.end - fresh.valueStart;
            if (!old.skipTo(fresh) || old.end - old.valueStart != length || length == 0 || !old.hasShortLengths()) {
                return false;
            }
            System.arraycopy(fresh.array, fresh.valueStart, array, old.valueStart, length);
            old.advance();
        }
        return true;
    }

    /** Returns the array that has the object, until the next change. */
    public byte[] array() {
        return array;
    }

    public int start() {
        return start;
    }

    public boolean isPresent() {
        return present;
    }

    public int length() {
        return end - start;
    }

    public void copyTo(byte[] target, int position) {
        System.arraycopy(array, start, target, position, end - start);
    }

    private void patch(ChangeCursor change) {
        ByteWriter out = spare.clear();
        Fields.merge(array, start, end, change.array(), change.dataStart(), change.end(), out);
        spare = merged;
        merged = out;
        set(out.array(), 0, out.size());
    }
}
