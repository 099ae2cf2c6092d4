package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.SignedBookmark;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A random key that a cluster is founded with. All its servers know it, and no process does. */
public final class Secret {
    /** For clusters that check no tokens, and must repeat from a seed. */
    public static final Secret NONE = new Secret(0, 0);

    private static final String ALGORITHM = "HmacSHA256";

    /** A process is told its owner's number, so no subject may have the same bytes as a bookmark. */
    private static final int NOT_UTF_8 = 0xFF;

    private final long high;
    private final long low;

    /** A gateway signs every piece of its feed, and making one of these costs several times as much as using it. */
    private final Mac mac;

    public Secret(long high, long low) {
        this.high = high;
        this.low = low;
        byte[] key =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError("every JVM has " + ALGORITHM, impossible);
        }
    }

    public long high() {
        return high;
    }

    public long low() {
        return low;
    }

    /**
     * Returns the number that the ids of a token's subject carry. Nobody can search for a subject with another's, and it has 63 bits, so
     * that chance gives two of 10,000 subjects the same in one of 180 billion clusters.
     */
    public long ownerOf(String subject) {
        return mac(subject.getBytes(StandardCharsets.UTF_8)).getLong() >>> 1;
    }

    /** Signs a bookmark for a process. A recovered cluster may keep the secret, so the signature also covers the cluster's id. */
    public SignedBookmark sign(long cluster, Bookmark bookmark) {
        var text = new ByteWriter().writeByte(NOT_UTF_8).writeLong(cluster);
        bookmark.write(text);
        return new SignedBookmark(bookmark, mac(text.toArray()).getLong());
    }

    private synchronized ByteBuffer mac(byte[] text) {
        return ByteBuffer.wrap(mac.doFinal(text));
    }

    void write(ByteWriter out) {
        out.writeLong(high).writeLong(low);
    }

    static Secret read(ByteReader in) {
        return new Secret(in.readLong(), in.readLong());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Secret that && high == that.high && low == that.low;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(high ^ low);
    }

    @Override
    public String toString() {
        return "a secret";
    }
}
