package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A random key that a cluster is founded with. All its servers know it, and no process does. */
public record Secret(long high, long low) {
    /** For clusters that check no tokens, and must repeat from a seed. */
    public static final Secret NONE = new Secret(0, 0);

    private static final String ALGORITHM = "HmacSHA256";

    /**
     * Returns the number that the ids of a token's subject carry. Nobody can search for a subject with another's, and it has 63 bits, so
     * that chance gives two of 10,000 subjects the same in one of 180 billion clusters.
     */
    public long ownerOf(String subject) {
        byte[] key =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key, ALGORITHM));
            return ByteBuffer.wrap(mac.doFinal(subject.getBytes(StandardCharsets.UTF_8)))
                            .getLong()
                    >>> 1;
        } catch (GeneralSecurityException impossible) {
            throw new AssertionError("every JVM has " + ALGORITHM, impossible);
        }
    }

    void write(ByteWriter out) {
        out.writeLong(high).writeLong(low);
    }

    static Secret read(ByteReader in) {
        return new Secret(in.readLong(), in.readLong());
    }

    @Override
    public String toString() {
        return "a secret";
    }
}
