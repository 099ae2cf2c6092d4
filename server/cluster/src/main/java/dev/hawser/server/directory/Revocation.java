package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;

/**
 * An operator's order that some tokens no longer count. Times are seconds since 1970, as in tokens.
 *
 * @param issuedThrough tokens that were issued later still count
 * @param expiry when all those tokens have expired, and the order may be forgotten
 */
public record Revocation(Kind kind, String value, long issuedThrough, long expiry) {
    public static final long FOREVER = Long.MAX_VALUE;

    /** What of a token the value is. */
    public enum Kind {
        SUBJECT,
        TOKEN_ID,
        FINGERPRINT
    }

    void write(ByteWriter out) {
        out.writeEnum(kind).writeString(value).writeLong(issuedThrough).writeLong(expiry);
    }

    static Revocation read(ByteReader in) {
        return new Revocation(in.readEnum(Kind.values()), in.readString(), in.readLong(), in.readLong());
    }
}
