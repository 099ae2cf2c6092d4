package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.kernel.bytes.Slice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Says what one value is being encoded for, which decides what happens to its stand-ins and to the records that the application built. */
final class Encoding {
    /** Is null if the bytes will not be stored. */
    private final @Nullable Originals run;

    private final boolean takesBuiltAsNew;
    private int builtRecords;
    private @Nullable BiConsumer<RecordCodec, Object> onBuilt;

    /** The nested records that are being encoded, from the outermost. */
    private @Nullable Deque<Object> open;

    private Encoding(@Nullable Originals run, boolean takesBuiltAsNew) {
        this.run = run;
        this.takesBuiltAsNew = takesBuiltAsNew;
    }

    static Encoding toCompare() {
        return new Encoding(null, true);
    }

    /** Returns an encoding that stores nothing, and reports each record that was built. */
    static Encoding toFindBuilt(BiConsumer<RecordCodec, Object> onBuilt) {
        Encoding encoding = toCompare();
        encoding.onBuilt = onBuilt;
        return encoding;
    }

    static Encoding toPut(Originals run) {
        return new Encoding(run, false);
    }

    static Encoding toOverwrite(Originals run) {
        return new Encoding(run, true);
    }

    /** Notes that a nested record begins, and throws if it lies inside itself. */
    @SuppressWarnings("ReferenceEquality") // Its equals would never end.
    void enter(Object record) {
        open = open == null ? new ArrayDeque<>() : open;
        for (Object outer : open) {
            if (outer == record) {
                throw new MappingException("This " + record.getClass().getSimpleName()
                        + " contains itself, and a cycle cannot be stored. Point back with a key or a Ref.");
            }
        }
        open.addLast(record);
    }

    void leave() {
        Objects.requireNonNull(open).removeLast();
    }

    boolean isStored() {
        return run != null;
    }

    /** Returns how many of the records so far were built by the application. */
    int builtRecords() {
        return builtRecords;
    }

    /** Returns the stored fields whose hidden parts a built record takes, or null if it is new. */
    @Nullable
    Slice sourceOf(RecordCodec type, Object built) {
        builtRecords++;
        if (onBuilt != null) {
            onBuilt.accept(type, built);
        }
        return run == null || takesBuiltAsNew ? null : run.sourceOf(type, built);
    }

    /**
     * Returns the encoding for a field of a record that was read, given what that field held. The record's constructor may have rebuilt
     * the records in it, so those are never taken as new.
     */
    Encoding inside(Codec field, Slice stored) {
        if (run == null) {
            return this;
        }
        run.noteCarried(field, stored);
        return takesBuiltAsNew ? toPut(run) : this;
    }
}
