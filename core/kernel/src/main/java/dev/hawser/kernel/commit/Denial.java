package dev.hawser.kernel.commit;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.keys.Key;
import org.jspecify.annotations.Nullable;

/**
 * A final no for one attempt.
 *
 * @param share the share where it lost, or 0 if the reason concerns no key
 * @param found what a failed guard met, if that is known. It only travels to the attempt's sender, and is never stored
 */
public record Denial(
        Reason reason, int share, Key key, @Nullable Found found) {
    /** Why an attempt was denied. */
    public enum Reason {
        /** Something that it read has been written since its snapshot. */
        CONFLICT(true),
        /** An undecided commit, or an older transaction's turn, holds the key. */
        BLOCKED(true),
        /** The key belongs to a commit that has long been in doubt. */
        IN_DOUBT(true),
        /** It read the absence of a key at a time before the oldest remembered delete. */
        SNAPSHOT_TOO_OLD(true),
        /** Some participant did not get it in time, or has forgotten why it said no. */
        ABANDONED(true),
        GUARD_FAILED(false),
        /** A patch would make the object too large. */
        OBJECT_TOO_LARGE(false),
        /** Somebody has resolved its id. */
        FENCED(false),
        /** Its id has committed, or has not been adopted by its sender, or has been adopted by another. */
        ID_UNUSABLE(false),
        /** Its snapshot or its birth lies in the future. */
        IMPOSSIBLE_TIME(false),
        /** Its places in lists, its patches or its guards would rewrite or search more than one commit may. */
        TOO_MUCH_WORK(false),
        /** It would grow the data, and some server's heap has no room for more. */
        CLUSTER_FULL(false),
        /** One of its shares is not in the group that it named, or has yet to arrive there. */
        MOVED(true),
        /** It uses a share that has been deleted. */
        SHARE_DELETED(false),
        /** A counter lies outside the bounds that it sets. */
        OUT_OF_BOUNDS(false),
        /** An operator has made the cluster read-only, or has sealed a share that it writes. */
        READ_ONLY(false),
        /** Another object has its value in a unique index. The denial names that object, and what it has found is the name of its share. */
        DUPLICATE(false),
        /** It would grow the share beyond its quota. What a gateway has found is a text that names that. */
        QUOTA(false);

        private final boolean worthRetrying;

        Reason(boolean worthRetrying) {
            this.worthRetrying = worthRetrying;
        }

        public boolean isWorthRetrying() {
            return worthRetrying;
        }

        /** Tells whether another transaction was in the way, against which a turn helps. */
        public boolean isRival() {
            return this == CONFLICT || this == BLOCKED;
        }

        /** Tells whether it judges what the body made of its reads, and so is true only if those were current. */
        public boolean restsOnReads() {
            return switch (this) {
                case GUARD_FAILED, OUT_OF_BOUNDS, OBJECT_TOO_LARGE, TOO_MUCH_WORK, CLUSTER_FULL, DUPLICATE, QUOTA ->
                    true;
                default -> false;
            };
        }
    }

    private static final Reason[] REASONS = Reason.values();

    public Denial(Reason reason, int share, Key key) {
        this(reason, share, key, null);
    }

    public static Denial of(Reason reason) {
        return new Denial(reason, 0, Key.EMPTY);
    }

    public Denial with(@Nullable Found other) {
        return new Denial(reason, share, key, other);
    }

    /** Returns what a sender may be told who may not read its share. */
    public Denial withoutContents() {
        return reason == Reason.DUPLICATE ? of(reason) : with(null);
    }

    /** Writes it without what was found, as it is logged, and told to other groups. */
    public void write(ByteWriter out) {
        key.write(out.writeEnum(reason).writeVarint(share));
    }

    public static Denial read(ByteReader in) {
        return new Denial(in.readEnum(REASONS), in.readInt(), Key.read(in));
    }

    public void writeWithFound(ByteWriter out) {
        write(out);
        writeFound(out);
    }

    public static Denial readWithFound(ByteReader in) {
        return read(in).readFound(in);
    }

    /** Writes what a message for the attempt's sender has after the denial itself. */
    public void writeFound(ByteWriter out) {
        if (mayHaveFound()) {
            Found.write(found, out);
        }
    }

    public Denial readFound(ByteReader in) {
        return mayHaveFound() ? with(Found.read(in)) : this;
    }

    private boolean mayHaveFound() {
        return reason == Reason.GUARD_FAILED || reason == Reason.DUPLICATE || reason == Reason.QUOTA;
    }
}
