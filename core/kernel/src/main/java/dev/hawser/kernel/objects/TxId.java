package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.nio.ByteBuffer;

/**
 * The id of one call of {@code transact}, shared by all its attempts.
 *
 * @param owner the number that the gateway gave to the sender's identity, or 0 without access control
 * @param origin a random number that the sender chose
 * @param birth a cluster time that the sender had heard of, raised so that it differs from the origin's other births
 */
public record TxId(int owner, long origin, long birth) implements Comparable<TxId> {
    /** The length of {@link #sortable}. */
    public static final int SORTABLE_BYTES = 20;

    /** Births come from logged times, so an honest one is ahead of a group's time only by what separates two groups. */
    public static final long BIRTH_SLACK_MICROS = 60_000_000;

    public void write(ByteWriter out) {
        out.writeVarint(owner).writeLong(origin).writeVarint(birth);
    }

    public static TxId read(ByteReader in) {
        return new TxId(in.readInt(), in.readLong(), in.readVarint());
    }

    /** Returns bytes that order as ids do, for use in keys. */
    public byte[] sortable() {
        return ByteBuffer.allocate(SORTABLE_BYTES)
                .putLong(birth)
                .putLong(origin)
                .putInt(owner)
                .array();
    }

    @Override
    public int compareTo(TxId other) {
        if (birth != other.birth) {
            return Long.compare(birth, other.birth);
        }
        return origin != other.origin
                ? Long.compareUnsigned(origin, other.origin)
                : Integer.compare(owner, other.owner);
    }

    @Override
    public String toString() {
        return "%x-%016x-%x".formatted(owner, origin, birth);
    }
}
