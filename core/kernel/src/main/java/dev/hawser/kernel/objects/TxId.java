package dev.hawser.kernel.objects;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The id of one call of {@code transact}, shared by all its attempts.
 *
 * @param owner the number that the gateway gave to the sender's identity, or 0 without access control
 * @param origin a random number that the sender chose
 * @param birth a cluster time that the sender had heard of, raised so that it differs from the origin's other births
 */
public record TxId(long owner, long origin, long birth) implements Comparable<TxId> {
    /** The greatest length of {@link #sortable}. */
    public static final int SORTABLE_BYTES = 3 * Long.BYTES;

    /** Births come from logged times, so an honest one is ahead of a group's time only by what separates two groups. */
    public static final long BIRTH_SLACK_MICROS = 60_000_000;

    public void write(ByteWriter out) {
        out.writeVarint(owner).writeLong(origin).writeVarint(birth);
    }

    static void skip(ByteReader in) {
        in.skipVarint();
        in.skip(Long.BYTES);
        in.skipVarint();
    }

    public static TxId read(ByteReader in) {
        return new TxId(in.readVarint(), in.readLong(), in.readVarint());
    }

    /**
     * Returns bytes for use in keys, which order by birth and origin. An owner that fits takes four bytes, as replaying an old log must
     * give the keys that it gave at first.
     */
    public byte[] sortable() {
        ByteBuffer bytes = ByteBuffer.allocate(SORTABLE_BYTES).putLong(birth).putLong(origin);
        return owner > Integer.MAX_VALUE
                ? bytes.putLong(owner).array()
                : Arrays.copyOf(bytes.putInt((int) owner).array(), bytes.position());
    }

    @Override
    public int compareTo(TxId other) {
        if (birth != other.birth) {
            return Long.compare(birth, other.birth);
        }
        return origin != other.origin ? Long.compareUnsigned(origin, other.origin) : Long.compare(owner, other.owner);
    }

    @Override
    public String toString() {
        return "%x-%016x-%x".formatted(owner, origin, birth);
    }
}
