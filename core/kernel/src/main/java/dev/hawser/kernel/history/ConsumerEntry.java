package dev.hawser.kernel.history;

import dev.hawser.codegen.Wire.Big;
import dev.hawser.codegen.Wire.Value;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * A consumer as the cluster keeps it.
 *
 * @param serial tells it from an earlier consumer of the same name
 * @param owner the number of the identity that created it
 * @param identity that identity's name
 * @param position it has acknowledged every commit up to here
 */
@Value
public record ConsumerEntry(
        String name, long serial, String pattern, @Big long owner, String identity, HistoryPosition position) {
    /** The most consumers that a cluster keeps. The log relies on this limit, and on the next. */
    public static final int MAX_COUNT = 1_000;

    /** The most that one identity may have, unless it is an admin. */
    public static final int MAX_COUNT_PER_OWNER = 100;

    /** Serial numbers that clients draw lie from here to twice this: above any index of a log, and within JavaScript's integers. */
    public static final long LEAST_DRAWN_SERIAL = 1L << 52;

    /** As the serial number of a change, this means whichever consumer has the name, unless an earlier one may have been meant. */
    public static final long BY_NAME = 0;

    /** From this version, the cluster remembers the names of removed consumers, and so understands {@link #BY_NAME}. */
    public static final int BY_NAME_VERSION = 12;

    public ConsumerEntry at(HistoryPosition next) {
        return new ConsumerEntry(name, serial, pattern, owner, identity, next);
    }

    public void write(ByteWriter out) {
        ConsumerEntryCodec.write(this, out);
    }

    public static ConsumerEntry read(ByteReader in) {
        return ConsumerEntryCodec.read(in);
    }
}
